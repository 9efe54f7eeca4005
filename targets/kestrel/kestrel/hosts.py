"""Turns sightings of hosts into their records in the store, and the grants of their ports."""

from functools import partial

from kestrel.bugs import Bug, Bugs
from kestrel.inventory import Inventory, Place
from kestrel.reactor import Action, Reactor, Timer
from kestrel.replication import Replication
from kestrel.store import Changes, Location, Presence, grant_key, host_key
from kestrel.tracker import Tracker

_RETIRE_AFTER_S = (1.9, 2.1)


class Hosts:
    def __init__(
        self,
        reactor: Reactor,
        inventory: Inventory,
        replication: Replication,
        on_news: Action,
        bugs: Bugs,
    ) -> None:
        self.tracker = Tracker(inventory, replication.store, self._touch)
        self._reactor = reactor
        self._inventory = inventory
        self._replication = replication
        self._store = replication.store
        self._on_news = on_news
        self._bugs = bugs
        self._dirty: dict[str, Location] = {}  # with where each was, as far as the switches know
        self._struck_off: set[str] = set()
        self._retirements: dict[int, Timer] = {}

    def switch_left(self, switch: int) -> None:
        retire = partial(self._retire, switch, self.tracker.hosts_on(switch))
        self._retirements[switch] = self._reactor.later(_RETIRE_AFTER_S, retire)

    def switch_joined(self, switch: int) -> None:
        if retirement := self._retirements.pop(switch, None):
            retirement.cancel()

    def take_changes(self) -> Changes:
        dirty, self._dirty = self._dirty, {}
        records = {
            name: self._store.location(name)._replace(presence=Presence.RETIRED)
            for name in self._struck_off
        }
        self._struck_off = set()
        for name in dirty:
            if self._is_newer(name, self.tracker.locations[name]):
                records[name] = self.tracker.locations[name]
        origins = {name: self._store.location(name) for name in records}
        if Bug.LEAKED_GRANT in self._bugs:
            origins |= {name: dirty[name] for name in records.keys() & dirty.keys()}
        changes: Changes = {host_key(name): record for name, record in records.items()}
        changes |= self._regrant(records, [origin.place for origin in origins.values()])
        return {key: new for key, new in changes.items() if new != self._store.values.get(key)}

    def _touch(self, name: str) -> None:
        self._dirty.setdefault(name, Location(*self._replication.committed_value(host_key(name))))
        self._on_news()

    def _is_newer(self, name: str, sighting: Location) -> bool:
        """Old news of a host must not replace what the store has."""
        stored = self._store.location(name)
        if Bug.TENTH_MOVE in self._bugs and str(sighting.moves) < str(stored.moves):
            self._bugs.suspect(Bug.TENTH_MOVE, name, partial(self._is_misplaced, name))
            return False
        return sighting.moves >= stored.moves

    def _regrant(self, records: dict[str, Location], vacated: list[Place]) -> Changes:
        untouched = (self._store.location(name) for name in self._inventory.hosts.keys() - records)
        kept = {location.place for location in untouched if location.is_present}
        grants: Changes = {grant_key(place): None for place in vacated if place not in kept}
        for name, record in records.items():
            if not record.is_present:
                continue
            key, tenant = grant_key(record.place), self._inventory.hosts[name].tenant
            standing = grants.get(key, self._store.values.get(key))
            if standing is None:
                grants[key] = tenant
            elif standing != tenant and record.place not in kept:
                self._bugs.suspect(Bug.LEAKED_GRANT, name, partial(self._is_trespassing, name))
        return grants

    def _retire(self, switch: int, residents: list[str]) -> None:
        """Stops taking in frames for the hosts of a switch that seems to be gone for good."""
        remaining = self.tracker.hosts_on(switch)
        for name in remaining:
            self.tracker.mark(name, Presence.RETIRED)
        if Bug.STALE_RETIREMENT in self._bugs:
            for name in set(residents) - set(remaining):
                self._struck_off.add(name)
                self._bugs.suspect(Bug.STALE_RETIREMENT, name, partial(self._is_misplaced, name))
                self._on_news()

    def _is_misplaced(self, name: str) -> bool:
        seen, stored = self.tracker.locations[name], self._store.location(name)
        differs = (seen.place, seen.presence) != (stored.place, stored.presence)
        return seen.is_present and differs and stored.presence != Presence.SILENT

    def _is_trespassing(self, name: str) -> bool:
        tenant = self._store.values.get(grant_key(self._store.location(name).place))
        return tenant not in (None, self._inventory.hosts[name].tenant)
