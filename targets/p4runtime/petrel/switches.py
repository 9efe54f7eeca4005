"""Keeps one switch's tables as the leader wants them, through finsy."""

import asyncio
import logging
from contextlib import suppress
from functools import partial
from pathlib import Path

import finsy
from finsy.gnmiclient import GNMIClientError

from petrel.bugs import has_bug
from petrel.cluster import Cluster
from petrel.routes import Action, Entries, Fabric, Key

_REDIAL_S, _HANDSHAKE_S = 0.2, 10.0
_BATCH_S = 0.02  # the reports of one failure come from several switches
# A switch that has lost power does not say so. The next request finds that out.
_POLL_S, _MOST_POLLS_A_SECOND = 1.0, 40
_ARP = 0x0806


class SwitchKeeper:
    def __init__(
        self, number: int, address: str, p4info: Path, fabric: Fabric, cluster: Cluster
    ) -> None:
        self._number, self._address, self._fabric, self._cluster = number, address, fabric, cluster
        self._term = cluster.term
        options = finsy.SwitchOptions(
            p4info=p4info, p4blob=b"", device_id=number, initial_election_id=self._term
        )
        self._switch = finsy.Switch(f"s{number}", address, options)
        self._wakeup = fabric.wakeups[number]
        self._installed: Entries = {}
        # finsy 0.30 emits no event for a port unless its listener is told of the switch.
        self._switch.ports.listen = partial(self._switch.ports.listen, self._switch)
        for event in (finsy.SwitchEvent.PORT_UP, finsy.SwitchEvent.PORT_DOWN):
            self._switch.ee.add_listener(event, self._note_ports)
        self._switch.ee.add_listener(finsy.SwitchEvent.CHANNEL_UP, self._learn_hosts)
        self._switch.ee.add_listener(finsy.SwitchEvent.CHANNEL_DOWN, lambda _: self._wakeup.set())

    async def run(self) -> None:
        while True:
            # finsy cancels the task that is in a call when the connection ends.
            (error,) = await asyncio.gather(self._serve(), return_exceptions=True)
            if isinstance(error, finsy.P4ClientError | GNMIClientError):
                is_denied = error.code == finsy.GRPCStatusCode.PERMISSION_DENIED
                if is_denied and has_bug("deposed-write"):
                    raise RuntimeError("the leader must be allowed to write") from None
            elif isinstance(error, Exception):
                logging.info("switch %d is lost: %s", self._number, error)
            await asyncio.sleep(_REDIAL_S)

    async def _serve(self) -> None:
        # finsy would wait for ever if the switch lost power in the middle of the handshake.
        async with asyncio.timeout(_HANDSHAKE_S) as handshake, self._switch as switch:
            handshake.reschedule(None)
            if self._is_deposed():
                return
            logging.info("primary of switch %d", self._number)
            self._note_ports()
            found = dict([_decoded(each) async for each in switch.read(finsy.P4TableEntry())])
            if not (has_bug("hopeful-cache") and self._installed and found):
                self._installed = found
            self._wakeup.set()
            while switch.is_up and not self._is_deposed():
                await (self._write() if self._wakeup.is_set() else self._poll())
                poll_s = max(_POLL_S, len(self._fabric.wakeups) / _MOST_POLLS_A_SECOND)
                with suppress(TimeoutError):
                    async with asyncio.timeout(poll_s):
                        await self._wakeup.wait()

    def _is_deposed(self) -> bool:
        """finsy claims a vacant switch with its last primary's id, which may be a later term."""
        self._cluster.note_term(self._switch.primary_id)
        return not (self._switch.is_primary and self._switch.election_id == self._term)

    async def _write(self) -> None:
        await asyncio.sleep(_BATCH_S)
        self._wakeup.clear()
        old, new = self._installed, self._fabric.entries_for(self._number)
        updates = [+_encoded(key, new[key]) for key in new if key not in old]
        updates += [~_encoded(key, new[key]) for key in old if new.get(key, old[key]) != old[key]]
        updates += [-_encoded(key, old[key]) for key in old if key not in new]
        self._installed = new  # if the write fails, the next connection reads the truth
        if updates:
            await self._switch.write(updates)
        if has_bug("lost-wakeup"):
            self._wakeup.clear()

    async def _poll(self) -> None:
        async for _ in self._switch.read(finsy.P4TableEntry("l2", is_default_action=True)):
            pass

    def _note_ports(self, *_: object) -> None:
        self._fabric.note_ports(self._number, {port.id: port.up for port in self._switch.ports})

    async def _learn_hosts(self, switch: finsy.Switch) -> None:
        async for packet in switch.read_packets(queue_size=10_000, eth_types=[_ARP]):
            mac, port = packet.payload[6:12].hex(":"), packet["ingress_port"]
            if mac in self._fabric.hosts and self._fabric.is_edge(self._number, port):
                logging.info("host %s is at %d:%d", mac, self._number, port)
                self._cluster.note_host(mac, self._number, port)


def _encoded(key: Key, action: Action) -> finsy.P4TableEntry:
    return finsy.P4TableEntry(
        key.table,
        priority=key.priority,
        match=finsy.P4TableMatch(key.match),
        action=finsy.P4TableAction(action.name, **dict(action.arguments)),
    )


def _decoded(entry: finsy.P4TableEntry) -> tuple[Key, Action]:
    # A ternary field is a value and a mask, and all of Petrel's masks are full.
    fields = (entry.match or {}).items()
    match = ((name, it[0] if isinstance(it, tuple) else it) for name, it in fields)
    action = Action(entry.action.name, tuple(entry.action.args.items()))
    return Key(entry.table_id, entry.priority, tuple(sorted(match))), action
