"""A controller on an emulated network: the loop that moves their messages.

There is one thread, and nothing happens unless a driver calls `run_once`. Say that a link fails:

1. `inputs.act` tells the network, and two switches each have a PORT_STATUS to send.
2. The exchange records them, and the gate lets them through to the replicas' sockets.
3. A later `run_once` finds the master's FLOW_MODs on a socket. They pass the exchange and the gate
   too, and change the switches' tables.
4. One finds nothing to read, and every thread of the controller asleep. The testbed `is_still`,
   and the idle clock runs. The gate's time limits, and the end of a settle, go by that clock.
5. For as long as it stays still, each `run_once` skips some time instead of waiting (clock/).
"""

import resource
from collections.abc import Callable
from contextlib import ExitStack, closing
from functools import partial
from math import inf

from msgspec.structs import replace

from winnow.fabric.checking.invariants import Checker
from winnow.fabric.network import Network
from winnow.testbed.channels.addresses import Addresses, ProcessId
from winnow.testbed.channels.control import ControlPort
from winnow.testbed.channels.poller import OpenWire, Poller, Stalls, Wire
from winnow.testbed.channels.ports import Ports
from winnow.testbed.channels.proxy import Proxy
from winnow.testbed.clock.skipping import SkippingClock
from winnow.testbed.declared.states import Groups, StateInvariant
from winnow.testbed.errors import StartError
from winnow.testbed.exchange import Exchange
from winnow.testbed.options import Options
from winnow.testbed.policy import Moment, Policy
from winnow.testbed.processes import diverting
from winnow.testbed.processes.crash import crash_violation
from winnow.testbed.processes.machine import Machine
from winnow.testbed.processes.member import Member, Surroundings
from winnow.testbed.processes.process import Process
from winnow.testbed.processes.supervisor import Supervisor
from winnow.testbed.processes.workspace import Workspace
from winnow.testbed.recording import Recording
from winnow.testbed.settling.quiet import Quiet
from winnow.testbed.settling.spinning import SpinWatch
from winnow.testbed.switch_processes import make_network
from winnow.trace.errors import BadInputError
from winnow.trace.targets.declarations import DeclaredInvariant
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.processes import keys_of
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import Topology
from winnow.trace.violation import Violation

# How long to wait before looking whether the controller is idle: at first, and at most.
_FIRST_LOOK_S = 0.0002
_LOOK_EVERY_S = 0.002
# Winnow's own timers, and log files, are looked at only between skips. So the skips after a piece
# of work begin short, and grow to this share of the pause so far, up to a limit.
_SKIP_SHARE, _LONGEST_SKIP_S = 1 / 8, 0.02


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
        if target.openflow.own_switches and topology.switches:
            raise BadInputError("this target brings its own switches (use --topology none)")
        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        self.target = target
        self.layout = Layout(target)
        self.topology = topology
        self.recording = recording
        self.network: Network = make_network(target, topology, options, resources)
        self.network.expect(target.check.reach, target.check.traffic)
        self.poller = resources.enter_context(closing(Poller()))
        self.clock = resources.enter_context(closing(SkippingClock(self.poller)))
        self.quiet = Quiet(target.check.grace_s / 2, target.check.quiet_s)
        self.exchange = Exchange(
            self.poller, recording, self.network, self.quiet, policy, self.layout.controller
        )
        self._policy = policy
        self._resources = resources
        self._build_machines(options)

        self.cut_channels: set[tuple[int, int]] = set()  # by switch and replica
        self.leaders: dict[str, int] = {}  # by role: the replica that last logged its state
        self.crash: Violation | None = None
        self._crashed: list[ProcessId] = []
        self._overlooked: dict[tuple[str, str], str] = {}  # invariants, by kind and place
        self.excused_exit = ""  # the latest, if `crash` is not among the invariants
        # Everything was idle, with nothing to read, at the end of the last iteration.
        self.is_still = False
        # Before any switch has a master or an entry, a stall only delays.
        self._harmless_stalls = Stalls()
        self.has_started = False
        self._wait_s = _FIRST_LOOK_S
        self._asleep_at_s = 0.0  # when the timekeeper last found every thread asleep
        self._changes = 0
        self.changed_s = 0.0  # when the network last did
        self.inputs = 0
        self.failed_commands = 0  # of inputs
        self.options = options
        self.spin_watch = SpinWatch(target.check.grace_s, recording.warn)

    def _build_machines(self, options: Options) -> None:
        target, resources, layout = self.target, self._resources, self.layout
        workspace = resources.enter_context(closing(Workspace(target, self.topology)))
        self.checker = Checker(self.network, target.check.invariants, workspace.custom_invariants())
        self._state_invariants = [
            StateInvariant(each) for each in target.check.declared if each.state
        ]
        addresses = Addresses(layout, target.lists, resources.enter_context(closing(Ports())))
        if not options.real_time:
            self.clock.start(each.front_port for each in addresses.endpoints)
        around = Surroundings(
            target, options, self.poller, self._note_state, self._note_output, self.clock
        )
        self.machines = [
            resources.enter_context(closing(Machine(number, layout, workspace, addresses, around)))
            for number in range(len(layout.groups))
        ]
        self.replicas = self.machines[: target.replicas]
        self.supervisor = Supervisor(
            self.machines, self._connect, self._disconnect, self._note_exit
        )
        self.proxy = Proxy(
            layout, addresses, self.machines, self.poller, self.exchange, self.recording.warn
        )
        self.control_ports = [
            ControlPort(
                replica.number,
                addresses.openflow_ports[replica.number],
                self.poller,
                self.exchange,
                self.network,
                self.recording,
                self.quiet,
                self._switch_wires(replica),
            )
            for replica in self.replicas
        ]
        resources.callback(self.stop)

    def _switch_wires(self, replica: Machine) -> OpenWire:
        keys = keys_of(self.target.openflow.tls)
        if keys is None:
            return partial(Wire, self.poller)
        from winnow.testbed.channels.tls import switch_wires

        return switch_wires(keys, replica.main.placeholders, self.poller, self.recording.warn)

    def _note_state(self, machine: int, name: str, groups: Groups, process: str) -> None:
        self.exchange.change_state(machine, name, groups, process)
        if name in self.target.roles and machine < self.target.replicas:
            self.leaders[name] = machine
        for invariant in self._state_invariants:
            if invariant.declared.state == name:
                invariant.note(ProcessId(machine, process), groups)

    def _note_output(self, process: ProcessId, line: str) -> None:
        if line.startswith(diverting.COMPLAINT):
            self.recording.warn(line.removeprefix("winnow: "))
        text = f"{process.name}: {line}" if self.target.processes else line
        self.recording.add_output(self.exchange.now_us, process.machine, text)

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

    def run_once(self, longest_s: float = inf) -> None:
        """Moves the messages that are ready, waiting a moment for some if there are none."""
        poller = self.poller
        if self.tend():
            self.stir()
        began_s, skipped_s, was_still = poller.now_s, poller.skipped_s, self.is_still
        ready = self._wait(longest_s)
        if not (self.has_started or self.network.changes):
            self._harmless_stalls = poller.stalls
        if was_still:
            most_s = poller.skipped_s - skipped_s + _LOOK_EVERY_S
            self.quiet.idle_clock_s += min(poller.now_s - began_s, most_s)
        if ready:
            poller.serve(ready)
            self.tend()
            self.recording.check_for_flood()
            self.stir()
        self._policy.tick(self.moment)

    def _wait(self, longest_s: float) -> list[tuple[int, int]]:
        """Returns what is ready. If nothing is, it has also found out whether all is still."""
        poller = self.poller
        if self.clock.is_skipping:
            ready = poller.wait(0)
        else:
            ready = poller.wait(min(_LOOK_EVERY_S if self.is_still else self._wait_s, longest_s))
            self._wait_s = min(2 * self._wait_s, _LOOK_EVERY_S)
        if ready or longest_s <= 0:
            return ready
        poller.acknowledge()
        self.is_still = self._skip(longest_s) if self.clock.is_skipping else self._is_idle()
        return poller.wait(0)

    def _skip(self, longest_s: float) -> bool:
        """Lets some time pass, at once if the controller is asleep. Returns whether it is idle."""
        is_timing_a_message = self.exchange.holds_any or self.exchange.conditions.is_slow
        skip_s = 0.0 if is_timing_a_message else _SKIP_SHARE * self.quiet.pause_s
        skip_s = min(max(skip_s, _LOOK_EVERY_S), _LONGEST_SKIP_S, longest_s)
        # Flows that are due a moment apart must expire in that order, and not all at once.
        skip_s = min(skip_s, max(self.network.next_expiry_s - self.now_s, 0.0))
        if self.clock.pass_time(skip_s, _LOOK_EVERY_S, may_skip=self.is_still):
            self._asleep_at_s = self.now_s
            self.spin_watch.note_asleep()
            return True
        # A replica that spins is never asleep. No time is skipped then, but settles must end.
        return self.now_s - self._asleep_at_s > self.target.check.grace_s / 4 and self._is_idle()

    def stir(self) -> None:
        """The controller has been given something to do, so look soon whether it is done."""
        self.is_still = False
        self._wait_s = _FIRST_LOOK_S

    def run_until(self, is_done: Callable[[], bool], longest_s: float) -> bool:
        """False if time ran out, or a replica crashed, first."""
        deadline_s = self.poller.tick() + longest_s
        while not is_done():
            if self.crash or self.now_s >= deadline_s:
                return False
            self.run_once(deadline_s - self.now_s)
        return True

    def _is_idle(self) -> bool:
        heard = self.exchange.latest_at
        return self.spin_watch.are_idle(
            range(len(self.machines)),
            lambda number: self.machines[number].is_idle(heard(number)),
            (self.network.changes, self.inputs),
            self.now_s,
        )

    def tend(self, *, flushes: bool = True) -> bool:
        """Does what is due, and sends what has been written. True if anything was sent.

        Inputs that go in together are flushed together. Each socket is then written once, and the
        order in which a replica reads them does not depend on when it gets the core.
        """
        now_s, network = self.poller.now_s, self.network
        self.supervisor.tend(now_s)
        for port in self.control_ports:
            port.dial(now_s)
        if network.next_expiry_s <= now_s:
            network.expire(now_s)
            self.exchange.send_from_switches(self.recording.next_position - 1)
        self.exchange.take_arrivals()
        has_acted = self.exchange.follow_orders() or bool(self.poller.unflushed)
        if flushes:
            self.poller.flush()
        self.proxy.tend()
        if network.changes != self._changes:
            self._changes, self.changed_s = network.changes, now_s
            self.quiet.wrote()
        return has_acted

    def _connect(self, member: Member) -> None:
        self.proxy.process_started(member.id)
        for invariant in self._state_invariants:
            invariant.forget(member.id)
        if member.id.name == self.layout.controller:
            for switch in self.topology.switches:
                self.connect(switch, member.id.machine)

    def connect(self, switch: int, replica: int) -> None:
        """Has the switch dial the replica, if nothing stands in the way."""
        is_cut = (switch, replica) in self.cut_channels
        if self.replicas[replica].is_alive and self.network.is_up(switch) and not is_cut:
            self.control_ports[replica].want(switch)

    def _disconnect(self, members: list[Member]) -> None:
        if members:
            self.poller.serve(self.poller.wait(0))  # what they wrote before they died has been sent
        for member in members:
            self._cut_connections(member)

    def _cut_connections(self, member: Member) -> None:
        if member.id.name == self.layout.controller:
            self.control_ports[member.id.machine].cut_all()
        self.proxy.process_ended(member.id)

    def _note_exit(self, member: Member) -> None:
        process = member.process
        assert process and process.exit_status is not None
        self._cut_connections(member)
        name = member.id.name if self.target.processes else ""
        violation = crash_violation(
            member.id.machine, process.exit_status, list(process.tail), name
        )
        if "crash" in self.target.check.invariants:
            self.crash = self.crash or violation
            self._crashed.append(member.id)
        else:
            self.excused_exit = f"{member} {process.ending}"
            self.recording.warn(violation.witnesses[0].text)

    def await_listening(self, number: int) -> bool:
        """A replica that was started again gets as long to listen as it got the first time."""
        controller, port = self.replicas[number].main, self.control_ports[number]
        while controller.is_running and not port.has_been_reached and not self.crash:
            if self.now_s > controller.started_s + self.target.check.startup_s:
                break
            self.run_once()
        return port.has_been_reached

    def await_ready(self) -> bool:
        """Gives what was started again `startup` to get ready, unless a fault is in its way.

        False if all of that time has passed in vain.
        """
        startup_s = self.target.check.startup_s

        def awaited() -> list[Member]:
            unready = (each for each in self.supervisor.unready() if not each.is_overdue)
            return [each for each in unready if not self._is_hindered(each.id.machine)]

        if not (self.run_until(lambda: not awaited(), startup_s) or self.crash):
            for member in awaited():
                member.is_overdue = True
                self.recording.warn(
                    f"{member} was not ready in {startup_s:g} s: {member.why_unready}"
                )
            return False
        for replica in self.replicas:
            # A controller beside a store may listen only once it has reached that.
            if not (self.target.processes and self._is_hindered(replica.number)):
                self.await_listening(replica.number)
        return True

    def _is_hindered(self, machine: int) -> bool:
        """A member of a store, for one, is not ready until it has found a majority."""
        conditions = self.exchange.conditions
        is_free = self.is_reachable(machine) and not conditions.is_cut_at_all(machine)
        return conditions.is_slow or not (is_free and self.is_majority(self.is_reachable))

    def run_command(
        self, number: int, command: tuple[str, ...], is_overdue: Callable[[], bool] | None = None
    ) -> Process:
        """Returns once the command has ended, or is overdue. By default it gets `startup`."""
        main, pid = self.machines[number].main, None
        # A signal that came before the program had its handlers would kill it, by our fault.
        wants_pid = any("{pid}" in word for word in command)
        if wants_pid and (number >= len(self.replicas) or self.await_listening(number)):
            pid = next(iter(main.pids()), None)
        return self._await_command(main.run(command, pid), is_overdue)

    def _await_command(
        self, process: Process, is_overdue: Callable[[], bool] | None = None
    ) -> Process:
        def is_over() -> bool:
            return process.exit_status is not None or (is_overdue is not None and is_overdue())

        try:
            self.run_until(is_over, inf if is_overdue else self.target.check.startup_s)
        finally:
            process.kill()
            process.wait()
        return process

    def prepare(self, machine: Machine, process: str | None = None) -> None:
        """Fills folders that are empty: that of one process, or all of the machine's."""
        steps = [(each, each.spec.prepare) for each in machine.named(process)]
        if process is None and machine in self.replicas:
            steps.insert(0, (machine.main, self.target.prepare))
        for member, command in steps:
            if command and (run := self._await_command(member.run(command))).exit_status != 0:
                if self.crash:
                    return
                raise StartError(
                    f"`prepare` {run.ending} for {member}. The end of its output:\n"
                    + "\n".join(run.tail)
                )

    @property
    def warnings(self) -> tuple[str, ...]:
        idle = [
            f'invariant "{each.declared.name}" judged nothing: its state was never seen'
            for each in self._state_invariants
            if not each.has_had_a_value
        ]
        return (*self.recording.warnings, *self.proxy.complaints(), *self.network.warnings, *idle)

    def find_violation(self) -> Violation | None:
        """Of the invariants that can be judged at a glance: all but those that are commands."""
        judged = (each for each in self._state_invariants if self.may_judge(each.declared))
        of_states = filter(None, (each.check(self.is_in_service) for each in judged))
        found = self.checker.check() or next(of_states, None)
        if not self._overlooked:
            return found
        witnesses = found.witnesses if found else ()
        still = {(each.kind, each.place) for each in witnesses}
        # Only one invariant is found at a time, and behind it another may be as broken as before.
        self._overlooked = {
            fault: invariant
            for fault, invariant in self._overlooked.items()
            if found and (fault in still or invariant != found.invariant)
        }
        news = tuple(each for each in witnesses if (each.kind, each.place) not in self._overlooked)
        return replace(found, witnesses=news) if found and news else None

    def overlook(self, violation: Violation) -> None:
        """So that a run can go on: until it is mended, it is not found. What crashed is started."""
        for each in violation.witnesses:
            self._overlooked[each.kind, each.place] = violation.invariant
        crashed, self._crashed, self.crash = self._crashed, [], None
        for member in crashed:
            self.supervisor.start(member.machine, member.name)

    def may_judge(self, invariant: DeclaredInvariant) -> bool:
        if invariant.needs == "majority":
            return self.has_majority()
        if invariant.needs == "uncut-majority":
            return self.has_majority() and not self.exchange.conditions.are_any
        return self.is_whole() and all(map(self.is_in_service, range(len(self.machines))))

    def is_in_service(self, machine: int) -> bool:
        """Running and ready, and named by no partition."""
        conditions = self.exchange.conditions
        is_running = self.is_reachable(machine) and self.machines[machine].is_ready
        return is_running and not conditions.is_cut_at_all(machine)

    def stop(self) -> None:
        self.poller.urgent.clear()  # what the replicas say from now on is no part of the run
        for member in self.supervisor.members:
            member.kill()
        for member in self.supervisor.members:
            self._cut_connections(member)
            member.await_end()
        self.clock.close()

    def is_healthy(self, number: int) -> bool:
        """Whether the replica is running and ready, and can reach its peers and the switches."""
        is_connected = self.control_ports[number].has_any
        return self.is_reachable(number) and self.replicas[number].is_ready and is_connected

    def is_reachable(self, number: int) -> bool:
        """Whether no input keeps the machine from being healthy."""
        has_fellows = len(self.supervisor.members) > 1
        is_partitioned = has_fellows and self.exchange.conditions.is_cut_off(number)
        return self.machines[number].is_running and not is_partitioned

    def is_whole(self) -> bool:
        is_clear = not (self.cut_channels or self.exchange.conditions.are_any)
        return is_clear and all(map(self.is_healthy, range(len(self.replicas))))

    def has_majority(self) -> bool:
        return self.is_majority(self.is_healthy)

    def is_majority(self, counts: Callable[[int], bool]) -> bool:
        """Whether most replicas count, and can reach each other."""
        counted = frozenset(filter(counts, range(len(self.replicas))))
        return 2 * self.exchange.conditions.most_connected(counted) > len(self.replicas)
