"""Groups recorded events into *waves*: events of one kind, between the same nodes, with no pause.

    FLOW_MOD to 4, FLOW_MOD to 9, FLOW_MOD to 9, heartbeat, FLOW_MOD to 7, BARRIER_REPLY from 7

If one of the inputs around them names switch 7, those are two waves: flow-mods to switch 7, and
flow-mods to any switch. The heartbeat is left out, and so is the reply, which always follows its
request at once.
"""

from collections.abc import Container, Hashable, Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from winnow.protocols.interface import MessageClass
from winnow.protocols.southbound import SOUTHBOUND
from winnow.replay.history import Wave
from winnow.replay.learn.fingerprints import ChatterFilter, Fingerprinter, Form, ends_of
from winnow.trace.events import (
    Connection,
    Fate,
    Input,
    Message,
    MessageRoute,
    Outcome,
    Record,
    StateChange,
)
from winnow.trace.scenarios.lines import WAVE_S

# What a switch sends by itself, or because of what happened at another switch.
_UNASKED = SOUTHBOUND.types_of(MessageClass.REMOVAL, MessageClass.FRAME_IN)


def is_report(event: Message | StateChange, records: Sequence[Record]) -> bool:
    """Whether a switch sent this message as its direct report of an input, such as a port status
    after a link fails. Such a message comes at once in every run.
    """
    return _is_from_a_switch(event) and type(records[event.cause]) in (Input, Connection)


def _is_from_a_switch(event: Message | StateChange) -> bool:
    return isinstance(event, Message) and event.source >= 0


def _replica_of(event: Message | StateChange) -> int:
    """The replica that logged a change of state, or that exchanged this message with a switch."""
    return ~min(event.source, event.dest) if isinstance(event, Message) else event.replica


def _route_of_call(event: Message | StateChange) -> MessageRoute | None:
    """The connection of a message between a client and a server. None for a message
    between peers.
    """
    if not (isinstance(event, Message) and event.route):
        return None
    return event.route if event.label or event.route.sender != event.route.receiver else None


@dataclass(slots=True)
class _GrowingWave:
    first: Message | StateChange
    form: Form
    is_named: bool  # its switch, if it has one
    sent_after: int  # the index of a line, as is the next
    delivered_after: int
    delivered_us: int | None
    last_us: int = 0
    held_by: int | None = None


class WaveGatherer:
    """Groups the events that follow some inputs into *waves*: runs of events of one kind, between
    the same nodes, with no pause. Call `read` for the records after each input, and then `waves`.
    """

    def __init__(
        self,
        records: Sequence[Record],
        fingerprinter: Fingerprinter,
        quiet_s: float,
        named: Container[int],
        catchers: Mapping[int, int],
    ) -> None:
        """`named` has the switches that the inputs name.

        `catchers` gives, for the position of each message that a drop or a hold caught, that
        input's number.
        """
        self._records = records
        self._fingerprinter = fingerprinter
        self._named = named
        self._catchers = catchers
        self._filter = ChatterFilter(records, fingerprinter.profile, quiet_s)
        self.chatter: set[int] = set()  # positions
        self._waves: list[_GrowingWave] = []
        self._latest: dict[Hashable, _GrowingWave] = {}  # a wave goes on even if a line cuts it
        self._held: dict[int, _GrowingWave] = {}  # by the position of its first message
        self._blocking: dict[Hashable, int] = {}  # the position of the message that a hold caught

    def read(self, line: int, positions: range) -> None:
        """Takes in the trace's records at these `positions`, which follow the input whose index is
        `line`.

        An index of -1 stands for the records before the first input.
        """
        for position in positions:
            record = self._records[position]
            if type(record) is Outcome:
                self._conclude(record, line)
            elif type(record) is Message or type(record) is StateChange:
                self._add(position, record, line)

    def _add(self, position: int, event: Message | StateChange, line: int) -> None:
        form = self._fingerprinter.form_of(event)
        ends: Hashable
        if isinstance(event, Message):
            fate, ends, switch = event.fate, ends_of(event), max(event.source, event.dest)
        else:
            fate, ends, switch = Fate.DELIVERED, event.replica, -1
        if fate is Fate.HELD and position in self._catchers:
            self._blocking.setdefault(ends, position)
        if self._filter.is_chatter(position, form):
            self.chatter.add(position)
            return
        is_unasked = form.content.type in _UNASKED and not is_report(event, self._records)
        if _is_from_a_switch(event) and not is_unasked:
            return
        is_named = switch < 0 or switch in self._named
        key = form.kind, ends if is_named else _replica_of(event)
        wave = self._latest.get(key)
        if wave is None or event.time_us - wave.last_us > 1e6 * WAVE_S:
            wave = self._latest[key] = _GrowingWave(
                event, form, is_named, line, line, event.time_us
            )
            self._waves.append(wave)
            # What a hold has caught is left to that hold. What waits behind it is not.
            if fate is Fate.LOST or position in self._catchers:
                wave.delivered_us = None
            elif fate is Fate.HELD:
                self._held[position] = wave
                wave.held_by = self._catchers.get(self._blocking.get(ends, position))
        wave.last_us = event.time_us

    def _conclude(self, outcome: Outcome, line: int) -> None:
        if outcome.message in self._catchers:
            self._blocking = {
                ends: at for ends, at in self._blocking.items() if at != outcome.message
            }
        if wave := self._held.pop(outcome.message, None):
            wave.delivered_us, wave.delivered_after = outcome.time_us, line

    def waves(self, lines: int) -> list[list[Wave]]:
        """Returns, for each input, the runs of like events that were sent after it and before the
        next.
        """
        waves: list[list[Wave]] = [[] for _ in range(lines)]
        for wave in self._waves:
            if wave.sent_after >= 0:
                waves[wave.sent_after].append(self._finished(wave))
        return waves

    def _finished(self, wave: _GrowingWave) -> Wave:
        fingerprint = self._fingerprinter.fingerprint_of(wave.first)
        return Wave(
            fingerprint if wave.is_named else replace(fingerprint, switch=None),
            wave.first.time_us,
            wave.delivered_us,
            wave.delivered_after,
            self._fingerprinter.is_like_chatter(wave.form.kind),
            wave.held_by,
            route=_route_of_call(wave.first),
        )
