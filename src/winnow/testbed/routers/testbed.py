"""The testbed of a target whose processes run once for each switch.

Inputs change the emulated network as they always do, and the routers' kernels and processes are
then made to agree with it. Routers need no majority. Instead, the invariants are judged only while
every daemon of every live switch runs, and no partition or slow channel is in force: a router whose
daemon is out passes no routes on, and no correct fabric could make up for that.
"""

from collections.abc import Callable
from functools import partial
from pathlib import Path

from winnow.fabric.routing import RoutedNetwork
from winnow.testbed.routers.kernel import RouterKernel
from winnow.testbed.routers.plan import fill_in_files, plan_routers
from winnow.testbed.routers.wiring import RouterWiring
from winnow.testbed.system.addresses import Addresses
from winnow.testbed.system.namespaces import HOW_TO_ALLOW, testbed_failure, why_denied
from winnow.testbed.system.ports import Ports
from winnow.testbed.system.stacks import why_no_stacks
from winnow.testbed.testbed import Testbed
from winnow.testbed.wire.relay import Relay
from winnow.trace.errors import BadInputError
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.routers import suits_routers
from winnow.trace.targets.target import AT_ONCE, Target


class RouterTestbed(Testbed):
    network: RoutedNetwork

    def __post_init__(self) -> None:
        self._plans = plan_routers(self.topology)
        self._kernels: dict[int, RouterKernel] = {}
        self._rewirings = -1  # the network's count, when the kernels were last made to agree
        self._powered = set(self._plans)
        self._severed: dict[str, list[Relay]] = {}  # by each address on a link that is down
        super().__post_init__()
        self.write_templates(self.target, Path)
        self._follow_the_network()

    def write_templates(self, build: Target, place_of: Callable[[str], Path]) -> None:
        plans, templates = list(self._plans.values()), build.routers.files if build.routers else {}
        for plan, files in zip(plans, fill_in_files(templates, plans), strict=True):
            folder = place_of(self.machines[plan.switch].main.placeholders["state_dir"])
            for name, text in files.items():
                (folder / name).write_text(text, encoding="utf-8")

    def _make_network(self) -> RoutedNetwork:
        return RoutedNetwork(self.topology, lambda switch: self._kernels[switch].routes())

    def _make_wiring(self) -> RouterWiring:
        namespaces, resources = self.namespaces, self.resources
        why = why_no_stacks(namespaces) if namespaces else f"{why_denied()}. {HOW_TO_ALLOW}"
        if why or not namespaces:
            raise BadInputError(f"routers need networks of their own, and {why}")
        assert self.target.routers
        for index, folder in enumerate(self.target.routers.scratch):
            try:
                namespaces.cover(Path(folder), self.workspace.folder / f"scratch-{index}")
            except OSError as error:
                what = f"the run cannot have its own {folder}: {error.strerror}"
                raise BadInputError(f"{what} (make it, or take it out of `scratch`)") from error
        ports = resources.enter_context(Ports(self.layout.fixed_ports))
        addresses = Addresses(self.layout, ports, has_fronts=False)
        judges_routes = bool({*self.target.check.invariants} - {*AT_ONCE})
        hosts = [each.ip for each in self.topology.hosts]
        wiring = RouterWiring(
            addresses, self.exchange, self._kernels, hosts, judges_routes=judges_routes
        )
        try:
            for switch, plan in self._plans.items():
                kernel = self._kernels[switch] = RouterKernel(plan, namespaces, resources)
                self.poller.watch(kernel.news.fileno(), partial(self._note_routes, switch))
                resources.callback(self._forget_news, switch)
            resources.callback(wiring.close)
            wiring.connect_all()
        except OSError as error:
            raise testbed_failure(f"the routers' networks cannot be made: {error}") from error
        return wiring

    def _note_routes(self, switch: int) -> None:
        self._kernels[switch].discard_news()
        self._kernels[switch].stand_in_for_arp()
        self.network.note_routes(switch)
        self.network.note_shut_ports(switch, self._kernels[switch].shut_ports())

    def tend(self, *, flushes: bool = True) -> bool:
        if self._rewirings != self.network.rewirings:
            self._follow_the_network()
        return super().tend(flushes=flushes)

    def _follow_the_network(self) -> None:
        network, wiring = self.network, self.network.wiring
        self._rewirings = network.rewirings
        self.poller.flush()  # what has been delivered must not be caught by a failing link
        carriers = {
            switch: {it: wiring.is_up(switch) and network.has_carrier(switch, it) for it in ports}
            for switch, ports in wiring.far_ends.items()
        }
        links = ((switch, link) for switch, plan in self._plans.items() for link in plan.links)
        dark = {link.address for switch, link in links if not carriers[switch][link.port]}
        for address in sorted(dark - self._severed.keys()):
            self._severed[address] = self.proxy.sever(address)
        for switch in sorted(self._powered & wiring.down_switches):
            self._power_off(switch)
        try:
            for switch, kernel in self._kernels.items():
                kernel.set_carriers(carriers[switch])
                hosts = (wiring.host_at.get((switch, end.port)) for end in kernel.plan.edge_ports)
                ends = zip(kernel.plan.edge_ports, hosts, strict=True)
                kernel.set_hosts({end.port: host.ip for end, host in ends if host})
        except OSError as error:
            raise testbed_failure(f"a router's interface cannot be changed: {error}") from error
        for address in sorted(self._severed.keys() - dark):
            for relay in self._severed.pop(address):
                relay.reset_the_severed()
        for switch in sorted(self._plans.keys() - self._powered - wiring.down_switches):
            self._powered.add(switch)
            self.supervisor.start(switch)

    def _power_off(self, switch: int) -> None:
        self._powered.remove(switch)
        self.supervisor.crash(switch)
        for member in self.machines[switch].members.values():
            member.await_end()
        self._forget_news(switch)
        try:
            (kernel := self._kernels[switch]).reboot()
        except OSError as error:
            raise testbed_failure(f"a router's network cannot be made anew: {error}") from error
        self.poller.watch(kernel.news.fileno(), partial(self._note_routes, switch))
        self._note_routes(switch)

    def _forget_news(self, switch: int) -> None:
        self.poller.forget(self._kernels[switch].news.fileno())

    def stop(self) -> None:
        super().stop()
        while self._severed:
            for relay in self._severed.popitem()[1]:
                relay.reset_the_severed()

    def can_have(self, line: Line) -> bool:
        return suits_routers(line) and (
            line.replica is None
            or line.replica in self._powered
            or line.do in ("heal", "channel-restore")
        )

    def is_reachable(self, number: int) -> bool:
        return number in self._powered and super().is_reachable(number)

    def is_healthy(self, number: int) -> bool:
        return self.is_in_service(number)

    @property
    def are_all_in_service(self) -> bool:
        return all(map(self.is_in_service, self._powered))

    def is_majority(self, counts: Callable[[int], bool]) -> bool:
        return not self.exchange.conditions.is_any_cut and all(map(counts, self._powered))
