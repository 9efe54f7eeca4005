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
from winnow.trace.scenarios.kinds import plain_kind_of
from winnow.trace.scenarios.lines import SETTLE, Selector

_MOST_CHANGES = 3


def unanswered_write(recording: FailedRun) -> Iterator[Rewrite]:
    """Offers the second accident if the last burst has it, and otherwise the first."""
    if recording.target.protocol.answers_writes and _suspects(recording):
        yield from list(_unsent_write(recording)) or _news_during_a_write(recording)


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


def _unsent_write(recording: FailedRun) -> Iterator[Rewrite]:
    suspects, last_burst = _suspects(recording), recording.steps[-1].burst
    for fault in recording.recent:
        is_fresh = (fault.recovery or fault).burst == last_burst
        if not (is_fresh and fault.line.switch in suspects and _may_lose_a_write(recording, fault)):
            continue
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
