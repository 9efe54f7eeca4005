"""A stronger fault that lost: a long history's net effect, and then only its last few acts.

    recorded    600 inputs, among them 40 failures of links, of which 2 last, and 90 frames
    rewritten   those 2 links fail, the controller rests, one frame goes each way, and the last
                switch comes back

    python -m bench.alternatives.last_acts out/found --subjects faucet ovsdb

It brought back 1 of 13 failures, and that one with 18 events. See journal/faults-by-their-part.md.
"""

from collections.abc import Iterator
from itertools import pairwise
from unittest.mock import patch

from bench.found.rewrites import main
from winnow.replay.graph import Edge
from winnow.replay.rewrites.recording import FailedRun, PastInput, numbers_of
from winnow.replay.rewrites.rewrite import Rewrite
from winnow.trace.events import Input

_LAST_ACTS = (1, 3, 6)


def last_acts(recording: FailedRun) -> Iterator[Rewrite]:
    acts = [it for it in recording.steps if it.line.do != "host-send" and not it.caught]
    for count in _LAST_ACTS if acts and not recording.has_masters else ():
        last = acts[-count:]
        setting = [it for it in acts[:-count] if it.until_s >= last[0].at_s]
        steps = sorted((*last, *_frames(recording, last)), key=lambda each: each.number)
        first = next(it for it in steps if not setting or it.number > setting[-1].number)
        waits_s = {first.number: recording.rest_s} if setting else {}
        for earlier, step in pairwise(steps):
            if (gap_s := step.at_s - _done_s(recording, earlier)) > recording.UNDER_WAY_S:
                waits_s.setdefault(step.number, round(min(gap_s, recording.grace_s / 4), 3))
        edges = tuple(Edge("wait", at, seconds=seconds) for at, seconds in waits_s.items())
        yield Rewrite("last-acts", numbers_of((*setting, *steps)), edges=edges)


def _done_s(recording: FailedRun, step: PastInput) -> float:
    record = recording.trace.records[step.position]
    return step.at_s + (record.took_us / 1e6 if isinstance(record, Input) else 0.0)


def _frames(recording: FailedRun, acts: list[PastInput]) -> list[PastInput]:
    """The last frame of each of the two hosts before these acts, and between any two of them."""
    frames = {
        (sum(act.number < each.number for act in acts), each.line.host): each
        for each in recording.steps
        if each.line.do == "host-send" and each.line.host in recording.witness.hosts[:2]
    }
    return [*frames.values()]


if __name__ == "__main__":
    with patch("winnow.replay.rewrites.catalogue._RULES", (last_acts,)):
        main()
