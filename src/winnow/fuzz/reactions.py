"""Learns what the controller does after each kind of input, so that faults can be aimed at it."""

import functools
import math
import re
from collections import Counter, deque
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from winnow.fuzz.faults import REPLICA_INPUTS
from winnow.trace.events import Input, Message, Record, StateChange
from winnow.trace.lines import Action, Direction
from winnow.trace.openflow_types import TYPE_NUMBERS, type_name

_FLOW_MOD = TYPE_NUMBERS["FLOW_MOD"]
_ECHOES = (TYPE_NUMBERS["ECHO_REQUEST"], TYPE_NUMBERS["ECHO_REPLY"])

_WORD = re.compile(rb"(?<!\w)[A-Za-z][A-Za-z_-]{2,23}(?!\w)")
_READ_BYTES = 200
_PEER_MESSAGES_READ = 60  # after each input; reading words is the only costly part
_MOST_WORDS = 2000
_FEWEST_SIGHTINGS_OF_WORD = 3

_AT_ONCE_US = 2000
_LEAST_AWAITED_SHARE = 0.3
# A reaction that takes this long is aimed at half as often as one that comes at once.
_SLOW_S = 0.1
_DELAYS_KEPT = 8


class Stimulus(NamedTuple):
    do: Action
    hits_master: bool


class SwitchMessage(NamedTuple):
    direction: Direction
    type: str
    is_local: bool  # at a switch that the input names


class PeerMessage(NamedTuple):
    word: str | None  # its most telling one
    is_from_master: bool


class State(NamedTuple):
    name: str


Reaction = SwitchMessage | PeerMessage | State


@dataclass
class _Sightings:
    count: int = 0
    delays_s: deque[float] = field(default_factory=lambda: deque(maxlen=_DELAYS_KEPT))


@dataclass
class _Stretch:
    """From one input to the next, with the time at which each thing was first seen."""

    cause: Input
    on_switches: dict[tuple[int, bool, int], int] = field(default_factory=dict)
    elsewhere: dict[Reaction, int] = field(default_factory=dict)
    peer_messages: int = 0


class Repertoire:
    def __init__(self) -> None:
        self.programmed: deque[int] = deque(maxlen=4)  # the switches that last got flow-mods
        self._stimuli: Counter[Stimulus] = Counter()
        self._sightings: dict[Stimulus, dict[Reaction, _Sightings]] = {}
        self._overall: Counter[Reaction] = Counter()
        self._words: Counter[bytes] = Counter()

    def learn(self, records: Sequence[Record]) -> None:
        """From the records of one burst."""
        stretches = self._split(records)
        for index, stretch in enumerate(stretches):
            self._credit(stretch.cause, _reactions_in(_aftermath(stretches[index:])))
            self.programmed.extend(key[0] for key in stretch.on_switches if key[2] == _FLOW_MOD)

    def worth_awaiting(self, stimulus: Stimulus) -> dict[Reaction, float]:
        """With weights. Waiting costs time, so they favour what comes often and soon."""
        return {
            reaction: share**2 * rarity / (1 + self.delay_s(stimulus, reaction) / _SLOW_S)
            for reaction, share, rarity in self._odds(stimulus)
            if share >= _LEAST_AWAITED_SHARE
        }

    def worth_trapping(self, stimulus: Stimulus) -> dict[Reaction, float]:
        """With weights. A trap that stays empty costs nothing, so rare messages get their turn."""
        return {
            reaction: math.sqrt(share) * rarity
            for reaction, share, rarity in self._odds(stimulus)
            if not isinstance(reaction, State)
        }

    def _odds(self, stimulus: Stimulus) -> Iterator[tuple[Reaction, float, float]]:
        """How often each reaction follows this input, and how far it is from following all."""
        inputs = self._stimuli.total()
        for reaction, sightings in self._sightings.get(stimulus, {}).items():
            share = sightings.count / self._stimuli[stimulus]
            yield reaction, share, 1.2 - self._overall[reaction] / inputs

    def delay_s(self, stimulus: Stimulus, reaction: Reaction) -> float:
        """The median of late."""
        delays_s = sorted(self._sightings[stimulus][reaction].delays_s)
        return delays_s[len(delays_s) // 2]

    def _split(self, records: Sequence[Record]) -> list[_Stretch]:
        stretches: list[_Stretch] = []
        for record in records:
            if type(record) is Input:
                if record.changed and record.line.selector is None:
                    stretches.append(_Stretch(record))
            elif not stretches:
                continue
            elif type(record) is Message:
                self._note_message(record, stretches[-1])
            elif type(record) is StateChange:
                stretches[-1].elsewhere.setdefault(State(record.name), record.time_us)
        return stretches

    def _note_message(self, message: Message, stretch: _Stretch) -> None:
        if message.source >= 0 or message.dest >= 0:
            if len(message.data) > 1 and message.data[1] not in _ECHOES:
                key = (max(message.source, message.dest), message.dest >= 0, message.data[1])
                stretch.on_switches.setdefault(key, message.time_us)
        elif stretch.peer_messages < _PEER_MESSAGES_READ:
            stretch.peer_messages += 1
            is_from_master = ~message.source == stretch.cause.master
            reaction = PeerMessage(self._telling_word(message.data), is_from_master)
            stretch.elsewhere.setdefault(reaction, message.time_us)

    def _telling_word(self, data: bytes) -> str | None:
        """The rarest word that recurs: "vote", and not the "type" that every message has."""
        words = dict.fromkeys(_WORD.findall(data, 0, _READ_BYTES), 1)
        if len(self._words) > _MOST_WORDS:
            self._words = Counter(dict(self._words.most_common(_MOST_WORDS // 2)))
        self._words.update(words)
        recurring = [word for word in words if self._words[word] >= _FEWEST_SIGHTINGS_OF_WORD]
        return min(recurring, key=self._words.__getitem__).decode() if recurring else None

    def _credit(self, cause: Input, seen: dict[Reaction, int]) -> None:
        hits_master = cause.line.replica is not None and cause.line.replica == cause.master
        stimulus = Stimulus(cause.line.do, hits_master)
        self._stimuli[stimulus] += 1
        known = self._sightings.setdefault(stimulus, {})
        for reaction, time_us in seen.items():
            if reaction not in known:
                known[reaction] = _Sightings()
            known[reaction].count += 1
            known[reaction].delays_s.append((time_us - cause.time_us) / 1e6)
            self._overall[reaction] += 1


def _aftermath(stretches: list[_Stretch]) -> list[_Stretch]:
    """The first stretch, and those after it in which its input may still be the cause."""
    cause = stretches[0].cause
    for count, later in enumerate(stretches[1:], start=1):
        if cause.line.do in REPLICA_INPUTS:
            is_over = later.cause.line.do in REPLICA_INPUTS
        else:
            is_over = later.cause.line.do != cause.line.do
        if is_over and later.cause.time_us - cause.time_us > _AT_ONCE_US:
            return stretches[:count]
    return stretches


def _reactions_in(stretches: list[_Stretch]) -> dict[Reaction, int]:
    """Each with the time at which it first came."""
    line = stretches[0].cause.line
    first_us: dict[Reaction, int] = {}
    for stretch in stretches:
        for reaction, time_us in stretch.elsewhere.items():
            first_us.setdefault(reaction, time_us)
        for (switch, is_to_switch, number), time_us in stretch.on_switches.items():
            first_us.setdefault(_switch_message(is_to_switch, number, False), time_us)
            if switch in (line.a, line.b, line.switch):
                first_us.setdefault(_switch_message(is_to_switch, number, True), time_us)
    return first_us


@functools.cache
def _switch_message(is_to_switch: bool, number: int, is_local: bool) -> Reaction:
    direction: Direction = "to-switch" if is_to_switch else "to-controller"
    return SwitchMessage(direction, type_name(number), is_local)
