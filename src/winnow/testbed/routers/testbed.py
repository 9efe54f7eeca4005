"""The testbed of a target whose processes run once for each switch.

Inputs change the emulated network as they always do, and the routers' kernels and processes are
then made to agree with it. Routers need no majority. Instead, the invariants are judged only while
every daemon of every live switch runs, and no partition or slow channel is in force: a router whose
daemon is out passes no routes on, and no correct fabric could make up for that.
"""

from collections.abc import Callable
from contextlib import closing, nullcontext
from functools import partial
from pathlib import Path
from socket import AF_NETLINK, NETLINK_ROUTE
from time import monotonic, monotonic_ns, sleep

from winnow.fabric.routing import RoutedNetwork
from winnow.fabric.wiring import Place
from winnow.testbed.errors import ControllerError, StartError
from winnow.testbed.processes.process import Process
from winnow.testbed.routers.cables import Cables
from winnow.testbed.routers.kernel import RouterKernel
from winnow.testbed.routers.kernel_tables import neighbour_overflows
from winnow.testbed.routers.plan import MANAGEMENT, fill_in_files, ipv6_addresses, plan_routers
from winnow.testbed.routers.probes import Probes
from winnow.testbed.routers.route_log import MOST_LOGGED_ROUTERS, RouteLog
from winnow.testbed.routers.streams import Stream
from winnow.testbed.routers.tap import Tap
from winnow.testbed.routers.wiring import RouterWiring
from winnow.testbed.system.addresses import Addresses
from winnow.testbed.system.namespaces import HOW_TO_ALLOW, testbed_failure, why_denied
from winnow.testbed.system.ports import Ports
from winnow.testbed.system.stacks import PrivateStack, why_no_stacks
from winnow.testbed.testbed import Testbed
from winnow.trace.errors import BadInputError
from winnow.trace.outcome import Reason
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.routers import suits_routers
from winnow.trace.targets.target import Target

_PROBINGS_IN_GRACE, _MOST_OF_THE_TIME = 8, 0.1
_LONGEST_WAIT_FOR_A_KERNEL_S = 10.0  # after the last change to one
_LOOKS_APART_S = 0.0001
_LIMITED = (
    "That may be only because router {} limits the rate of packets, and Winnow sends its own at "
    "once (lift that limit, or take that kind of packet out of `traffic`)"
)
_UNREAD_ROUTES = (
    "That may be only because {0.name} has other routes than Winnow has read, from `{0.unread}` "
    "(set them with `ip` or `route` under its `exec`, or give it the label `gateway`)"
)
MPLS_SETTINGS = Path("/proc/sys/net/mpls")
_NO_MPLS = (
    "That may be only because the routers speak LDP, and this machine's kernel cannot switch "
    "labels (run `modprobe -a mpls_router mpls_iptunnel`)"
)
_TIMED = (
    "That may be only because the kernel of router {} runs STP or LACP, whose timers are not "
    "skipped (use --real-time)"
)
_MAY_HIDE_A_LEAK = (
    "router {} may have dropped a forbidden packet only for a rate limit that Winnow cannot wait "
    "out, which would hide a leak (lift that limit, or let it pass a packet a second)"
)
_NO_ROOM_FOR_NEIGHBOURS = (
    "That may be only because the machine has dropped packets for lack of room for neighbours "
    "(raise `sysctl net.ipv4.neigh.default.gc_thresh3`, and the same for ipv6)"
)


class RouterTestbed(Testbed):
    network: RoutedNetwork
    wiring: RouterWiring

    def __post_init__(self) -> None:
        layout = Layout(self.target, self.topology.switches)
        plans, self._ipv6 = (
            plan_routers(self.topology, layout),
            ipv6_addresses(self.topology, layout),
        )
        self._plans = {switch: plans[switch] for switch in self.topology.switches}
        self._beside = {number: it for number, it in plans.items() if number not in self._plans}
        self._kernels: dict[int, RouterKernel] = {}
        self._rewirings = -1  # the network's count, when the kernels were last made to agree
        self._powered = set(plans)
        self._booting: list[int] = []  # that have power, and wait for their `prepare`
        self._severed: dict[Place, list[Stream]] = {}  # by each port of a link that is down
        self._raised: set[Place] = set()  # ports that may have sent ARP before they had a carrier
        self._macs: dict[Place, bytes] = {}
        self._route_log = RouteLog(self.topology, self._ipv6.values())
        self._probed_anew_at_s = 0.0
        self._limited: tuple[int, int | None] = -1, None  # a revision, and the router found then
        self._forwarder = self.target.routers.forwarder if self.target.routers else ""
        self._probed_at_record = 0
        super().__post_init__()
        self.write_templates(self.target, Path)
        self._follow_the_network()

    def write_templates(self, build: Target, place_of: Callable[[str], Path]) -> None:
        plans = [kernel.plan for kernel in self._kernels.values()]
        texts = fill_in_files(
            build.routers.files if build.routers else {}, plans, self.layout, self.topology
        )
        for plan, files in zip(plans, texts, strict=True):
            folder = place_of(self.machines[plan.switch].main.placeholders["state_dir"])
            for name, text in files.items():
                (folder / name).write_text(text, encoding="utf-8")

    def _make_network(self) -> RoutedNetwork:
        return RoutedNetwork(self.topology, self._ipv6)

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
        plans, lab = self._plans | self._beside, self.topology.lab if self.layout.nodes else None
        try:
            outside = resources.enter_context(closing(PrivateStack(namespaces)))
            tap = Tap(outside, sum(len(plan.ends) for plan in self._plans.values()))
            resources.callback(tap.close)
            self._outside = outside.make_special(AF_NETLINK, NETLINK_ROUTE)
            self._overflows = neighbour_overflows(resources.enter_context(self._outside))
            for switch, plan in plans.items():
                kernel = RouterKernel(plan, self.layout, self._ipv6, tap, namespaces, resources)
                self._kernels[switch] = kernel
                self.poller.watch(kernel.news.fileno(), partial(self._read_news, switch))
                resources.callback(self._forget_news, switch)
        except OSError as error:
            raise testbed_failure(f"the routers' networks cannot be made: {error}") from error
        self._cables = Cables(tap, self.network, self.poller, plans.values(), bool(lab))
        self._cables.await_forwarder = self._await_forwarder if self._forwarder else None
        self.network.has_forwarders = bool(self._forwarder)
        self.network.read_routes = lambda switch: self._kernels[switch].routes()
        self._probes = Probes(self._cables, self._kernels, self.network, lab.hosts if lab else ())
        self.network.forward = self._probes.forward
        wiring = RouterWiring(addresses, self.exchange, self._cables, self._kernels)
        return resources.enter_context(closing(wiring))

    def _await_forwarder(self, switch: int) -> bool:
        """A frame wakes its reader at once, so one that sleeps has dealt with all that it got."""
        member = self.machines[switch].members.get(self._forwarder)
        give_up_at_s = monotonic() + min(self.target.check.grace_s, _LONGEST_WAIT_FOR_A_KERNEL_S)
        while member and not member.is_idle(monotonic_ns()):
            if monotonic() > give_up_at_s:
                return False
            sleep(_LOOKS_APART_S)
        return True

    def _read_news(self, switch: int) -> None:
        if self._kernels[switch].read_news():
            self._note_changes(switch)

    def _note_changes(self, switch: int) -> None:
        kernel = self._kernels[switch]
        kernel.forget_tables()
        if switch in self._beside:
            return
        if len(self._plans) <= MOST_LOGGED_ROUTERS:
            for line in self._route_log.changes(kernel.plan, kernel.routes()):
                self.recording.add_output(self.exchange.now_us, switch, line)
            kernel.forget_tables()  # the kernel may not have finished, and a check needs the end
        self.network.note_routes(switch)
        self.network.note_shut_ports(switch, kernel.shut_ports())
        for port, mac in kernel.macs.items():
            far_end = self._cables.far_end((switch, port))
            if self._macs.setdefault((switch, port), mac) != mac and far_end:
                self._macs[switch, port] = mac
                self._kernels[far_end[0]].forget_neighbours(far_end[1])
                self.network.forget_ways([far_end[0]])
        self._cables.ask_again(switch)

    def tend(self, *, flushes: bool = True) -> bool:
        if self._rewirings != self.network.rewirings:
            self._follow_the_network()
        if self.now_s - self._probed_anew_at_s >= self._probings_apart_s:
            self._probe_anew()
        elif self._forwarder and self._probed_at_record != self.recording.next_position:
            self._probe_anew()  # any event may change its tables, of which it gives no news
        self.wiring.tend_streams()
        return super().tend(flushes=flushes)

    def _skip(self, longest_s: float) -> bool:
        """A kernel's timer runs in real time, so none is skipped while one may mend a session."""
        if self.now_s - self.changed_s < _LONGEST_WAIT_FOR_A_KERNEL_S and self.is_still:
            self._raised = {it for it in self._raised if self._kernels[it[0]].is_asking_at(it[1])}
            self.is_still = not (self._raised or self.wiring.awaits_a_kernel())
        self.is_still = self.is_still and not self.wiring.awaits_an_acknowledgement()
        return super()._skip(longest_s)

    @property
    def _probings_apart_s(self) -> float:
        """In a large network, probes would otherwise take all of the time. Skipped time passes
        about ten times as fast.
        """
        soonest_s = self.target.check.grace_s / _PROBINGS_IN_GRACE
        share = _MOST_OF_THE_TIME**2 if self.poller.skipped_s else _MOST_OF_THE_TIME
        return max(soonest_s, self._probes.took_s / share)

    def _probe_anew(self) -> None:
        """A kernel gives no news of its filters, so what probes have shown is soon forgotten."""
        self._probed_anew_at_s, self._probes.took_s = self.now_s, 0.0
        self._probed_at_record = self.recording.next_position
        self.network.forget_ways(list(self._plans))

    def run_command_of(
        self, input_name: str, number: int, command: tuple[str, ...], is_refusable: bool = False
    ) -> Process:
        process = super().run_command_of(input_name, number, command, is_refusable)
        self._probe_anew()
        return process

    def _follow_the_network(self) -> None:
        network, wiring = self.network, self.network.wiring
        self._rewirings = network.rewirings
        self.poller.flush()  # what has been delivered must not be caught by a failing link
        carriers = {
            switch: {it: wiring.is_up(switch) and network.has_carrier(switch, it) for it in ports}
            for switch, ports in wiring.far_ends.items()
        }
        links = ((switch, link.port) for switch, it in self._plans.items() for link in it.links)
        dark = {(switch, port) for switch, port in links if not carriers[switch][port]}
        for place in sorted(dark - self._severed.keys()):
            self._severed[place] = self.wiring.sever(place)
            self._cables.forget_questions(place)
        for switch in sorted(self._powered & wiring.down_switches):
            self._power_off(switch)
        try:
            for switch, kernel in self._kernels.items():
                if kernel.plan.management_address:
                    kernel.set_carriers({MANAGEMENT.port: switch not in wiring.down_switches})
                if switch in self._beside:
                    continue
                hosts = {it.port: wiring.host_at.get((switch, it.port)) for it in kernel.plan.ends}
                changed = kernel.set_carriers(carriers[switch])
                changed += kernel.set_hosts({port: it.ip for port, it in hosts.items() if it})
                for port in changed:
                    self._cables.announce((switch, port))
                if changed:
                    kernel.forget_tables()
                    network.forget_ways([switch])
        except OSError as error:
            raise testbed_failure(f"a router's interface cannot be changed: {error}") from error
        for place in sorted(self._severed.keys() - dark):
            self._raised.add(place)
            for stream in self._severed.pop(place):
                stream.reset()
        for switch in sorted(self._plans.keys() - self._powered - wiring.down_switches):
            self._powered.add(switch)
            if any(it.spec.prepare for it in self.machines[switch].members.values()):
                self._booting.append(switch)
            else:
                self.supervisor.start(switch)

    def finish_booting(self) -> None:
        """A reboot has undone what `prepare` did to the kernel, so that runs again. It may now fail
        over the files that it has made before.
        """
        if self._rewirings != self.network.rewirings and self.target.prepare_commands:
            self._follow_the_network()
        while self._booting:
            switch = self._booting.pop()
            for name in self.machines[switch].members:
                try:
                    self.prepare(self.machines[switch], name)
                except StartError as error:
                    self.recording.warn(f"after a reboot, {error}")
            self._probe_anew()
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
        self.poller.watch(kernel.news.fileno(), partial(self._read_news, switch))
        self._note_changes(switch)

    def _forget_news(self, switch: int) -> None:
        self.poller.forget(self._kernels[switch].news.fileno())

    def require_a_fair_network(self, failure: str) -> None:
        if neighbour_overflows(self._outside) > self._overflows:
            raise ControllerError(f"{failure}. {_NO_ROOM_FOR_NEIGHBOURS}", Reason.UNCONFIRMED)
        timed = next((number for number, it in self._kernels.items() if it.has_timers), None)
        if timed and self.poller.skipped_s and not self._crashed:
            raise ControllerError(f"{failure}. {_TIMED.format(timed)}", Reason.UNCONFIRMED)
        if not self._crashed and self.wiring.has_seen_ldp and not MPLS_SETTINGS.exists():
            raise ControllerError(f"{failure}. {_NO_MPLS}", Reason.UNCONFIRMED)
        if not self._crashed and (host := self._probes.doubted_host):
            raise ControllerError(f"{failure}. {_UNREAD_ROUTES.format(host)}", Reason.UNCONFIRMED)
        if not self._crashed and (
            router := self._probes.doubted_loss or self._router_with_a_rate_limit()
        ):
            raise ControllerError(f"{failure}. {_LIMITED.format(router)}", Reason.UNCONFIRMED)
        super().require_a_fair_network(failure)

    def why_unfaithful(self) -> str:
        if (router := self._probes.doubted_block) and self.checker.judges("isolation"):
            return _MAY_HIDE_A_LEAK.format(router)
        return super().why_unfaithful()

    def learns_to_check_fairly(self) -> bool:
        if self._probes.is_paced or not self._router_with_a_rate_limit():
            return False
        self._probes.is_paced = True
        self._probe_anew()
        return True

    def _router_with_a_rate_limit(self) -> int | None:
        """It rests once for each state of the network."""
        losses, revision = self.network.unexplained_losses, self.network.revision
        if self._limited[0] != revision:
            checked_s = self.poller.stalls.checked_s
            with self.stand_in.on_duty() if losses else nullcontext():
                self._limited = revision, self._probes.router_with_a_rate_limit(losses)
            # That rest comes after the violation, and so cannot have caused it.
            self.poller.stalls = self.poller.stalls._replace(checked_s=checked_s)
        return self._limited[1]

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
