"""One term of leadership.

News is gathered for a few milliseconds and then handled in a round: the changes are collected,
the planner's thread finds routes for them, the update is replicated, and only once it is
committed are the switches told. One round runs at a time.
"""

import random
from functools import partial
from typing import NamedTuple

from kestrel.bugs import Bug, Bugs
from kestrel.handovers import Handover, Handovers
from kestrel.hosts import Hosts
from kestrel.installer import Installer
from kestrel.inventory import Inventory, Link, Place, link_name
from kestrel.links import Links
from kestrel.log import log
from kestrel.reactor import Reactor, Worker
from kestrel.replication import Replication
from kestrel.routing import Router
from kestrel.session import Session, Topic
from kestrel.store import Changes, Location, Store, link_key, switch_key
from kestrel.switches import Switches
from kestrel.tables import Tables

_BATCH_S = (0.004, 0.015)
_TICK_S = (0.09, 0.11)
_TICKS_A_PORT_POLL = 9
_TICKS_A_TABLE_POLL = 100


class Services(NamedTuple):
    """What outlives a term."""

    reactor: Reactor
    inventory: Inventory
    switches: Switches
    replication: Replication
    planner: Worker
    bugs: Bugs


class _Plan(NamedTuple):
    changes: Changes
    handovers: dict[str, Handover]


class Leader:
    def __init__(self, services: Services) -> None:
        self._reactor = services.reactor
        self._inventory = services.inventory
        self._switches = services.switches
        self._replication = services.replication
        self._planner = services.planner
        self._bugs = services.bugs.until(lambda: self._is_deposed)
        self._store = self._replication.store
        self._router = Router(self._inventory)
        self._links = Links(
            self._reactor, self._switches, self._on_news, self._suspect_link, self._bugs
        )
        self._hosts = Hosts(
            self._reactor, self._inventory, self._replication, self._on_news, self._bugs
        )
        self._handovers = Handovers(self._bugs)
        self._installer: Installer | None = None  # from the term's first commit
        self._poll_order = random.sample(self._inventory.switches, len(self._inventory.switches))
        self._is_deposed = False
        self._is_busy = True
        self._has_news = False

        # Whatever happened while there was no leader is found by looking at everything once.
        self._links.touch(self._inventory.links)
        for switch in set(self._inventory.switches) - self._switches.ready.keys():
            self._hosts.switch_left(switch)
        self._begin_round()

    def resign(self) -> None:
        self._is_deposed = True
        for session in self._switches.ready.values():
            session.abandon(Topic.ROLE)
            session.abandon(Topic.TABLES)

    def switch_joined(self, session: Session) -> None:
        self._hosts.switch_joined(session.switch)
        self._links.touch(self._inventory.links_of(session.switch))
        if self._installer:
            self._installer.claim(session)

    def switch_left(self, switch: int) -> None:
        self._hosts.switch_left(switch)
        self._on_news()
        if self._installer:
            self._installer.forget(switch)

    def port_changed(self, link: Link, is_up: bool) -> None:
        if not is_up:
            self._switches.announce_failure(link)
        if Bug.TAKEOVER_GAP in self._bugs and not self._installer:
            if not is_up:
                self._suspect_link(Bug.TAKEOVER_GAP, link)
            return
        self._links.touch([link])

    def frame_received(self, place: Place, frame: bytes) -> None:
        self._hosts.tracker.heard(place, frame)

    def _on_news(self) -> None:
        self._has_news = True
        if not self._is_busy:
            self._is_busy = True
            self._reactor.later(_BATCH_S, self._begin_round)

    def _begin_round(self) -> None:
        if self._is_deposed:
            return
        self._has_news = False
        changes = self._links.take_changes(self._store) | self._hosts.take_changes()
        offline = set(self._inventory.switches) - self._switches.ready.keys()
        for switch in offline ^ self._store.offline_switches():
            changes[switch_key(switch)] = "offline" if switch in offline else None
        if changes or not self._installer:
            before = self._store.with_changes({})
            self._planner.submit(partial(self._plan, before, changes), self._propose)
        else:
            self._end_round(_Plan({}, {}))

    def _plan(self, before: Store, changes: Changes) -> _Plan:
        """Runs on the planner's thread, on a copy of the store."""
        after = before.with_changes(changes)
        routes = self._router.plan(after)
        handovers = {}
        for name in self._inventory.hosts:
            old, new = before.location(name), after.location(name)
            has_moved = old.is_present and new.is_present and old.switch != new.switch
            if has_moved and (path := self._router.path(old.switch, new.switch)):
                handovers[name] = Handover(old.switch, path)
        return _Plan(changes | routes, handovers)

    def _propose(self, plan: _Plan) -> None:
        if not self._is_deposed:
            self._replication.propose(plan.changes, partial(self._end_round, plan))

    def _end_round(self, plan: _Plan) -> None:
        _log_changes(plan.changes)
        self._links.committed(self._store)
        self._handovers.advance(self._store, plan.handovers)
        tables = Tables(self._inventory, self._store, self._handovers.paths())
        if self._installer:
            self._installer.install(tables)
        installer = self._installer or self._start_serving(tables)
        self._is_busy = False
        if plan.handovers:
            installer.when_confirmed(self._on_news)  # the next round ends them
        if self._has_news:
            self._on_news()

    def _start_serving(self, tables: Tables) -> Installer:
        election = self._replication.election
        log(f"replica {election.leader} is serving")
        self._installer = Installer(self._switches, election.term, tables, self._bugs)
        for session in self._switches.ready.values():
            self._installer.claim(session)
        self._reactor.later(_TICK_S, partial(self._tick, self._installer, 0))
        return self._installer

    def _tick(self, installer: Installer, count: int) -> None:
        if self._is_deposed:
            return
        for switch in self._poll_order[count % _TICKS_A_PORT_POLL :: _TICKS_A_PORT_POLL]:
            if session := self._switches.ready.get(switch):
                self._switches.poll_ports(session)
        installer.reconcile(self._poll_order[count % _TICKS_A_TABLE_POLL :: _TICKS_A_TABLE_POLL])
        self._hosts.tracker.probe(installer)
        self._reactor.later(_TICK_S, partial(self._tick, installer, count + 1))

    def _suspect_link(self, bug: Bug, link: Link) -> None:
        self._bugs.suspect(bug, link_name(link), partial(self._routes_over_dead_link, link))

    def _routes_over_dead_link(self, link: Link) -> bool:
        is_known = link_key(link) in self._store.values or self._links.is_pending(link)
        if is_known or not self._installer:
            return False
        return not self._switches.is_link_up(link) and any(
            self._installer.tables.sends_by(near, self._inventory.port_towards[near][far])
            for near, far in (link, link[::-1])
        )


def _log_changes(changes: Changes) -> None:
    for key, value in changes.items():
        kind, _, name = key.partition("/")
        if kind == "link":
            log(f"link {name} is now {value or 'up'}")
        elif kind == "switch":
            log(f"switch {name} is now {value or 'online'}")
        elif kind == "host":
            location = Location(*value)
            log(f"host {name} is now {location.presence} at {location.place}")
