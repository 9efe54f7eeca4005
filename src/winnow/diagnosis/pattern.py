"""Decides which minimal traces are listed as one bug: those whose diagnoses have one *pattern*.

A pattern says *what* went wrong and *when* it does, and leaves out all that depends on which inputs
happened to lead there:

    link 7-9 fails just after the master is killed      what: the routes ignore a change of wiring
    switch 4 fails just after the master is paused      when: during a takeover

The search has already shown by experiment that each input of a minimal trace is needed. But an
input may be needed only to steer a route or to let time pass. So a pattern keeps the strongest
explanation that the trace offers, and drops the weaker ones. It never drops a fault of the control
plane that came with the harm: two bugs that miss the same change often differ in nothing else, and
to list them as one would hide one of them.
"""

from collections import Counter
from collections.abc import Collection, Iterable
from functools import lru_cache

from msgspec.structs import replace

from winnow.diagnosis.record import Circumstance, Diagnosis, digest
from winnow.trace.scenarios.rounds import is_of_an_earlier_round
from winnow.trace.targets.target import AT_ONCE

# A replica that restarts was out of touch, and mostly lost its switches. The first that applies
# stands for those after it, since whether they happen too is a matter of timing.
_OF_REPLICAS: tuple[Circumstance, ...] = ("replica-restart", "takeover", "replicas-apart")
_OF_SWITCHES: tuple[Circumstance, ...] = ("report-lost", "write-lost", "reconnection")
# Any bug that leaves the controller with a wrong picture of the network can lose a frame so.
_COMMON_HARMS = ("dead", "misrouted", "no-entry", "not-passed-on")


@lru_cache(maxsize=1024)
def pattern_of(found: Diagnosis) -> str:
    """Returns a hash that should be the same for all the minimized traces of one bug, whichever
    inputs led to it. `found` is the diagnosis of one such trace.
    """
    if found.invariant == "crash":
        faults = _faults_among((*found.circumstances, *found.earlier)) or found.news_family
        return digest(found.harm, found.stack or faults)
    if found.invariant in AT_ONCE:  # the log names the error, and the function that raised it
        return digest(found.invariant, found.harm)
    if found.disputed:  # whichever harm the mix of their writes does
        return digest("disputed", found.disputed)
    if _has_lost_a_role(found):
        return digest("role-lost")  # a switch that nobody claims gets every later change wrong
    faults = _faults_beside(found)
    what = found.invariant, "stale" if _is_stale(found) else found.harm, found.news_family
    if found.course.startswith("request"):  # a replica did ask to be master, and in vain
        return digest(what, found.course, faults)
    if _is_by_a_timer(found):
        return digest(what, "timer", found.said, [each for each in faults if each in _OF_REPLICAS])
    if not _is_stale(found):  # an unusual harm is a fingerprint in itself
        return digest(what, faults, found.processes)
    if found.has_long_history:
        return digest(what, faults, "a long history")
    if faults or not found.is_amid_writes:
        return digest(what, faults, _weaker_explanation(found, faults))
    return digest(found.invariant, "amid writes")  # that stage treats every kind of news alike


def pattern_of_result(found: Diagnosis, road: str) -> str:
    """Returns the hash by which a result is listed. `road` is its inputs in words (`road.py`)."""
    return digest(pattern_of(found), road) if is_listed_by_its_road(found) else pattern_of(found)


def is_listed_by_its_road(found: Diagnosis) -> bool:
    """Whether several bugs may well have this pattern, so that two results with it count as one bug
    only if the same inputs lead to both.

    A crash with no stack does not say where it happened, and many end in "status 1". And a frame
    that is lost after several changes and a fault may be lost for either reason. A missing entry
    counts like that fault: the bug may be in what removed it, or in the changes before that.
    """
    if found.invariant == "crash":
        return not found.stack
    has_one_reason = found.disputed or _has_lost_a_role(found) or _is_by_a_timer(found)
    is_a_race = found.has_long_history or "same-thing-changing" in found.circumstances
    # A fault can hold a race open for so long that the controller seems to have rested.
    has_two = bool(_faults_beside(found)) and (is_a_race or _is_repeated(found))
    has_two |= is_a_race and not _is_stale(found)
    return is_a_common_harm(found) and has_two and not has_one_reason


def is_a_common_harm(found: Diagnosis) -> bool:
    return found.harm in _COMMON_HARMS


def usual_diagnosis(diagnoses: Iterable[Diagnosis | None]) -> Diagnosis | None:
    """Picks the diagnosis that stands for several replays of the same inputs.

    The diagnoses are grouped by the bug that they would be filed under, and the first of the
    largest group is returned.
    """
    known = [(pattern_of(each), each) for each in diagnoses if each]
    counts = Counter(pattern for pattern, _ in known)
    return max(known, key=lambda each: counts[each[0]])[1] if known else None


def in_its_last_round(found: Diagnosis) -> Diagnosis:
    """Leaves out the changes of a repeated trace's earlier rounds. They would pass for a long
    history, and so give one bug two patterns, by the round in which it happened to come.
    """
    own = tuple(each for each in found.history if not is_of_an_earlier_round(each))
    return found if own == found.history else replace(found, history=own, repeats=len(own))


def differ_only_in_faults(one: Diagnosis, other: Diagnosis) -> bool:
    """Whether two diagnoses would have one pattern, had the same been going on in both runs."""
    alike = replace(one, circumstances=other.circumstances, earlier=other.earlier)
    return one.subject == other.subject and pattern_of(alike) == pattern_of(other)


def is_harm_a_fingerprint(found: Diagnosis) -> bool:
    """Whether the controller wrote something that no mere oversight explains, such as a loop."""
    return found.course in ("answered-wrongly", "undone") and not is_a_common_harm(found)


def _has_lost_a_role(found: Diagnosis) -> bool:
    return "role-lost" in (*found.circumstances, *found.earlier) and bool(found.subject)


def _is_by_a_timer(found: Diagnosis) -> bool:
    """A timer may fire so soon after the last change that it looks like the answer to it. After a
    long history, the states that the controller logged are then the better evidence.
    """
    return found.course == "undone" or (found.has_long_history and len(set(found.said or ())) > 1)


def _is_repeated(found: Diagnosis) -> bool:
    """A link must have failed before it can come back, so that is not yet a repetition."""
    return found.repeats > 1 + found.news.endswith("-up")


def _faults_beside(found: Diagnosis) -> list[Circumstance]:
    """A switch's failure or reboot breaks its connections, which is then no fault of its own."""
    implied = {"reconnection"} if found.news.startswith("switch") else set()
    return _faults_among(set(found.circumstances) - implied)


def _is_stale(found: Diagnosis) -> bool:
    """Whether the diagnosed harm is just what comes of routes that were not updated after a change,
    such as frames that are sent onto a dead link or to the wrong port.
    """
    is_unused = found.harm == "no-entry" and found.news in ("link-up", "port-up")
    return is_unused or found.harm in ("dead", "misrouted")


def _faults_among(circumstances: Collection[Circumstance]) -> list[Circumstance]:
    """Picks those effects of faults that are used to tell bugs apart, such as a takeover or a lost
    flow-mod.

    The loss of an OpenFlow message that is no report or write is left out, since a controller asks
    for it again, so that it mostly acts as a delay.
    """
    of_replicas = [each for each in _OF_REPLICAS if each in circumstances]
    return of_replicas[:1] + [each for each in _OF_SWITCHES if each in circumstances]


def _weaker_explanation(found: Diagnosis, faults: list[Circumstance]) -> object:
    """Returns a further reason why the routes did not follow a change, to tell such bugs apart by.

    It may be a race between two changes to one link or host, a change that was repeated, or
    something else that was going on. If there were `faults` in the control plane, only the race
    counts.
    """
    if faults or "same-thing-changing" in found.circumstances:
        return "same-thing-changing" in found.circumstances
    if _is_repeated(found):
        return "repeated"
    return [each for each in found.circumstances if each != "reconnection"][:1] or found.earlier
