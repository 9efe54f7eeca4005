"""A controller on an emulated network: the loop that moves their messages, and the inputs."""

import resource
from collections.abc import Callable
from contextlib import ExitStack, closing

from winnow.fabric.invariants import Checker
from winnow.fabric.network import Network
from winnow.testbed.control import ControlPort
from winnow.testbed.crash import crash_violation
from winnow.testbed.errors import StartError
from winnow.testbed.exchange import Exchange
from winnow.testbed.framing import SPLITTERS
from winnow.testbed.options import Options
from winnow.testbed.peers import PeerProxy
from winnow.testbed.policy import Moment, Policy
from winnow.testbed.poller import Poller, Stalls
from winnow.testbed.ports import Ports
from winnow.testbed.process import Process
from winnow.testbed.quiet import Quiet
from winnow.testbed.recording import Recording
from winnow.testbed.replica import Replica
from winnow.testbed.spinning import SpinWatch
from winnow.testbed.switch_processes import make_network
from winnow.testbed.workspace import Workspace
from winnow.trace.target import Target
from winnow.trace.topology import Topology
from winnow.trace.violation import Violation

# How long to wait before looking whether the controller is idle: at first, and at most.
_FIRST_LOOK_S = 0.0002
_LOOK_EVERY_S = 0.002


class Testbed:
    """Closing `resources` ends every process and socket of the run."""

    __test__ = False

    def __init__(
        self,
        target: Target,
        topology: Topology,
        options: Options,
        policy: Policy,
        recording: Recording,
        resources: ExitStack,
    ) -> None:
        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        self.target = target
        self.topology = topology
        self.recording = recording
        self.network: Network = make_network(target, topology, options, resources)
        self.poller = resources.enter_context(closing(Poller()))
        self.quiet = Quiet(target.check.grace_s / 2, target.check.quiet_s)
        self.exchange = Exchange(
            self.poller, recording, self.network, self.quiet, policy, "controller"
        )
        self._policy = policy
        self._resources = resources
        self._build_replicas(options)

        self.cut_channels: set[tuple[int, int]] = set()  # by switch and replica
        self.crash: Violation | None = None
        # Everything was idle, with nothing to read, at the end of the last turn.
        self.is_still = False
        # Before any switch has a master or an entry, a stall only delays.
        self._harmless_stalls = Stalls()
        self.has_started = False
        self._wait_s = _FIRST_LOOK_S
        self._changes = 0
        self.inputs = 0
        self._spin_watch = SpinWatch(target.check.grace_s, recording.warn)

    def _build_replicas(self, options: Options) -> None:
        target, resources, numbers = self.target, self._resources, range(self.target.replicas)
        workspace = resources.enter_context(closing(Workspace(target, self.topology)))
        self.checker = Checker(self.network, target.check.invariants, workspace.custom_invariants())
        ports = resources.enter_context(closing(Ports()))
        openflow_ports = [ports.reserve() for _ in numbers]
        peer_ports = [ports.reserve() for _ in numbers]
        split = SPLITTERS[target.peers.framing]
        self._peers = PeerProxy(
            peer_ports, ports, split, self.poller, self.exchange, self.recording
        )
        self.control_ports = [
            ControlPort(
                number, port, self.poller, self.exchange, self.network, self.recording, self.quiet
            )
            for number, port in enumerate(openflow_ports)
        ]
        self.replicas: list[Replica] = []
        for number in numbers:
            addresses = {
                "openflow_port": str(openflow_ports[number]),
                "peer_port": str(peer_ports[number]),
                "api_port": str(ports.reserve()),
                "peers": self._peers.addresses_for(number),
            }
            on_state = self.exchange.change_state
            replica = Replica(
                number,
                target,
                options,
                workspace,
                addresses,
                self.poller,
                on_state,
                self._note_output,
            )
            self.replicas.append(resources.enter_context(closing(replica)))
        resources.callback(self.stop)

    def _note_output(self, replica: int, line: str) -> None:
        self.recording.add_output(self.exchange.now_us, replica, line)

    @property
    def now_s(self) -> float:
        return self.poller.now_s

    @property
    def moment(self) -> Moment:
        return Moment(self.poller.now_s, self.quiet.idle_clock_s, self.is_still)

    @property
    def events(self) -> int:
        return self.recording.events

    @property
    def upsetting_stalls(self) -> Stalls:
        return self.poller.stalls.since(self._harmless_stalls)

    def turn(self, longest_s: float = _LOOK_EVERY_S) -> None:
        """Moves the messages that are ready, waiting a moment for some if there are none."""
        poller = self.poller
        if self.tend():
            self.is_still = False
            self._wait_s = _FIRST_LOOK_S
        began_s = poller.now_s
        wait_s = min(_LOOK_EVERY_S if self.is_still else self._wait_s, longest_s)
        ready = poller.wait(wait_s)
        waited_s = poller.now_s - began_s
        if not (self.has_started or self.network.changes):
            self._harmless_stalls = poller.stalls
        if self.is_still:
            self.quiet.idle_clock_s += min(waited_s, _LOOK_EVERY_S)
        if ready:
            poller.serve(ready)
            self.tend()
            self.recording.check_for_flood()
            self.is_still = False
            self._wait_s = _FIRST_LOOK_S
        elif longest_s > 0:
            poller.acknowledge()
            self.is_still = self._is_idle() and not poller.wait(0)
            self._wait_s = min(2 * self._wait_s, _LOOK_EVERY_S)
        self._policy.tick(self.moment)

    def turn_until(self, is_done: Callable[[], bool], longest_s: float) -> bool:
        """False if time ran out, or a replica crashed, first."""
        deadline_s = self.poller.tick() + longest_s
        while not is_done():
            if self.crash or self.now_s >= deadline_s:
                return False
            self.turn(deadline_s - self.now_s)
        return True

    def _is_idle(self) -> bool:
        heard = self.exchange.latest_at
        return self._spin_watch.are_idle(
            range(len(self.replicas)),
            lambda number: self.replicas[number].is_idle(heard(number)),
            (self.network.changes, self.inputs),
            self.now_s,
        )

    def tend(self) -> bool:
        """Does what is due, and sends what has been written. True if anything was sent."""
        now_s, network = self.poller.now_s, self.network
        for replica in self.replicas:
            replica.read_logs()
            if replica.is_alive and replica.process and replica.process.exit_status is not None:
                self._note_exit(replica, replica.process)
        for port in self.control_ports:
            port.dial(now_s)
        if network.next_expiry_s <= now_s:
            network.expire(now_s)
            self.exchange.send_from_switches(self.recording.next_position - 1)
        self.exchange.take_arrivals()
        has_acted = self.exchange.follow_orders() or bool(self.poller.unflushed)
        self.poller.flush()
        self._peers.tend()
        if network.changes != self._changes:
            self._changes = network.changes
            self.quiet.wrote()
        return has_acted

    def start_replica(self, number: int) -> bool:
        replica = self.replicas[number]
        if replica.is_alive:
            return False
        replica.start()
        self._peers.replica_started(number)
        for switch in self.topology.switches:
            self.connect(switch, number)
        return True

    def connect(self, switch: int, replica: int) -> None:
        """Has the switch dial the replica, if nothing stands in the way."""
        is_cut = (switch, replica) in self.cut_channels
        if self.replicas[replica].is_alive and self.network.is_up(switch) and not is_cut:
            self.control_ports[replica].want(switch)

    def crash_replica(self, number: int) -> bool:
        if not self.replicas[number].is_alive:
            return False
        self.replicas[number].kill()
        # What it wrote before it died has been sent.
        self.poller.serve(self.poller.wait(0))
        self._disconnect(number)
        return True

    def _disconnect(self, number: int) -> None:
        self.control_ports[number].cut_all()
        self._peers.replica_ended(number)

    def _note_exit(self, replica: Replica, process: Process) -> None:
        assert process.exit_status is not None
        replica.kill()
        self._disconnect(replica.number)
        violation = crash_violation(replica.number, process.exit_status, list(process.tail))
        if "crash" in self.target.check.invariants:
            self.crash = self.crash or violation
        else:
            self.recording.warn(violation.witnesses[0].text)

    def await_listening(self, number: int) -> bool:
        """A replica that was started again gets as long to listen as it got the first time."""
        replica, port = self.replicas[number], self.control_ports[number]
        while replica.is_running and not port.has_been_reached and not self.crash:
            if self.now_s > replica.started_s + self.target.check.startup_s:
                break
            self.turn()
        return port.has_been_reached

    def run_command(self, number: int, command: tuple[str, ...]) -> Process:
        """Returns once the command has ended, or has had as long as a start-up may take."""
        replica, pid = self.replicas[number], None
        # A signal that came before the program had its handlers would kill it, by our fault.
        if any("{pid}" in word for word in command) and self.await_listening(number):
            pid = replica.process.first_pid() if replica.process else None
        process = replica.run(command, pid=pid)
        try:
            self.turn_until(lambda: process.exit_status is not None, self.target.check.startup_s)
        finally:
            process.kill()
            process.wait()
        return process

    def prepare_replicas(self) -> None:
        for replica in self.replicas if self.target.prepare else ():
            process = self.run_command(replica.number, self.target.prepare)
            if process.exit_status != 0:
                raise StartError(
                    f"`prepare` {process.ending} for replica {replica.number}. "
                    "The end of its output:\n" + "\n".join(process.tail)
                )

    def stop(self) -> None:
        self.poller.urgent.clear()  # what the replicas say from now on is no part of the run
        for replica in self.replicas:
            replica.kill()
        for replica in self.replicas:
            self._disconnect(replica.number)
            if replica.process:
                replica.process.wait()

    def is_healthy(self, number: int) -> bool:
        """Whether the replica is running, and can reach both its peers and the switches."""
        return self.is_reachable(number) and self.control_ports[number].has_any

    def is_reachable(self, number: int) -> bool:
        """Whether no input keeps the replica from being healthy."""
        is_partitioned = self.exchange.conditions.is_cut_off(number) and len(self.replicas) > 1
        return self.replicas[number].is_running and not is_partitioned

    def is_whole(self) -> bool:
        is_clear = not (self.cut_channels or self.exchange.conditions.are_any)
        return is_clear and all(map(self.is_healthy, range(len(self.replicas))))

    def has_majority(self) -> bool:
        return self.is_majority(self.is_healthy)

    def is_majority(self, counts: Callable[[int], bool]) -> bool:
        """Whether most replicas count, and can reach each other."""
        counted = frozenset(filter(counts, range(len(self.replicas))))
        return 2 * self.exchange.conditions.most_connected(counted) > len(self.replicas)
