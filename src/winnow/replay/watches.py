"""Looks among live events for one recorded event, and says when to stop looking."""

from dataclasses import dataclass

from winnow.replay.beats import WAVE_US
from winnow.replay.fingerprints import Printer
from winnow.replay.live import Live
from winnow.replay.plan import Await, Layer
from winnow.testbed.policy import Moment
from winnow.trace.lines import Line, Selector
from winnow.trace.selecting import replica_of

# A controller that is never idle stops the idle clock, so real time sets a bound too.
_BUSY_SLACK_S = 1.0


@dataclass
class Watch:
    awaited: Await
    selector: Selector  # with live numbers
    next_index: int  # into the live events, as are the others
    quiet_s: float
    found: tuple[int, Layer] | None = None
    # The right type, but on another path, or known as another event. It will do if none is better.
    _stand_in: int | None = None
    _stand_in_idle_s: float = 0.0
    _waves: int = 0
    _last_s: float = float("-inf")

    def look(self, events: list[Live], burst_start: int, printer: Printer, moment: Moment) -> None:
        start, self.next_index = self.next_index, len(events)
        known = self.awaited.event
        for index in range(start, len(events)):
            event = events[index]
            is_alike = event.sort.is_like(known.sort)
            if not self.awaited.is_trigger:
                layer = self._as_predecessor(event, printer) if is_alike else None
            else:
                is_named = event.fits(self.selector)
                is_same_type = event.sort.type == known.sort.type
                # A poll that was asked for is hard to tell from one that was due anyway.
                is_poll = is_same_type and max(event.source, event.dest) >= 0
                is_near = is_alike or known.sort.is_chatter or (is_poll and self.selector.switch)
                is_likely = is_named and is_near and self._has_the_part(event)
                layer = known.layer_of(event.print_by(printer)) if is_likely else None
                if index >= burst_start and (is_alike or (is_named and not event.sort.is_chatter)):
                    self.offer_stand_in(index, moment.idle_s)
            if layer:
                self.found = index, layer
                return

    def _has_the_part(self, event: Live) -> bool:
        is_spelled_out = replica_of(Line("settle", selector=self.selector)) is not None
        return is_spelled_out or event.sort.has_part_of(self.awaited.event.sort)

    def _as_predecessor(self, event: Live, printer: Printer) -> Layer | None:
        self._waves += event.time_s - self._last_s > WAVE_US / 1e6
        self._last_s = event.time_s
        layer = self.awaited.event.layer_of(event.print_by(printer))
        return layer if layer != "by_type" or self._waves >= self.awaited.waves else None

    def offer_stand_in(self, index: int, idle_s: float) -> None:
        if self._stand_in is None:
            self._stand_in, self._stand_in_idle_s = index, idle_s

    def is_overdue(self, began: Moment, moment: Moment) -> bool:
        idle_s = moment.idle_s - began.idle_s
        if idle_s >= self.awaited.timeout_s:
            return True
        is_late = self._stand_in is not None and idle_s >= self.awaited.recorded_s
        if is_late and moment.idle_s - self._stand_in_idle_s >= self.quiet_s:
            return True
        return moment.now_s - began.now_s >= 2 * self.awaited.timeout_s + _BUSY_SLACK_S

    def settle_for_less(self) -> None:
        if self.found is None and self._stand_in is not None:
            self.found = self._stand_in, "by_type"
