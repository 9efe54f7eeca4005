"""Tells whether a replay that ends in the recorded violation is of the recorded bug. No I/O.

    recorded    replica 0 wrote /queue/7/a1 twice, and switch 7 has no master
    a replay    replica 1 left /queue/7/b2 behind, and switch 7 has no master

The violations are the same, and so are the logged states. But these are two bugs, and a fix of the
second leaves the first. The rule is that **a replay counts only if the recording shows the mishap
that the replay had.** Otherwise it is a finding of its own, and the search goes on.

Both runs are read in the same way, so what counts is what a fault has done, and not what it was
meant to do. Beside a store, the mishaps are in the calls to it (learn/mishaps.py). Where those show
none, the diagnosis has to speak for an input that the search has added or rewritten.
"""

from collections.abc import Callable
from functools import cached_property
from operator import attrgetter
from typing import NamedTuple

from winnow.diagnosis.record import Diagnosis, may_be_a_new_bug
from winnow.replay.learn.fingerprints import Fingerprinter
from winnow.replay.learn.mishaps import Mishap, can_have_mishaps, lacks_a_master, suspects_in
from winnow.replay.learn.store_calls import StoreCalls
from winnow.trace.events import Trace
from winnow.trace.violation import Witness

_WORDS = {
    "missed": "did a replica miss a change of {}",
    "doubled": "did a replica write {} twice",
    "left": "did a replica leave {} behind",
}


class Likeness(NamedTuple):
    difference: str = ""  # a clause that says why the replay is of another bug, if it is
    has_the_mishap: bool = False  # both runs had one, and it was the same


class RecordedBug:
    def __init__(
        self,
        recording: Trace,
        fingerprinter: Fingerprinter,
        diagnose_recording: Callable[[], Diagnosis | None],
    ) -> None:
        self._recording, self._fingerprinter = recording, fingerprinter
        self._diagnose_recording = diagnose_recording

    def likeness_of(self, replay: Trace, seen: Diagnosis | None, is_forced: bool) -> Likeness:
        """`is_forced` says that the replay has inputs which the recording lacks."""
        likeness = self._by_mishaps(replay) if can_have_mishaps(replay) else Likeness()
        if any(likeness) or not (is_forced and seen):
            return likeness
        recorded = self._diagnose_recording()
        return Likeness(may_be_a_new_bug(recorded, seen) if recorded else "")

    def has_missed_the_same_news(self, replay: Trace) -> bool:
        """If so, a frame that goes wrong is the recorded bug's doing, wherever that is."""
        is_of_a_frame = can_have_mishaps(replay) and not lacks_a_master(replay)
        return is_of_a_frame and self._by_mishaps(replay).has_the_mishap

    def _by_mishaps(self, replay: Trace) -> Likeness:
        seen = suspects_in(replay, StoreCalls(replay, self._fingerprinter, like=self._calls))
        return self._of_a_switch(seen) if lacks_a_master(replay) else self._of_a_frame(seen, replay)

    def _of_a_switch(self, seen: list[Mishap]) -> Likeness:
        """The keys of a switch with no master may differ in the replica that they are of."""
        kind_of = attrgetter("sort", "family")
        shared = {*map(kind_of, seen)} & {*map(kind_of, self._recorded)}
        # One fault has several effects, and correct code gets over missed news. So beside the
        # recorded mishap, only one that has changed the hurt switch's keys is a rival cause.
        for where, mishaps in (("here", seen), ("in the recording", self._recorded)):
            for each in (it for it in reversed(mishaps) if kind_of(it) not in shared):
                if each.has_stayed or (mishaps is seen and not shared):
                    return Likeness(f"only {where} {_in_words(each)}")
        return Likeness(has_the_mishap=bool(shared))

    def _of_a_frame(self, seen: list[Mishap], replay: Trace) -> Likeness:
        """Both runs must have missed the very same key, or keys of one family that lie on their
        failing frames' ways. Most runs have doubled some write too, so that vouches for nothing.
        """
        recorded = _kinds_of(self._recorded, self._recording)
        missed = [each for each in seen if each.sort == "missed"]
        suspects = missed or seen
        if suspects and recorded.isdisjoint(_kinds_of(suspects, replay)):
            return Likeness(f"only here {_in_words(suspects[-1])}")
        # What both have missed may be harmless. News of the hurt host never is.
        families = {each.family for each in self._recorded if each.sort == "missed"}
        for each in (it for it in missed if it.family not in families):
            if any(map(each.is_about, _witness_of(replay).hosts[1:2])):
                return Likeness(f"only here {_in_words(each)}")
        return Likeness(has_the_mishap=bool(missed))

    @cached_property
    def _recorded(self) -> list[Mishap]:
        return suspects_in(self._recording, self._calls)

    @cached_property
    def _calls(self) -> StoreCalls:
        return StoreCalls(self._recording, self._fingerprinter)


def _witness_of(run: Trace) -> Witness:
    assert run.summary.violation
    return run.summary.violation.witnesses[0]


def _kinds_of(mishaps: list[Mishap], run: Trace) -> set[tuple[str, str, str]]:
    on_the_way = (each for each in mishaps if each.is_on_the_way(_witness_of(run)))
    return {
        *((each.sort, "key", each.stem) for each in mishaps),
        *((each.sort, "family", each.family) for each in on_the_way),
    }


def _in_words(mishap: Mishap) -> str:
    return _WORDS[mishap.sort].format(f'"{mishap.name[:80]}"')
