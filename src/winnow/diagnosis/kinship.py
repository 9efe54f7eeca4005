"""Says when two results of one build and violation are one bug, though their patterns differ.

A pattern has all the faults that a result needs, so one bug gets another pattern for each fault
that happens to widen its race. But two bugs often differ in nothing else, and a hidden bug is worse
than a spare entry. So each rule here asks for evidence beyond the harm, and one stale route is
never taken for another without it.
"""

from winnow.diagnosis.record import Circumstance, Diagnosis, difference

_OTHER_CHANGES = ("same-thing-changing", "other-thing-changing")


def are_kin(one: Diagnosis, other: Diagnosis, *, has_same_inputs: bool) -> bool:
    """They are if their searches needed the same inputs, and nothing sets them apart. They are too
    if the controller logged the same two steps about what is hurt, such as "damped" and "up".

    In a takeover it logs those whichever change it has missed.
    """
    if not _are_comparable(one, other):
        return False
    if len(set(one.said or ())) > 1 and "takeover" not in one.races | other.races:
        return True
    is_contradicted = difference(one, other) or difference(other, one)
    return has_same_inputs and _faults_in(one) == _faults_in(other) and not is_contradicted


def _are_comparable(one: Diagnosis, other: Diagnosis) -> bool:
    facts = ((it.invariant, it.harm, it.said, it.disputed, it.stack) for it in (one, other))
    return bool(one.subject and other.subject) and len(set(facts)) == 1


def _faults_in(found: Diagnosis) -> set[Circumstance]:
    return {*found.circumstances, *found.earlier}.difference(_OTHER_CHANGES)
