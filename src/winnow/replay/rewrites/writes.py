"""The two accidents of a write that is a call, whose caller waits for the answer, as in gRPC.

    recorded    a link comes back within the few milliseconds for which a write is unanswered
    rewritten   the writes for its failure are held, and it comes back meanwhile

    recorded    a switch's connection breaks just as the controller is about to write to it
    rewritten   the next write to that switch is dropped, which breaks the connection

In the first, the news has often been delivered before the write was sent, and was only read after
it. No ordering of the recording then shows the race.
"""

from collections.abc import Iterator
from itertools import combinations

from winnow.replay.graph import Edge
from winnow.replay.rewrites.recording import FailedRun, numbers_of
from winnow.replay.rewrites.rewrite import Rewrite, before
from winnow.trace.scenarios.lines import SETTLE, Line, Selector

_MOST_CHANGES = 3


def unanswered_write(recording: FailedRun) -> Iterator[Rewrite]:
    """Offers the second accident if the recording has it, and otherwise the first."""
    if recording.target.protocol.answers_writes and recording.witness.path:
        yield from list(_lost_write(recording)) or _news_during_a_write(recording)


def _lost_write(recording: FailedRun) -> Iterator[Rewrite]:
    on_the_path = {hop.switch for hop in recording.witness.path}
    breaks = (it for it in recording.recent if it.line.do in ("channel-down", "channel-reset"))
    for fault in (it for it in breaks if it.is_at_master and it.line.switch in on_the_path):
        write = Selector(fault.line.switch, "to-switch", recording.target.protocol.entry_write)
        for change in [it for it in recording.met_by(fault) if it.is_change][:_MOST_CHANGES]:
            calm = [SETTLE] if change.failure else []
            extras = before(change.number, *calm, Line("drop", selector=write))
            inputs = numbers_of((change.failure, change))
            yield Rewrite("lost-write", inputs, extras, replaces=fault.pair)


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
