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

from msgspec.structs import replace

from winnow.protocols.southbound import type_of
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
        for fault in (breaks := _fresh_breaks(recording)):
            yield from _unsent_write(recording, fault)
        if not breaks:
            yield from _news_during_a_write(recording)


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


def _in_the_recorded_network(recording: FailedRun, first: PastInput) -> list[PastInput]:
    """The changes that were in force at this input, and all from then on. They decide what harm a
    stale switch does.
    """
    changes = [it for it in recording.steps if it.is_change]
    moves = (it for it in changes if it.line.host in recording.witness.hosts)
    places = {it.line.host: it for it in moves if it.number < first.number}
    later = (it for it in changes if it.number >= first.number or it.until_s >= first.at_s)
    return [*places.values(), *later]


def _unsent_write(recording: FailedRun, fault: PastInput) -> Iterator[Rewrite]:
    def waits(*steps: PastInput | None) -> tuple[Edge, ...]:
        return tuple(Edge("wait", it, seconds=recording.moment_s) for it in numbers_of(steps))

    changes = (it for it in recording.met_by(fault) if it.is_change)
    # A switch's own reboot brings it no write.
    others = [it for it in changes if it.line.port or it.line.switch != fault.line.switch]
    for change in others[:_MOST_CHANGES]:
        first, last = sorted((change, fault), key=lambda it: it.number)
        calm = before(first.number, SETTLE)
        inputs = numbers_of((change.failure, change, fault, fault.recovery))
        yield Rewrite("unsent-write", inputs, calm if change.failure else (), waits(fault.recovery))
        around = _in_the_recorded_network(recording, first)
        following = next((it for it in around if it.number > last.number), None)
        if (whole := numbers_of((*around, fault, fault.recovery))) != inputs:
            yield Rewrite("unsent-write-in-full", whole, calm, waits(fault.recovery, following))


def _news_during_a_write(recording: FailedRun) -> Iterator[Rewrite]:
    writes = Selector(direction="to-switch", type=recording.target.protocol.entry_write)
    changes, moment_s = [it for it in recording.recent if it.is_change], recording.moment_s
    yield from _one_stale_switch(recording, writes)
    for news, cause in combinations(changes[:_MOST_CHANGES], 2):
        if news.burst == cause.burst == changes[0].burst:
            edges = (
                Edge("wait", news.number, seconds=moment_s),
                Edge("late", news.number, cause.number, None, writes, moment_s, is_at_settle=True),
            )
            inputs = numbers_of((cause.failure, cause, news.failure, news))
            yield Rewrite("news-during-a-write", inputs, edges=edges)


def _one_stale_switch(recording: FailedRun, writes: Selector) -> Iterator[Rewrite]:
    """Holds the last write of one suspect alone, while all later changes come. Its cause is one of
    the two changes before it.
    """
    last_burst, moment_s = recording.steps[-1].burst, recording.moment_s
    changes = [it for it in recording.steps if it.is_change and it.burst == last_burst]
    sent = recording.messages(changes[0].position) if changes else ()
    written_s = {it.dest: it.time_us / 1e6 for it in sent if type_of(it.data) == writes.type}
    for back in (1, 2):
        for switch in sorted(_suspects(recording) & written_s.keys(), key=written_s.__getitem__):
            at = sum(it.at_s < written_s[switch] for it in changes[:-1]) - back
            if at < 0:
                continue
            cause, news, last = changes[at], changes[at + 1], changes[-1]
            held = replace(writes, switch=switch)
            edges = (
                Edge("wait", news.number, seconds=moment_s),
                Edge("late", last.number, cause.number, None, held, moment_s, is_at_settle=True),
            )
            inputs = numbers_of(_in_the_recorded_network(recording, cause))
            yield Rewrite("stale-switch", inputs, before(cause.number, SETTLE), edges)
