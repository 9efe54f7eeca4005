"""Turns what ports say into the state of links, and damps a link that flaps."""

import time
from collections.abc import Callable
from functools import partial

from kestrel.bugs import Bug, Bugs
from kestrel.inventory import Link
from kestrel.reactor import Action, Reactor
from kestrel.store import Changes, Store, link_key, switch_key
from kestrel.switches import Switches

_FLAP_MEMORY_S = 3.0  # a link that comes back twice within this time is damped
_DAMPING_S = (0.9, 1.1)


class Links:
    def __init__(
        self,
        reactor: Reactor,
        switches: Switches,
        on_news: Action,
        suspect: Callable[[Bug, Link], None],
        bugs: Bugs,
    ) -> None:
        self._reactor = reactor
        self._switches = switches
        self._on_news = on_news
        self._suspect = suspect
        self._bugs = bugs
        self._dirty: set[Link] = set()
        self._in_flight: set[Link] = set()
        self._came_back_s: dict[Link, float] = {}
        self._damped: set[Link] = set()
        self._reinstated: set[Link] = set()

    def touch(self, links: list[Link]) -> None:
        self._dirty.update(links)
        self._on_news()

    def take_changes(self, store: Store) -> Changes:
        conditions: dict[Link, str | None] = dict.fromkeys(self._reinstated)
        conditions |= {link: self._judge(link, store) for link in self._dirty - self._damped}
        self._dirty, self._reinstated = set(), set()
        self._in_flight = {
            link
            for link, condition in conditions.items()
            if condition != store.values.get(link_key(link))
        }
        return {link_key(link): conditions[link] for link in self._in_flight}

    def committed(self, store: Store) -> None:
        if Bug.LOST_UPDATE in self._bugs:
            for link in self._dirty & self._in_flight:
                if link_key(link) not in store.values and not self._switches.is_link_up(link):
                    self._suspect(Bug.LOST_UPDATE, link)
            self._dirty -= self._in_flight
        self._in_flight = set()

    def is_pending(self, link: Link) -> bool:
        return link in self._dirty or link in self._in_flight

    def _judge(self, link: Link, store: Store) -> str | None:
        if not self._switches.is_link_up(link):
            return "down"
        condition: str | None = store.values.get(link_key(link))
        if any(end not in self._switches.ready for end in link):
            return condition  # one end's word is not enough; it is judged when the other joins
        is_reboot = any(switch_key(end) in store.values for end in link)
        if condition != "down" or is_reboot:
            return None
        now_s = time.monotonic()
        last_time_s = self._came_back_s.get(link)
        self._came_back_s[link] = now_s
        if last_time_s is None or now_s - last_time_s > _FLAP_MEMORY_S:
            return None
        self._damped.add(link)
        self._reactor.later(_DAMPING_S, partial(self._end_damping, link))
        return "damped"

    def _end_damping(self, link: Link) -> None:
        self._damped.discard(link)
        if Bug.DAMPING_EXPIRY in self._bugs:
            self._reinstated.add(link)
            if not self._switches.is_link_up(link):
                self._suspect(Bug.DAMPING_EXPIRY, link)
        else:
            self._dirty.add(link)
        self._on_news()
