"""Sums up the run of a short replay, from which a search learns which messages its inputs cause."""

from collections.abc import Mapping, Sequence
from itertools import pairwise

from msgspec.structs import replace

from winnow.replay.attempt import MAX_WAVES_IN_HISTORY
from winnow.replay.derive.reading import BurstReader, find_bursts
from winnow.replay.history import Habits, History, PlayedLine
from winnow.replay.learn.fingerprints import Fingerprinter
from winnow.trace.events import Record
from winnow.trace.scenarios.lines import ReplicaName, Selector
from winnow.trace.scenarios.selecting import renamed_line, renamed_selector


def history_of(
    records: Sequence[Record],
    casts: Mapping[int, tuple[int, ...]],
    fingerprinter: Fingerprinter,
    habits: Habits,
) -> History | None:
    """The summary of a replay's run, with its replicas renumbered as in the recording.

    None if it is too large to be sent back with the replay's outcome.
    """
    bursts = []
    for before, marks in pairwise(find_bursts(records)):
        if marks[0].number is not None:
            burst = BurstReader(records, before[-1], marks, fingerprinter, habits.quiet_s).read()
            numbers = [step.number for step in (*burst[:-1], burst[-2])]
            recast = (
                _recast(step, casts.get(at or 0, ()))
                for step, at in zip(burst, numbers, strict=True)
            )
            bursts.append(tuple(recast))
    waves = sum(len(step.waves) for burst in bursts for step in burst)
    return History(habits, tuple(bursts)) if waves <= MAX_WAVES_IN_HISTORY else None


def _recast(step: PlayedLine, cast: tuple[int, ...]) -> PlayedLine:
    recorded_numbers: dict[ReplicaName, int] = {live: number for number, live in enumerate(cast)}

    def rename(live: ReplicaName) -> ReplicaName:
        return recorded_numbers.get(live, live)

    def renamed(fingerprint: Selector) -> Selector:
        return renamed_selector(fingerprint, rename)

    return replace(
        step,
        line=renamed_line(step.line, rename),
        master=None if step.master is None else recorded_numbers.get(step.master, step.master),
        waves=tuple(replace(each, fingerprint=renamed(each.fingerprint)) for each in step.waves),
        aim=step.aim and replace(step.aim, fingerprint=renamed(step.aim.fingerprint)),
    )
