"""Joins the routers: in each one's outside, Winnow listens on the declared ports of its neighbours.

A call from router 1 to 100.64.1.3:179 is taken in the outside of router 1, and put through from
the outside of router 3, where Winnow has router 1's address. A router's processes share a network,
so a call is taken to be from the process that has the same port itself.
"""

from collections.abc import Collection, Iterator
from functools import partial
from socket import socket

from winnow.testbed.channels.datagrams import Datagrams, PathToPort
from winnow.testbed.channels.doors import AcceptedCall, Bell, Door
from winnow.testbed.routers.kernel import RouterKernel
from winnow.testbed.routers.plan import LinkEnd
from winnow.testbed.routers.uncarried import UncarriedWatch
from winnow.testbed.system.addresses import Addresses, Endpoint, ProcessId
from winnow.testbed.system.dialing import Dial
from winnow.testbed.system.namespaces import Entrance
from winnow.testbed.system.netlink import Address
from winnow.testbed.system.ports import LOOPBACK
from winnow.testbed.wire.exchange import Exchange
from winnow.testbed.wire.wiring import Incoming, ProcessWiring


class RouterWiring(ProcessWiring):
    is_private = True

    def __init__(
        self,
        addresses: Addresses,
        exchange: Exchange,
        kernels: dict[int, RouterKernel],
        hosts: Collection[str],
        *,
        judges_routes: bool,
    ) -> None:
        super().__init__(addresses, exchange)
        self._kernels, self._hosts = kernels, hosts
        self._judges_routes = judges_routes
        self._datagrams = Datagrams(
            partial(next, self.numbers), self.note_use, addresses.layout.channels
        )
        self._doors: dict[Address, Door] = {}
        self._bells: list[Bell] = []
        self._watches: list[UncarriedWatch] = []
        self._uncarried = ""
        self._alive: set[ProcessId] = set()
        self.uncalled_links: set[frozenset[str]] = set()  # each by its two addresses

    def connect_all(self) -> None:
        for switch, kernel in self._kernels.items():
            self._bells.append(bell := Bell(kernel.outside))
            self.poller.watch(bell.fileno(), partial(self._answer, bell))
            watch = UncarriedWatch(kernel.outside, self.addresses.layout.fixed_ports)
            self._watches.append(watch)
            self.poller.watch(watch.socket.fileno(), partial(self._note_uncarried, switch, watch))
        for endpoint in self.addresses.endpoints:
            for link in self._kernels[endpoint.owner.machine].plan.links:
                self._listen_for(endpoint, link)

    def _listen_for(self, endpoint: Endpoint, link: LinkEnd) -> None:
        owner, port = endpoint.owner, endpoint.real_port
        caller = owner._replace(machine=link.neighbour)
        near, far = (self._kernels[each.machine].outside for each in (caller, owner))
        door = Door(endpoint, caller, near, link.address, far, self.poller, self._take_call)
        self._doors[link.address, port] = door
        door.set_state("guarded")
        self.uncalled_links.add(frozenset((link.address, link.neighbour_address)))
        way = PathToPort(caller, near, owner, far, port, link.address)
        self._datagrams.open(way, link.address, endpoint.channel, self.exchange)

    def _answer(self, bell: Bell) -> None:
        for ring in bell.rings():
            if door := self._doors.get(ring.called):
                is_open = self._listens(door.endpoint.owner, ring.called)
                (bell.repeat if is_open else bell.refuse)(ring)

    def _listens(self, process: ProcessId, address: Address) -> bool:
        inside = self._kernels[process.machine].inside
        return process in self._alive and inside.has_listener(address)

    def _take_call(self, door: Door, call: AcceptedCall) -> None:
        assert door.caller
        self.uncalled_links = {each for each in self.uncalled_links if door.host not in each}
        dial = Dial(door.far_stack, [door.host], door.endpoint.real_port, call.source)
        self.on_call(Incoming(call, door.caller, door.endpoint, dial, may_wait=False))

    def _note_uncarried(self, switch: int, watch: UncarriedWatch) -> None:
        self.poller.forget(watch.socket.fileno())
        self._uncarried = self._uncarried or (
            f"router {switch} sent {watch.describe_next()}, which Winnow does not carry (only "
            "plain TCP and UDP pass, between a link's IPv4 addresses, to a port under `ports`)"
        )

    def why_unfaithful(self) -> str:
        """The main table may then show a black hole that is none, or hide one."""
        for switch, kernel in self._kernels.items() if self._judges_routes else ():
            if what := kernel.unmodelled_forwarding(self._hosts):
                return (
                    f"router {switch} has {what}, which Winnow cannot judge (it follows only the "
                    "main IPv4 table, from port to port)"
                )
        return ""

    def missed_calls(self) -> list[str]:
        return [self._uncarried] if self._uncarried else []

    def entrance(self, process: ProcessId) -> Entrance:
        return self._kernels[process.machine].entrance

    def dial(self, process: ProcessId, port: int) -> Dial:
        return Dial(self._kernels[process.machine].inside, [LOOPBACK], port)

    def set_alive(self, process: ProcessId, is_alive: bool) -> None:
        (self._alive.add if is_alive else self._alive.discard)(process)

    def is_closed(self, endpoint: Endpoint) -> bool:
        return not self._listens(endpoint.owner, (LOOPBACK, endpoint.real_port))

    def tend(self) -> None:
        """Nothing is polled."""

    def unrecorded_pairs(self) -> Iterator[tuple[ProcessId, ProcessId]]:
        return iter(())

    def close(self) -> None:
        while self._doors:
            self._doors.popitem()[1].close()
        self._datagrams.close()
        watched: list[Bell | socket] = [*self._bells, *(it.socket for it in self._watches)]
        for each in watched:
            self.poller.forget(each.fileno())
            each.close()
