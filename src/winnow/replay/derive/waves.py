"""Gathers the events of one burst into waves.

    FLOW_MOD to 4, FLOW_MOD to 9, FLOW_MOD to 9, heartbeat, FLOW_MOD to 7, BARRIER_REPLY from 7

If a line of the burst names switch 7, that is two waves: flow-mods to switch 7, and flow-mods to
any switch. The heartbeat is chatter, and the reply goes with its request.
"""

from bisect import bisect_left
from collections.abc import Container, Hashable, Iterator, Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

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
_UNASKED = ("FLOW_REMOVED", "PACKET_IN")


def is_report(event: Message | StateChange, records: Sequence[Record]) -> bool:
    """Whether a switch sent it because of an input, and so sends it at once in every run."""
    return _is_from_a_switch(event) and type(records[event.cause]) in (Input, Connection)


def _is_from_a_switch(event: Message | StateChange) -> bool:
    return isinstance(event, Message) and event.source >= 0


def _replica_of(event: Message | StateChange) -> int:
    """Of a message to or from a switch, or of a change of state."""
    return ~min(event.source, event.dest) if isinstance(event, Message) else event.replica


def _route_of_call(event: Message | StateChange) -> MessageRoute | None:
    """None unless it is a client's call or a server's answer."""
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
    """Call `read` for each stretch of the burst in turn, and then `waves`."""

    def __init__(
        self,
        records: Sequence[Record],
        fingerprinter: Fingerprinter,
        quiet_s: float,
        named: Container[int],
        catchers: Mapping[int, int],
    ) -> None:
        """`named` has switches, and `catchers` the drop or hold that caught each position."""
        self._records = records
        self._fingerprinter = fingerprinter
        self._quiet_us = round(1e6 * quiet_s)
        self._named = named
        self._catchers = catchers
        self._filter = ChatterFilter(records, fingerprinter.profile, quiet_s)
        self.chatter: set[int] = set()  # positions
        self._waves: list[_GrowingWave] = []
        self._latest: dict[Hashable, _GrowingWave] = {}  # a wave goes on even if a line cuts it
        self._held: dict[int, _GrowingWave] = {}  # by the position of its first message
        self._blocking: dict[Hashable, int] = {}  # the position of the message that a hold caught

    def read(self, line: int, positions: range) -> None:
        """The records that follow the line with this index, or -1 for those before the first."""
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

    def waves(self, lines_us: list[int]) -> list[list[Wave]]:
        """For each line, given their times, the waves that were sent after it, or were due."""
        waves: list[list[Wave]] = [[] for _ in lines_us]
        sent = [each for each in self._waves if each.sent_after >= 0]
        for wave in sent:
            waves[wave.sent_after].append(self._finished(wave))
        for due in self._cut_short(sent, lines_us):
            waves[due.delivered_after].append(due)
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

    def _cut_short(self, sent: list[_GrowingWave], lines_us: list[int]) -> Iterator[Wave]:
        """The sequels that never came, each put after the last line that it may have waited for."""
        next_in: dict[Hashable, _GrowingWave] = {}  # each conversation
        for wave in reversed(sent):
            if not wave.is_named or isinstance(wave.first, StateChange):
                continue
            source, dest = wave.first.source, wave.first.dest
            following = next_in.get(conversation := frozenset(ends_of(wave.first)))
            next_in[conversation] = wave
            sequel = self._fingerprinter.profile.sequels.get(wave.form.kind)
            if sequel is None or wave.delivered_us is None:
                continue
            until_us = wave.delivered_us + self._quiet_us
            if following and following.form.kind == sequel.kind:
                continue
            if following:
                until_us = min(until_us, following.first.time_us)
            line = bisect_left(lines_us, until_us) - 1
            if line > wave.delivered_after:
                ends = (dest, source) if sequel.is_reply else (source, dest)
                is_like_chatter = self._fingerprinter.is_like_chatter(sequel.kind)
                fingerprint = self._fingerprinter.with_ends(sequel.content, *ends)
                yield Wave(
                    fingerprint, lines_us[line], None, line, is_like_chatter, is_due_only=True
                )
