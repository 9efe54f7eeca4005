"""The causal order within one burst, as far as it bears on the inputs that are kept.

A black box does not say what caused an event, so each is put down to all the inputs before it in
its burst. If none of those is kept, it is not expected and costs no wait. If all are, it is sure
to come. In between, it is waited for about as long as the recording waited.
"""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from enum import IntEnum
from itertools import pairwise

from winnow.replay.beats import WAVE_US
from winnow.replay.bursts import Burst, Event, Reader, Step, went_freely
from winnow.replay.plan import Await, Fence, Pause, Race, Victim
from winnow.trace.events import Input, Message, Node, StateChange
from winnow.trace.lines import Direction, ReplicaName, Selector
from winnow.trace.openflow_types import type_of
from winnow.trace.selecting import selects
from winnow.trace.shapes import body_of, is_text, words_of

# Among more senders than this at once, as when every switch answers a new master, no order is kept.
_MAX_RACERS = 32
_MAX_FENCED_CHANNELS = 4


class Kind(IntEnum):
    PAUSE = 0
    TRIGGER = 1
    AWAIT = 2
    FENCE = 3
    RACE = 4


def ordering_id(position: int, kind: Kind) -> int:
    return position * len(Kind) + kind


@dataclass(frozen=True)
class Causes:
    """Of the inputs that came before some point of a burst and did something."""

    kept: int = 0
    pruned: int = 0
    first_kept_at: int = 0
    # A pruned input was keeping messages back. The order that it made is pruned along with it.
    was_delayed: bool = False

    @property
    def is_sure(self) -> bool:
        return self.kept > 0 and self.pruned == 0


class Causality:
    def __init__(self, reader: Reader, quiet_s: float, grace_s: float) -> None:
        self._reader = reader
        self._quiet_s = quiet_s
        self._grace_s = grace_s

    def pause(self, step: Step) -> Pause | None:
        """An `after` that never came was only time passing."""
        seconds = step.line.wait_s
        if step.line.after and step.trigger is None:
            seconds = (step.due_us - step.window_start_us) / 1e6
        return Pause(ordering_id(step.position, Kind.PAUSE), seconds) if seconds else None

    def trigger(self, burst: Burst, step: Step, causes: Causes, is_kept: bool) -> Await | None:
        if step.trigger is None or step.line.after is None:
            return None
        event = burst.event_at(step.trigger)
        recorded_s = self._waited_s(step, event)
        if (event.sort.is_chatter and is_kept) or (
            causes.is_sure and isinstance(event.record, StateChange)
        ):
            timeout_s = self._grace_s
        elif is_kept or causes.is_sure:
            timeout_s = 3 * recorded_s + 3 * self._quiet_s
        else:
            timeout_s = recorded_s
        return Await(
            ordering_id(step.position, Kind.TRIGGER),
            burst.known(event, with_others=not event.sort.is_chatter),
            step.line.after,
            is_trigger=True,
            is_sure=causes.is_sure,
            recorded_s=recorded_s,
            timeout_s=min(timeout_s, self._grace_s),
            speaker=_replica_behind(event),
        )

    def awaits(self, burst: Burst, step: Step, causes: Causes) -> list[Await]:
        """For each type of event that began anew before the input, the last wave of it."""
        window = burst.between(step.window_start, step.position)
        starts = [event for event in window if event.wave[0] is event and event.is_work]
        counts = Counter(event.sort for event in starts)
        earlier = {event.sort for event in burst.between(0, step.window_start)}
        latest = sorted({event.sort: event for event in starts}.values(), key=_position)
        awaits = []
        for event in latest:
            if step.trigger is not None and event.sort.is_like(burst.event_at(step.trigger).sort):
                continue
            # Which switches are told, and whether any is, depends on the paths that were chosen.
            is_sure = causes.is_sure and (causes.kept == 1 or not _is_openflow(event))
            recorded_s = self._waited_s(step, event)
            then_s = (step.due_us - event.time_us) / 1e6
            is_anchor = is_sure and event is latest[-1] and not step.line.after
            awaits.append(
                Await(
                    ordering_id(event.position, Kind.AWAIT),
                    burst.known(event),
                    self._selector_for(event, step.master_before),
                    is_trigger=False,
                    is_sure=is_sure,
                    recorded_s=recorded_s,
                    timeout_s=1.5 * recorded_s + self._quiet_s if is_sure else recorded_s,
                    waves=1 if step.line.after else counts[event.sort],
                    is_first=event.sort not in earlier and counts[event.sort] == 1,
                    then_s=then_s if is_anchor and then_s <= self._quiet_s else 0.0,
                    runs_its_course=event.sort.type == "PACKET_IN" and _had_ended(window, step),
                )
            )
        return awaits

    def _waited_s(self, step: Step, event: Event) -> float:
        waited_s = (event.time_us - step.window_start_us) / 1e6
        return max(waited_s - (step.line.wait_s if step.line.after else 0.0), 0.0)

    def fence(self, burst: Burst, step: Step, causes: Causes) -> Fence:
        passed = burst.between(causes.first_kept_at, step.position)
        passing = {event.sort for event in passed}
        fence_id = ordering_id(step.position, Kind.FENCE)
        for event in burst.following(step.position):
            record = event.record
            is_from_replica = isinstance(record, Message) and record.source < 0
            if is_from_replica and event.is_work and event.sort not in passing:
                if event.time_us - step.due_us > 1e6 * self._quiet_s:
                    break
                if self._would_name_any(event, passed, step.record.master):
                    continue
                channels = min(len({_ends(each) for each in event.wave}), _MAX_FENCED_CHANNELS)
                next_up = self._selector_for(event, "master")
                return Fence(fence_id, frozenset(passing), next_up, channels)
        return Fence(fence_id, frozenset(passing))

    def _would_name_any(self, event: Event, others: list[Event], master: int | None) -> bool:
        """A selector is coarser than a sort: it cannot say "a backup's", or "one that deletes".

        A hold that was meant for this event could then catch work that the input has to follow.
        """
        selector = self._selector_for(event, master)
        return any(selects(selector, each.record) for each in others if not each.sort.is_chatter)

    def races(self, burst: Burst, step: Step, end: int) -> Iterator[Race]:
        """At each receiver, the order of the first message of each type from each sender."""
        arrivals: dict[Node, dict[tuple[Node, str], Event]] = {}
        for event in burst.between(step.position, end):
            is_plain = not event.sort.is_chatter and went_freely(event)
            if is_plain and not (event.is_reflex or _is_in_a_crowd(event)):
                source, dest = _ends(event)
                arrivals.setdefault(dest, {}).setdefault((source, event.sort.type), event)
        for dest, firsts in arrivals.items():
            for ((first_source, _), first), ((source, _), second) in pairwise(firsts.items()):
                apart_us = second.time_us - first.time_us
                if first_source != source and apart_us <= 1e6 * self._quiet_s:
                    is_timed = first_source < 0 and apart_us > WAVE_US
                    race_id = ordering_id(second.position, Kind.RACE)
                    yield Race(
                        race_id,
                        dest,
                        source,
                        second.sort.type,
                        first_source,
                        first.sort.type,
                        is_timed,
                    )

    def victim(self, burst: Burst, step: Step) -> Victim | None:
        assert isinstance(step.record, Input)
        position = self._reader.caught.get(step.record.number)
        if position is None:
            return None
        event = burst.event_at(position)
        selector = step.line.selector or Selector()
        rivals = [each for each in event.wave if selects(selector, each.record)]
        known = burst.known(event, alone=True, with_others=not event.sort.is_chatter)
        return Victim(known, *_ends(event), has_rivals=len(rivals) > 1)

    def _selector_for(self, event: Event, master: ReplicaName | None) -> Selector:
        """Names events of this sort, as well as a scenario can."""
        record = event.record
        replica = master if event.sort.is_masters else None
        if isinstance(record, StateChange):
            return Selector(state=record.name, replica=replica)
        if _is_openflow(event):
            direction: Direction = "to-switch" if record.source < 0 else "to-controller"
            return Selector(direction=direction, type=type_of(record.data), replica=replica)
        return self._peer_selector(record, replica)

    def _peer_selector(self, message: Message, sender: ReplicaName | None) -> Selector:
        body = body_of(message.data)
        words = [word for word in words_of(body)[0] if word not in self._reader.lore.dull_words]
        if not words:
            return Selector(sender=~message.source if sender is None else sender)
        quoted = b'"' + words[0] + b'"'
        word = quoted if is_text(body) and quoted in body else words[0]
        return Selector(sender=sender, contains=word.decode())


def _had_ended(window: list[Event], step: Step) -> bool:
    """A switch answers at once, so all is over if the controller had the last word a while ago."""
    last = next(event for event in reversed(window) if event.is_work)
    return _replica_behind(last) is not None and step.due_us - last.time_us > WAVE_US


def _position(event: Event) -> int:
    return event.position


def _ends(event: Event) -> tuple[Node, Node]:
    assert isinstance(event.record, Message)
    return event.record.source, event.record.dest


def _replica_behind(event: Event) -> int | None:
    if isinstance(event.record, StateChange):
        return event.record.replica
    return ~event.record.source if event.record.source < 0 and not event.sort.is_chatter else None


def _is_openflow(event: Event) -> bool:
    return isinstance(event.record, Message) and max(_ends(event)) >= 0


def _is_in_a_crowd(event: Event) -> bool:
    return _ends(event)[0] >= 0 and len(event.wave) > _MAX_RACERS
