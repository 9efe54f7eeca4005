"""Decides when the controller has really finished. No I/O.

Idleness cannot see timers: a controller that batches its work sleeps, and then carries on. So the
network is quiet once the controller has been idle, since its last piece of work, for longer than
it has been seen to pause in the middle of work. Time is counted on an idle clock, which stands
still while the controller is busy or waits for a core, so a loaded machine cannot end a settle.

Work is an input, a change to a switch, a connection, or a message between replicas or a state
change that is not chatter. Chatter is whatever keeps coming at a steady beat while nothing else
happens.
"""

from collections import deque
from collections.abc import Hashable, Iterable
from dataclasses import dataclass

from winnow.trace.scenarios.shapes import shape_of

# The first settle waits this long. The next ones trust more and more in what they have seen.
PATIENT_S = 0.12
_SETTLES_TO_LEARN = 12
_UNTELLING = 0.2  # of a settle
_SETTLES_REMEMBERED = 200
_NO_PAUSE_S = 0.002
_QUANTILE = 0.95
_OUTLIER_RATIO = 4
_MARGIN = 1.3
_RULE_MARGIN = 2  # over the median, for a delay that is drawn at random
_SHORTEST_S = 0.004
_BEATS = 3
_SHORTEST_BEAT_S = 0.002
_MAX_SHAPES = 10_000


@dataclass(slots=True)
class _Beat:
    round: int
    last_s: float
    interval_s: float = 0.0
    count: int = 1


class Quiet:
    def __init__(self, longest_s: float, known_s: float | None) -> None:
        self._longest_s = longest_s
        self._known_s = known_s
        self._pauses: deque[tuple[float, Hashable]] = deque(maxlen=_SETTLES_REMEMBERED)
        self._longest_pause: tuple[float, Hashable] = (0.0, None)
        self._pauses_before_writes_s: deque[float] = deque(maxlen=_SETTLES_REMEMBERED)
        self._pause_before_write_s: float | None = None  # the longest since the last input
        self._trust = 0.0
        self._beats: dict[Hashable, _Beat] = {}
        self._chatter: set[Hashable] = set()
        self._round = 0
        self._worked_at_s = 0.0
        self._stirred_at_s = 0.0
        self.idle_clock_s = 0.0
        self.patient_s = PATIENT_S  # for a settle after which no other comes to see what it missed
        self.is_restless = False  # it has been found to write to the switches all the time
        self.delay_s = min(PATIENT_S, longest_s) if known_s is None else known_s

    @property
    def pause_s(self) -> float:
        """How long the controller has been idle since its last piece of work."""
        return self.idle_clock_s - self._worked_at_s

    @property
    def rest_s(self) -> float:
        """The same, if what the replicas say to each other and to their logs is no work."""
        return self.idle_clock_s - self._stirred_at_s

    def worked(self) -> None:
        self._stirred_at_s = self.idle_clock_s
        self._round += 1
        self._end_pause(None)

    def wrote(self) -> None:
        """The controller has changed a switch."""
        self._pause_before_write_s = max(self._pause_before_write_s or 0.0, self.pause_s)
        self.worked()

    def released(self) -> None:
        """A message that was held has been delivered. Its wait was no pause of the controller's."""
        self._worked_at_s = self.idle_clock_s

    def heard_peer(self, source: int, dest: int, data: bytes, now_s: float) -> None:
        self._heard(shape_of(data), (source, dest), now_s)

    def heard_state(self, replica: int, name: str, now_s: float) -> None:
        self._heard(name, replica, now_s)

    def _heard(self, shape: Hashable, where: Hashable, now_s: float) -> None:
        if shape in self._chatter:
            return
        self._end_pause(shape)
        beat = self._beats.get((shape, where))
        if beat is None or beat.round != self._round:
            if len(self._beats) > _MAX_SHAPES:
                self._beats.clear()
            self._beats[shape, where] = _Beat(self._round, now_s)
            return
        interval_s = now_s - beat.last_s
        if interval_s < _SHORTEST_BEAT_S:
            return
        is_steady = beat.interval_s / 2 < interval_s < beat.interval_s * 2
        beat.count = beat.count + 1 if is_steady else 2
        beat.last_s, beat.interval_s = now_s, interval_s
        if beat.count >= _BEATS:
            self._chatter.add(shape)

    def _end_pause(self, ended_by: Hashable) -> None:
        if self.pause_s > self._longest_pause[0]:
            self._longest_pause = (self.pause_s, ended_by)
        self._worked_at_s = self.idle_clock_s

    def restart(self) -> None:
        """An input has gone in. The pause before it was not the controller's choice."""
        self.worked()
        self._longest_pause, self._pause_before_write_s = (0.0, None), None

    def learn(self) -> None:
        """A settle has ended whose pauses were batching, and no timeout or election."""
        if self._known_s is not None:
            return
        self._pauses.append(self._longest_pause)
        if self._pause_before_write_s is not None:
            self._pauses_before_writes_s.append(self._pause_before_write_s)
        # An input that gave the controller nothing to do says little about how long it batches.
        is_telling = self._pause_before_write_s is not None or self._longest_pause[0] > _NO_PAUSE_S
        self._trust = min(self._trust + (1 if is_telling else _UNTELLING) / _SETTLES_TO_LEARN, 1.0)
        # In a large network few inputs change a route, so the pauses before writes, which may be
        # the longest by far, would pass for accidents among the others.
        usual_s = max(
            _usual_s(pause_s for pause_s, shape in self._pauses if shape not in self._chatter),
            _usual_s(self._pauses_before_writes_s),
        )
        self.patient_s = max(usual_s * _MARGIN, PATIENT_S)
        # A write that a timer brings during a wait looks like the end of a pause, and a longer wait
        # sees more of those, so the delay would feed on itself. Only a rule may lift it that far.
        pauses_s = [pause_s for pause_s, _ in self._pauses]
        as_a_rule_s = _quantile(sorted(self._pauses_before_writes_s or pauses_s), 0.5)
        usual_s = min(usual_s, max(PATIENT_S, _RULE_MARGIN * as_a_rule_s))
        floor_s = max(PATIENT_S * (1 - self._trust), _SHORTEST_S)
        self.delay_s = min(max(usual_s * _MARGIN + 0.001, floor_s), self._longest_s)


def _usual_s(pauses_s: Iterable[float]) -> float:
    ordered = sorted(pause_s for pause_s in pauses_s if pause_s > _NO_PAUSE_S)
    # A repair by a slow poll, or a stray election, is no habit.
    limit_s = _OUTLIER_RATIO * _quantile(ordered, 0.7)
    return _quantile([pause_s for pause_s in ordered if pause_s <= limit_s], _QUANTILE)


def _quantile(ordered: list[float], share: float) -> float:
    return ordered[round(share * (len(ordered) - 1))] if ordered else 0.0
