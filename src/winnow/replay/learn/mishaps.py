"""Reads from the calls to a store what an accident has left behind. It knows no store.

    missed     /ports/7 changed while replica 2 was away, and it has not heard of that key since
    doubled    replica 0 created /queue/7/a1, got no answer, and created it again
    left       replica 1 queued as /queue/7/c3, and the store still lists its /queue/7/b2

A long recording has dozens of accidents. These *mishaps* tell which could still matter at its end.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from functools import cached_property
from typing import Literal, NamedTuple

from winnow.replay.learn.key_names import (
    family_of,
    id_in,
    ids_in,
    names,
    readable,
    stem_of,
    wording_of,
)
from winnow.replay.learn.leadership import hurt_switch, reigns_over
from winnow.replay.learn.store_calls import PROMPT_S, StoreCalls, StoreMessage, changes_in
from winnow.trace.events import Input, MessageRoute, Trace
from winnow.trace.scenarios.lines import Selector
from winnow.trace.violation import Witness

Sort = Literal["missed", "doubled", "left"]
_WriteForm = tuple[bytes, Selector, bytes]  # its key, its kind and its wording
_TO_WIN_S = 1.0  # the first of two writes may still make its writer master, for a moment


class Mishap(NamedTuple):
    at_s: float  # of the change that was missed, or of the second of the two writes
    replica: int
    key: str
    sort: Sort
    route: MessageRoute  # of one of the requests to that store

    @property
    def name(self) -> str:
        return readable(self.key.encode())

    @property
    def family(self) -> str:
        return family_of(self.key.encode())

    @property
    def stem(self) -> str:
        return stem_of(self.key.encode())

    @property
    def has_stayed(self) -> bool:
        """Whether it has changed the store, and so is there for every replica to stumble over."""
        return self.sort != "missed"

    def is_about(self, thing: int | str | None) -> bool:
        return names(self.key.encode(), thing)

    def is_on_the_way(self, witness: Witness) -> bool:
        """Whether its key names a host that is hurt, or a switch that the failing frame passes."""
        hosts, path = (*witness.hosts[1:], *witness.addressees), witness.path
        return any(map(self.is_about, hosts)) or any(self.is_about(it.switch) for it in path)


def can_have_mishaps(run: Trace) -> bool:
    """A crash leaves calls half done, and a user's own invariant names no switch or frame."""
    is_of_a_frame = run.summary.violation and run.summary.violation.witnesses[0].path
    return len(run.header.target.processes) > 1 and bool(is_of_a_frame or lacks_a_master(run))


def suspects_in(run: Trace, calls: StoreCalls) -> list[Mishap]:
    """The mishaps that may have led to a run's violation, the earliest first."""
    began_s = next((each.time_us / 1e6 for each in run.records if type(each) is Input), 0.0)
    found = [each for each in _MishapReader(calls).read() if each.at_s > began_s]
    if not (found and lacks_a_master(run)):
        return found
    # A replica that has been master since was not stuck behind a write of its own.
    switch = hurt_switch(run)
    won_s = {it.master: run.records[it.position].time_us / 1e6 for it in reigns_over(run, switch)}
    return [
        each
        for each in found
        if each.is_about(switch)
        if not each.has_stayed or won_s.get(each.replica, 0.0) < each.at_s + _TO_WIN_S
    ]


def lacks_a_master(run: Trace) -> bool:
    return bool(run.summary.violation and run.summary.violation.witnesses[0].kind == "no-master")


class _MishapReader:
    def __init__(self, calls: StoreCalls) -> None:
        self._calls = calls

    def read(self) -> list[Mishap]:
        """Those that nothing has outdated by the end of the run, the earliest first."""
        found = sorted(
            (*self._missed(), *self._doubled(), *self._left()), key=lambda each: each[:4]
        )
        return [each for each in found if each.at_s > self._calls.killed_s.get(each.replica, 0.0)]

    def _missed(self) -> list[Mishap]:
        """A replica that is still cut off from the store has missed nothing yet. And an answer
        that lists many keys also tells which are gone.
        """
        replies = self._calls.heard
        told_s = {(each.replica, text): each.at_s for each in replies for text in each.texts}
        heard_s = {each.replica: each.at_s for each in replies}
        listed_s = {
            each.replica: each.at_s
            for each in replies
            if each.kind != self._calls.announcing.get(each.route.channel)
            if 3 * len(self._calls.announced.keys() & each.texts)
            > max(len(self._calls.announced), 6)
        }
        routes = {each.route.channel: each.route for each in self._calls.requests}
        return [
            Mishap(at_s, replica, key.decode(), "missed", routes[channel])
            for key, at_s in self._last_changes()
            if (channel := self._calls.announced[key][0].route.channel) in routes
            for replica in self._calls.listeners[channel]
            if told_s.get((replica, key), 0.0) < at_s < heard_s.get(replica, 0.0) - PROMPT_S
            if listed_s.get(replica, 0.0) < at_s
        ]

    def _last_changes(self) -> Iterator[tuple[bytes, float]]:
        """Yields when each key's last change was announced, and when it was next written, if so."""
        for key, calls in self._calls.announced.items():
            yield key, changes_in(calls)[-1][0].at_s
        unheard = {
            written: each.at_s
            for each in reversed(self._calls.writes)
            if (written := self._calls.key_of(each))
            and self._calls.announced[written][-1].at_s < each.at_s
        }
        # A write whose condition fails is never announced either, so all listeners must have been
        # away. They then subscribe on new connections.
        calls = (
            self._calls.messages
            if self._calls.has_answers_behind_announcements
            else self._calls.announcements
        )
        openings = {each.route.connection: each for each in reversed(calls)}.values()
        for key, at_s in unheard.items():
            back = {
                it.replica for it in openings if at_s < it.at_s < at_s + self._calls.grace_s / 2
            }
            if back >= self._calls.listeners[self._calls.announced[key][0].route.channel]:
                yield key, at_s

    def _doubled(self) -> list[Mishap]:
        """A write may make a new name each time, which is then no key, but a text of its own."""
        counts = Counter(text for each in self._calls.writes for text in each.texts)
        alike: dict[tuple[bytes, int], dict[_WriteForm, list[StoreMessage]]] = defaultdict(dict)
        for each in self._calls.writes:
            if key := self._calls.key_of(each) or min(
                each.texts, key=counts.__getitem__, default=None
            ):
                # Nothing tells of changes to what is no key, but for its writer's other writes.
                name = key if key in self._calls.announced else stem_of(key).encode()
                form, earlier = (key, each.kind, wording_of(each.data)), alike[name, each.replica]
                if key not in self._calls.announced and form not in earlier:
                    earlier.clear()
                earlier.setdefault(form, []).append(each)
        return [
            Mishap(writes[-1].at_s, writes[-1].replica, key.decode(), "doubled", writes[-1].route)
            for forms in alike.values()
            for (key, *_), writes in forms.items()
            # What is still being repeated as the run ends is a heartbeat, or an effect of the harm.
            if len(writes) > 1 and writes[-1].at_s < self._calls.end_s - self._calls.grace_s / 3
            if self._still_stands_twice(key, [each.at_s for each in writes])
        ]

    def _left(self) -> Iterator[Mishap]:
        """Yields the names with an id that the store still lists, though their makers have made
        new ones in their place. Either the deletion of such a name was lost, or it had a twin,
        which was deleted in its stead.
        """
        latest: dict[tuple[int, str], bytes] = {}
        twins = {it for _, ids in self._listings for it, count in ids.items() if count > 1}
        for each in self._calls.writes:
            for text in filter(id_in, each.texts):
                last = latest.get((each.replica, stem_of(text)), text)
                if id_in(last) != id_in(text) and id_in(last) in self._listed_ids:
                    sort: Sort = "doubled" if id_in(last) in twins else "left"
                    yield Mishap(each.at_s, each.replica, last.decode(), sort, each.route)
                latest[each.replica, stem_of(text)] = text

    @cached_property
    def _listings(self) -> list[tuple[str, Counter[str]]]:
        """The store's answers that have several ids of one stem, or another replica's. Each is
        given as that stem, and how many of its names have each id.
        """
        calls, listings = self._calls, []
        made = {
            id_in(it): (stem_of(it), each.replica) for each in calls.writes for it in each.texts
        }
        for each in calls.messages:
            if each.route.is_reply and each.kind != calls.announcing.get(each.route.channel):
                ids = Counter(it for text in set(each.texts) for it in ids_in(text) if it in made)
                stems = {
                    made[it][0] for it in ids if ids.total() > 1 or made[it][1] != each.replica
                }
                listings += [(stem, ids) for stem in stems]
        return listings

    @cached_property
    def _listed_ids(self) -> set[str]:
        """The ids in the last listing of each stem."""
        return {each for ids in dict(self._listings).values() for each in ids}

    def _still_stands_twice(self, key: bytes, written_s: list[float]) -> bool:
        """Whether the key has had no other change between two writes, as when its lease ends, nor
        since. The announcements of copies that were held up together may all come late.
        """
        if key not in self._calls.announced and id_in(key) and self._listed_ids:
            return id_in(key) in self._listed_ids
        *_, first_s, second_s = written_s

        def changes_until(until_s: float) -> int:
            calls = (it for it in self._calls.announced.get(key, ()) if first_s < it.at_s < until_s)
            return max(Counter(each.replica for each in calls).values(), default=0)

        copies = max(2, sum(at_s > second_s - self._calls.grace_s for at_s in written_s))
        return changes_until(second_s) < 2 and changes_until(math.inf) <= copies
