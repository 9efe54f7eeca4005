"""Replay in one total order with timeouts, as STS does.

It walks the recording as a flat list. Every message is buffered until its turn comes, and each
recorded event is waited for, one after another, for its recorded gap and a little more. Equal
fingerprints match first in, first out.

It is given three things that STS lacked, so that only the order is on trial: learned fingerprints,
chatter that flows freely, and inputs that follow the master. A message that the recording does not
have goes on when the next event times out, or else no controller would get far.
"""

from collections import defaultdict, deque
from collections.abc import Hashable

from msgspec.structs import replace

from bench.alternatives.replay_by_timing import finish
from winnow.replay.attempt import Subsequence
from winnow.replay.bursts import Event, Reader, Step
from winnow.replay.fingerprints import Printer, Sorter
from winnow.replay.parts import Parts
from winnow.testbed.options import Options
from winnow.testbed.policy import Channel, Moment
from winnow.testbed.queues import Queues
from winnow.testbed.run import Run, new_header, open_run
from winnow.trace.events import Fate, Message, StateChange, Trace
from winnow.trace.violation import Violation

_PATIENCE_S = 0.1  # the least that STS used


class OutOfTimeError(Exception):
    """The replay was stopped, this far through the recording."""

    def __init__(self, share: float) -> None:
        super().__init__(f"stopped at {share:.1%}")
        self.share = share


class _Buffer:
    def __init__(self, reader: Reader) -> None:
        self._printer = Printer(reader.lore)
        self._sorter = Sorter(reader.lore, self._printer, reader.quiet_s)
        self._now_s = 0.0
        self._queues = Queues()
        self._buffered: dict[Hashable, deque[int]] = defaultdict(deque)
        self.orders = self._queues.orders
        self.parts: Parts | None = None

    def sent(self, position: int, channel: Channel, data: bytes, label: str = "") -> Fate:
        source, dest = channel.source, channel.dest
        name, is_chatter, _ = self._sorter.of_message(source, dest, data, self._now_s)
        if is_chatter or self.parts is None:
            return self._queues.admit(position, channel)
        ends = self.parts.recorded_node(source), self.parts.recorded_node(dest)
        masked = self._printer.of_message(source, dest, data).masked
        self._buffered[ends, name, masked].append(position)
        return self._queues.admit(position, channel, position)

    def take(self, fingerprint: Hashable, is_lost: bool) -> bool:
        waiting = self._buffered.get(fingerprint)
        if waiting:
            self._queues.lift(waiting.popleft(), lose=is_lost)
        return waiting is not None and (bool(waiting) or self._forget(fingerprint))

    def _forget(self, fingerprint: Hashable) -> bool:
        del self._buffered[fingerprint]
        return True

    def let_all_go(self) -> None:
        self._queues.lift(*(position for each in self._buffered.values() for position in each))
        self._buffered.clear()

    def closed(self, channel: Channel) -> None:
        self._queues.closed(channel)

    def state_changed(self, position: int, change: StateChange) -> None:
        """Not waited for, which can only spare it timeouts."""

    def tick(self, moment: Moment) -> None:
        self._now_s = moment.now_s


def replay_in_total_order(
    trace: Trace, reader: Reader, subsequence: Subsequence, options: Options, longest_s: float
) -> Violation | None:
    buffer, kept = _Buffer(reader), set(subsequence.inputs)
    header = new_header("replay", trace.header.target, trace.header.topology)
    with open_run(header, buffer, None, options, trace.summary.quiet_s) as run:
        run.start()
        buffer.parts = parts = Parts(header.target.replicas, run.testbed.network.leading_replica)
        last_us = int(1e6 * trace.summary.startup_s)
        for burst in reader.bursts:
            events = [each for each in burst.events if not each.sort.is_chatter]
            items: list[Step | Event] = [*burst.steps, *events]
            for item in sorted(items, key=lambda each: each.position):
                if run.is_over:
                    return finish(run, trace)
                if run.testbed.now_s > longest_s:
                    raise OutOfTimeError(item.position / len(trace.records))
                time_us = item.time_us if isinstance(item, Event) else item.due_us
                gap_s, last_us = max(time_us - last_us, 0) / 1e6, max(time_us, last_us)
                if isinstance(item, Event):
                    _await(run, buffer, reader, item, gap_s)
                    continue
                run.testbed.turn_until(lambda: False, gap_s)
                parts.follow_master(item.record.master)
                if item.number in kept and item.number is not None:
                    run.apply(item.number, replace(parts.take(item.line), after=None))
        buffer.parts = None
        buffer.let_all_go()
        return finish(run, trace)


def _await(run: Run, buffer: _Buffer, reader: Reader, event: Event, gap_s: float) -> None:
    message = event.record
    if not isinstance(message, Message):
        return
    fingerprint = (message.source, message.dest), event.sort.type, reader.print_of(message).masked
    is_lost = message.fate is Fate.LOST
    if not run.testbed.turn_until(lambda: buffer.take(fingerprint, is_lost), gap_s + _PATIENCE_S):
        buffer.let_all_go()
    run.testbed.tend()
