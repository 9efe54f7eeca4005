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
    if "role-lost" in (*found.circumstances, *found.earlier) and found.subject:
        return digest("role-lost")  # a switch that nobody claims gets every later change wrong
    # A switch's failure or reboot breaks its connections, which is then no fault of its own.
    implied = {"reconnection"} if found.news.startswith("switch") else set()
    faults = _faults_among(set(found.circumstances) - implied)
    what = found.invariant, "stale" if _is_stale(found) else found.harm, found.news_family
    if found.course.startswith("request"):  # a replica did ask to be master, and in vain
        return digest(what, found.course, faults)
    # A timer may fire so soon after the last change that it looks like the answer to it. After a
    # long history, the states that the controller logged are then the better evidence.
    if found.course == "undone" or (found.has_long_history and len(set(found.said or ())) > 1):
        return digest(what, "timer", found.said, [each for each in faults if each in _OF_REPLICAS])
    if not _is_stale(found):  # an unusual harm is a fingerprint in itself
        return digest(what, faults, found.processes)
    if found.has_long_history:
        return digest(what, faults, "a long history")
    if faults or not found.is_amid_writes:
        return digest(what, faults, _weaker_explanation(found, faults))
    return digest(found.invariant, "amid writes")  # that stage treats every kind of news alike


def pattern_of_result(found: Diagnosis, road: str) -> str:
    """Returns the hash by which a result is listed. `road` is its inputs in words (`road.py`).

    A crash with no stack does not say where it happened, and many may end in one error, such as
    "status 1". So two of those are one bug only if the same inputs lead to both.
    """
    return digest(pattern_of(found), road) if is_a_nameless_crash(found) else pattern_of(found)


def is_a_nameless_crash(found: Diagnosis) -> bool:
    return found.invariant == "crash" and not found.stack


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
    return found.course in ("answered-wrongly", "undone") and not _is_stale(found)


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
    # A link must have failed before it can come back, so that is not yet a repetition.
    if found.repeats > 1 + found.news.endswith("-up"):
        return "repeated"
    return [each for each in found.circumstances if each != "reconnection"][:1] or found.earlier
