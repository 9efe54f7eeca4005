"""The two accidents of a write that is a call, whose caller waits for the answer, as in gRPC.

    recorded    a link comes back within the few milliseconds for which a write is unanswered
    rewritten   the writes for its failure are held, and it comes back meanwhile

    recorded    a switch's connection breaks just as the controller is about to write to it
    rewritten   the break comes right with the change, and lasts until the write is due

In the first, the news has often been delivered before the write was sent, and was only read after
it. No ordering of the recording then shows the race.
"""

import re
from collections.abc import Iterator
from itertools import combinations

from winnow.replay.graph import Edge
from winnow.replay.rewrites.recording import FailedRun, PastInput, numbers_of
from winnow.replay.rewrites.rewrite import Rewrite, before
from winnow.trace.events import Connection
from winnow.trace.scenarios.kinds import plain_kind_of
from winnow.trace.scenarios.lines import SETTLE, Selector

_MOST_CHANGES = 3


def unanswered_write(recording: FailedRun) -> Iterator[Rewrite]:
    """Offers the second accident if a suspect's connection broke in the last burst, and otherwise
    the first. To offer both would find whichever bug is the commoner.
    """
    if recording.target.protocol.answers_writes and _suspects(recording):
        breaks = _fresh_breaks(recording)
        yield from _unsent_write(recording, breaks) if breaks else _news_during_a_write(recording)


def _suspects(recording: FailedRun) -> set[int]:
    """The switches on the frame's path, or the one that is not configured as intended."""
    misconfigured = re.findall(r"^Switch (\d+) has ", recording.witness.text)
    return {*(hop.switch for hop in recording.witness.path), *map(int, misconfigured)}


def _may_lose_a_write(recording: FailedRun, step: PastInput) -> bool:
    """A reboot does so only if the switch keeps all else that it was told."""
    if plain_kind_of(step.line) == "switch-down":
        return bool(recording.target.gnmi and recording.target.gnmi.persistent)
    is_break = step.line.do in ("channel-down", "channel-reset")
    return is_break and (step.is_at_master or not recording.has_masters)


def _fresh_breaks(recording: FailedRun) -> list[PastInput]:
    """A break lasts until the controller calls again, which may be after a settle."""
    suspects, last_burst = _suspects(recording), recording.steps[-1].burst
    began = next(each.position for each in recording.steps if each.burst == last_burst)
    called = {it.switch for it in recording.trace.records[began:] if type(it) is Connection}
    return [
        fault
        for fault in recording.recent
        if (fault.recovery or fault).burst == last_burst or fault.line.switch in called
        if fault.line.switch in suspects and _may_lose_a_write(recording, fault)
    ]


def _unsent_write(recording: FailedRun, breaks: list[PastInput]) -> Iterator[Rewrite]:
    for fault in breaks:
        changes = (it for it in recording.met_by(fault) if it.is_change)
        # A switch's own reboot brings it no write.
        others = [it for it in changes if it.line.port or it.line.switch != fault.line.switch]
        for change in others[:_MOST_CHANGES]:
            inputs = numbers_of((change.failure, change, fault, fault.recovery))
            calm = before(min(change.number, fault.number), *([SETTLE] if change.failure else []))
            ends = filter(None, [fault.recovery])
            waits = tuple(Edge("wait", end.number, seconds=recording.moment_s) for end in ends)
            yield Rewrite("unsent-write", inputs, calm, waits)


def _news_during_a_write(recording: FailedRun) -> Iterator[Rewrite]:
    writes = Selector(direction="to-switch", type=recording.target.protocol.entry_write)
    changes, moment_s = [it for it in recording.recent if it.is_change], recording.moment_s
    for news, cause in combinations(changes[:_MOST_CHANGES], 2):
        if news.burst == cause.burst == changes[0].burst:
            edges = (
                Edge("wait", news.number, seconds=moment_s),
                Edge("late", news.number, cause.number, None, writes, moment_s, is_at_settle=True),
            )
            inputs = numbers_of((cause.failure, cause, news.failure, news))
            yield Rewrite("news-during-a-write", inputs, edges=edges)
