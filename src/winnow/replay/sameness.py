"""Whether a violation is the recorded one.

Pruning changes harmless things: the path, and which pair of hosts shows the fault. It must not
change how the invariant breaks, nor the fault that breaks it.
"""

from winnow.trace.violation import Violation, Witness

_SEEKS_A_HOST = frozenset(("empty-port", "wrong-host"))
# The place of such a witness is a failure that an input made, so it cannot differ by chance.
_NAMES_ITS_FAULT = _SEEKS_A_HOST | {"dead-link", "dead-switch"}


def same_violation(recorded: Violation, seen: Violation) -> bool:
    if recorded.invariant != seen.invariant:
        return False
    pairs = [
        (one, other)
        for one in recorded.witnesses
        for other in seen.witnesses
        if one.kind == other.kind
    ]
    if any(one.place == other.place for one, other in pairs):
        return True
    # With some of a host's moves pruned, the port at which it is wrongly sought is another.
    if any(one.kind in _SEEKS_A_HOST and _have_one_addressee(one, other) for one, other in pairs):
        return True
    # A path that differs may end at another switch. That it is the same fault then shows in the
    # host that is cut off, or in the burst that led there.
    return any(
        _could_lie_elsewhere(one, recorded)
        and _could_lie_elsewhere(other, seen)
        and (_is_same_burst(recorded, seen) or _have_one_addressee(one, other))
        for one, other in pairs
    )


def _have_one_addressee(one: Witness, other: Witness) -> bool:
    return len(one.hosts) > 1 and one.hosts[1:2] == other.hosts[1:2]


def _is_same_burst(recorded: Violation, seen: Violation) -> bool:
    if recorded.since_input is None or seen.after_input is None:
        return recorded.after_input == seen.after_input
    return seen.after_input >= recorded.since_input


def _could_lie_elsewhere(witness: Witness, violation: Violation) -> bool:
    is_on_a_path = violation.invariant in ("loop", "blackhole")
    is_a_fault = witness.kind in _NAMES_ITS_FAULT or witness.place in violation.suspects
    return is_on_a_path and not is_a_fault
