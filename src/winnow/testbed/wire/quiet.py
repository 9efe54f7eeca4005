"""Decides when the controller has really finished its work.

Idle threads are not enough, because a controller that batches its work sleeps on a timer and then
carries on. So the network counts as quiet once the controller has been idle, since its last piece
of work, for longer than it has been seen to pause in the middle of work. That time is its *batching
delay*. It is measured on a clock that stands still while the controller is busy or waits for a
core, so a loaded machine cannot make the wait for a quiet network end early.

Work is an input, a change to a switch, a new connection, or a message between replicas or a state
change. Messages and state changes that keep coming at a steady beat while nothing else happens,
such as heartbeats, are *chatter*, and are not work.
"""

from collections import deque
from collections.abc import Hashable, Iterable
from dataclasses import dataclass

from winnow.trace.scenarios.shapes import shape_of

# The first settle waits for a pause of this length. Later ones rely more and more on measured
# pauses.
PATIENT_S = 0.12
_SETTLES_TO_LEARN = 12
_UNTELLING = 0.2  # the weight of a settle in which the controller had nothing to do
_SETTLES_REMEMBERED = 200
_NO_PAUSE_S = 0.002
_QUANTILE = 0.95
_OUTLIER_RATIO = 4
_MARGIN = 1.3
_RULE_MARGIN = 2  # times the median pause, since a controller may choose its delay at random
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
        self.patient_s = PATIENT_S  # the longer delay for a run's first and last settle
        self.is_restless = False  # it has been found to write to the switches all the time
        self.delay_s = min(PATIENT_S, longest_s) if known_s is None else known_s

    @property
    def pause_s(self) -> float:
        """How long the controller has been idle since its last piece of work.

        Heartbeats and other periodic messages do not count as work.
        """
        return self.idle_clock_s - self._worked_at_s

    @property
    def rest_s(self) -> float:
        """How long the controller has been idle since the last input, connection or change to a
        switch. Unlike `pause_s`, it ignores messages between replicas and state changes.
        """
        return self.idle_clock_s - self._stirred_at_s

    def worked(self) -> None:
        self._stirred_at_s = self.idle_clock_s
        self._round += 1
        self._end_pause(None)

    def wrote(self) -> None:
        """Notes that the controller has changed a switch's tables or roles."""
        self._pause_before_write_s = max(self._pause_before_write_s or 0.0, self.pause_s)
        self.worked()

    def released(self) -> None:
        """Notes that a held message was delivered. The time for which it was held does not count as
        a pause of the controller's.
        """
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
        """Notes that an input has gone in. The idle time before it does not count as a pause in the
        controller's work.
        """
        self.worked()
        self._longest_pause, self._pause_before_write_s = (0.0, None), None

    def learn(self) -> None:
        """Updates the estimate of how long the controller may pause in the middle of its work, from
        the pauses that it made after the latest inputs.

        Call it only if no timeout or election can have caused those pauses.
        """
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
        # A periodic write that comes during a settle looks like the end of a pause, and a longer
        # settle sees more of them, so the delay could grow without end. It may therefore pass
        # PATIENT_S only if the median pause is that long too.
        pauses_s = [pause_s for pause_s, _ in self._pauses]
        as_a_rule_s = _quantile(sorted(self._pauses_before_writes_s or pauses_s), 0.5)
        usual_s = min(usual_s, max(PATIENT_S, _RULE_MARGIN * as_a_rule_s))
        floor_s = max(PATIENT_S * (1 - self._trust), _SHORTEST_S)
        self.delay_s = min(max(usual_s * _MARGIN + 0.001, floor_s), self._longest_s)


def _usual_s(pauses_s: Iterable[float]) -> float:
    ordered = sorted(pause_s for pause_s in pauses_s if pause_s > _NO_PAUSE_S)
    # Rare long pauses, as before a slow poll or a stray election, are left out as outliers.
    limit_s = _OUTLIER_RATIO * _quantile(ordered, 0.7)
    return _quantile([pause_s for pause_s in ordered if pause_s <= limit_s], _QUANTILE)


def _quantile(ordered: list[float], share: float) -> float:
    return ordered[round(share * (len(ordered) - 1))] if ordered else 0.0
