"""Drops and holds in a replay: each catches the message that it caught in the recording.

That need not be the first that fits its selector, since controllers shuffle. Where the recorded
message had rivals, the live ones are parked until their sender is done, and the closest is taken.
"""

from dataclasses import dataclass, field

from winnow.replay.attempt import Tally
from winnow.replay.fingerprints import Printer, Sort
from winnow.replay.live import Live, count_match
from winnow.replay.parts import Parts
from winnow.replay.plan import Layer, Victim
from winnow.testbed.policy import Channel
from winnow.testbed.queues import Queues
from winnow.trace.events import Fate
from winnow.trace.lines import Line, Selector
from winnow.trace.selecting import contradict, replica_of


@dataclass(frozen=True, order=True)
class _Candidate:
    """The least is the closest to the recorded message."""

    is_other_type: bool
    is_other_channel: bool
    is_other_content: bool
    position: int
    layer: Layer


@dataclass(eq=False)
class Snare:
    number: int
    line: Line  # as recorded
    live_selector: Selector
    victim: Victim
    parked: list[_Candidate] = field(default_factory=list)
    caught: _Candidate | None = None


class Snares:
    def __init__(self, queues: Queues, parts: Parts, printer: Printer, tally: Tally) -> None:
        self._queues = queues
        self._parts = parts
        self._printer = printer
        self._tally = tally
        self._holding: list[Snare] = []
        self.armed: list[Snare] = []
        self.empty: list[Snare] = []  # those that ended without a catch

    def arm(self, number: int, line: Line, victim: Victim) -> None:
        live_selector = self._parts.live_selector(line.selector or Selector())
        self.armed.append(Snare(number, line, live_selector, victim))

    def sent(self, event: Live, channel: Channel) -> Fate | None:
        """None if no snare wants this message."""
        for snare in self.armed:
            candidate = self._judge(snare, event)
            if candidate is None:
                continue
            fate = self._queues.admit(event.position, channel, candidate)
            snare.parked.append(candidate)
            is_in_doubt = candidate.is_other_channel or candidate.is_other_content
            if not (candidate.is_other_type or (is_in_doubt and snare.victim.has_rivals)):
                self._spring(snare)
            return fate
        return None

    def _judge(self, snare: Snare, event: Live) -> _Candidate | None:
        victim = snare.victim
        if not event.fits(snare.live_selector):
            return None
        recorded = victim.event.sort
        is_named = replica_of(snare.line) is not None
        if not (_is_akin(event, recorded) and (is_named or event.sort.has_part_of(recorded))):
            return None
        is_other_type = event.sort[:2] != recorded[:2]
        layer = victim.event.layer_of(event.print_by(self._printer))
        if layer is None:
            return None
        ends = self._parts.recorded_node(event.source), self._parts.recorded_node(event.dest)
        is_other_channel = ends != (victim.source, victim.dest)
        return _Candidate(
            is_other_type, is_other_channel, layer == "by_type", event.position, layer
        )

    def choose(self) -> None:
        """No more rivals are to be expected."""
        for snare in [each for each in self.armed if each.parked]:
            self._spring(snare)

    def _spring(self, snare: Snare) -> None:
        self.armed.remove(snare)
        snare.caught = min(snare.parked)
        count_match(self._tally, snare.caught.layer)
        self._queues.orders.catches.append((snare.number, snare.caught.position))
        if snare.line.do == "drop":
            self._queues.lift(snare.caught, lose=True)
        else:
            self._holding.append(snare)
        self._queues.lift(*(each for each in snare.parked if each is not snare.caught))

    def release(self, selector: Selector) -> None:
        """The selector is as recorded, so a new master cannot come between a hold and its end."""

        def is_ended(snare: Snare) -> bool:
            own = snare.line.selector or Selector()
            return snare.line.do == "hold" and not contradict(own, selector)

        self.choose()
        self._give_up([each for each in self.armed if is_ended(each)])
        ended = [each for each in self._holding if is_ended(each)]
        self._holding = [each for each in self._holding if each not in ended]
        self._queues.lift(*(each.caught for each in ended))

    def disarm(self) -> None:
        self.choose()
        self._give_up(self.armed)

    def _give_up(self, snares: list[Snare]) -> None:
        self._tally.skipped += len(snares)
        self.empty += snares
        self.armed = [each for each in self.armed if each not in snares]


def _is_akin(event: Live, recorded: Sort) -> bool:
    """A FLOW_MOD that deletes may stand in for one that adds, but no heartbeat for an update."""
    if event.source < 0 and event.dest < 0:
        return recorded.is_chatter or (
            event.sort.type == recorded.type and not event.sort.is_chatter
        )
    return event.sort.type.split()[0] == recorded.type.split()[0]
