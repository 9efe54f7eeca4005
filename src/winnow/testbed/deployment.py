"""The parts of a run, and how they are joined: the target's processes, the emulated network, and
the sockets between them. It also says which replicas are healthy, and whether they are a majority.

Nothing here waits. The loop that moves the messages is in testbed.py.
"""

import resource
import time
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING

from winnow.fabric.checking.invariants import Checker
from winnow.fabric.network import Network
from winnow.testbed.channels.choosing import make_wiring
from winnow.testbed.channels.proxy import Proxy, switches_opener
from winnow.testbed.channels.stand_in import StandIn
from winnow.testbed.clock.skipping import SkippingClock
from winnow.testbed.errors import ControllerError
from winnow.testbed.judge.judge import Judge
from winnow.testbed.judge.states import Groups, StateInvariant
from winnow.testbed.logs.log_files import is_cut
from winnow.testbed.logs.log_watch import LogWatch
from winnow.testbed.openflow.control import ControlPort
from winnow.testbed.openflow.dialing import OpenFlowPort
from winnow.testbed.openflow.switch_processes import make_network
from winnow.testbed.options import Options
from winnow.testbed.policy import Policy
from winnow.testbed.processes.crash import crash_violation, tail_with_the_error
from winnow.testbed.processes.evidence import EvidenceFolder
from winnow.testbed.processes.full_disks import FullDisks
from winnow.testbed.processes.machine import Machine
from winnow.testbed.processes.member import OVER_ITS_LIKE, Member, Surroundings
from winnow.testbed.processes.memory import MemoryWatch
from winnow.testbed.processes.node_root import private_places
from winnow.testbed.processes.process import Process
from winnow.testbed.processes.servers import meaning_of_exit
from winnow.testbed.processes.supervisor import Supervisor
from winnow.testbed.processes.tracebacks import TracebackWatch
from winnow.testbed.processes.workspace import Workspace
from winnow.testbed.recording import Recording
from winnow.testbed.system.addresses import ProcessId
from winnow.testbed.system.deaths import Death
from winnow.testbed.system.namespaces import Namespaces, NamespacesDeniedError
from winnow.testbed.system.poller import Poller
from winnow.testbed.wire.exchange import Exchange
from winnow.testbed.wire.quiet import Quiet
from winnow.testbed.wire.turns import Turns
from winnow.testbed.wire.wiring import ProcessWiring
from winnow.trace.crashes import SHORTENED_LINE
from winnow.trace.errors import BadInputError
from winnow.trace.outcome import Reason
from winnow.trace.sameness import has_a_message, has_its_ending, is_similar_crash
from winnow.trace.scenarios.lines import Line
from winnow.trace.seeds import steering_seed_in
from winnow.trace.targets.declaration_checks import machines_for
from winnow.trace.targets.declarations import DeclaredInvariant
from winnow.trace.targets.layout import Layout
from winnow.trace.targets.placeholders import expand
from winnow.trace.targets.target import INTENT, Target
from winnow.trace.topologies.topology import Topology
from winnow.trace.violation import Violation

if TYPE_CHECKING:
    from winnow.fabric.grpc.gnmi.intent import Intent


@dataclass(eq=False)
class Deployment:
    """A target's processes, wired to an emulated network. Closing `resources` ends them all."""

    target: Target
    topology: Topology
    options: Options
    policy: Policy
    recording: Recording
    resources: ExitStack

    def __post_init__(self) -> None:
        target, options, resources = self.target, self.options, self.resources
        if target.openflow.own_switches and self.topology.switches:
            raise BadInputError("this target brings its own switches (use --topology none)")
        if not target.routers and target.judges_ipv6(self.topology.reach):
            raise BadInputError("only routers are judged by IPv6 (take udp6 and tcp6 out)")
        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        self.layout = layout = Layout(target, self.topology.switches)
        self.network = self._make_network()
        self.network.follows_real_frames = options.follows_real_frames
        self.network.expect(target.check.reach, target.check.traffic)
        self.poller = resources.enter_context(closing(Poller()))
        steering_seed = None if target.routers else steering_seed_in(options.seeds)
        self.clock = resources.enter_context(closing(SkippingClock(self.poller, steering_seed)))
        self.quiet = Quiet(target.check.grace_s / 2, target.check.quiet_s)
        self.exchange = Exchange(
            self.poller, self.recording, self.network, self.quiet, self.policy, layout.controller
        )
        if steering_seed is not None:
            self.exchange.turns = Turns(steering_seed, layout.controller)
        self.namespaces: Namespaces | None = None  # if the system denies them
        with suppress(NamespacesDeniedError):
            self.namespaces = resources.enter_context(closing(Namespaces.open()))
        self.workspace = workspace = Workspace(target, self.topology, resources)
        self.evidence = (
            EvidenceFolder(options.evidence, workspace, resources) if options.evidence else None
        )
        self.judge = Judge(target, workspace)
        self.intent = self._make_intent()
        functions = {
            **self.judge.functions(),
            **({INTENT: self.intent.complaint} if self.intent else {}),
        }
        self.checker = Checker(self.network, target.check.invariants, functions)
        self.state_invariants = [StateInvariant(one) for one in target.check.declared if one.state]
        self.log_watch, self._watch_of_the_unsure = LogWatch(target), LogWatch(target)
        self.commands_tried: set[str] = set()  # the names of the invariants whose command has run
        self.command: Process | None = None  # the one that the loop is waiting for
        self.tracebacks = TracebackWatch()
        self.memory = MemoryWatch()
        self.full_disks = FullDisks(self.clock, target.check)

        self.cut_channels: set[tuple[int, int]] = set()  # each is a switch and a replica
        self.leaders: dict[str, int] = {}  # for each role, the replica that last logged its state
        # The same, but only until that process ends.
        self._office_holders: dict[str, ProcessId] = {}
        self.voters: list[frozenset[int]] = []  # of each cluster, as the target's `members` said
        self.crash: Violation | None = None  # or any other violation that counts at once
        self.crashed_short_of_memory = False
        self.presumed_loading: set[int] = set()  # the target's own invariants leave these out
        self._crashed: list[ProcessId] = []
        self._read_crashes_s = 0.0  # how long their logs took to read
        self.why_blind = ""  # if an invariant may have missed a value of its state
        self.excused_exit = ""  # describes the latest exit, if `crash` is not among the invariants

        # This comes last, since an interrupt may have `stop` called as soon as there are machines.
        self._build_machines(workspace)
        if self.evidence:
            # Routers have their switches' numbers, so some machines run nothing.
            self.evidence.machines = [each for each in self.machines if each.members]
        self.stand_in = resources.enter_context(closing(StandIn(self.poller)))

    def _make_network(self) -> Network:
        def time_of_day_ns() -> int:
            return time.time_ns() + int(self.poller.skipped_s * 1e9)

        return make_network(
            self.target, self.topology, self.options, self.resources, time_of_day_ns
        )

    def _make_intent(self) -> "Intent | None":
        if not (self.target.gnmi and INTENT in self.target.check.invariants):
            return None
        from winnow.fabric.grpc.gnmi.intent import Intent

        here = self.workspace.here
        values = {"here": here, "state_dir": self.workspace.state_dir(0)}
        return Intent(here / expand(self.target.gnmi.intent, values), self.network)

    def _make_wiring(self) -> ProcessWiring:
        shared = self.exchange, self.clock, self.namespaces, self.workspace.folder
        return make_wiring(self.layout, *shared, self.resources)

    def can_have(self, line: Line) -> bool:
        """Whether the run has what this input acts on. If not, the input changes nothing."""
        return True

    def _build_machines(self, workspace: Workspace) -> None:
        target, options, resources = self.target, self.options, self.resources
        self.wiring = wiring = self._make_wiring()
        self.addresses = addresses = wiring.addresses
        ports = [each.front_port for each in addresses.endpoints]
        ports += addresses.openflow_ports if target.grpc else []
        self.clock.start(
            ports,
            options.real_time,
            options.orders_timers,
            wiring.is_private,
            options.notes_opened_files,
            workspace.clock_file if target.images or target.nodes else None,
            lambda: workspace.needs_an_overlay,
        )
        workspace.freeze_build(self.namespaces, self.clock)
        if self.namespaces:
            self.poller.core_waits.include(self.namespaces.pid)
        around = Surroundings(
            target,
            options,
            self.poller,
            self._note_state,
            self._note_output,
            self.clock,
            self._note_lost_state,
            wiring,
            self._note_unsure_output,
        )
        self.machines = [
            resources.enter_context(closing(Machine(number, workspace, addresses, around)))
            for number in range(len(self.layout.groups))
        ]
        self.replicas = [] if target.routers else self.machines[: target.replicas]
        self.supervisor = Supervisor(
            self.machines,
            self._expect,
            self._connect,
            self._disconnect,
            self._note_exit,
            self._is_sought,
            self._has_come_up,
            self._judge_server,
        )
        patience_s = min(2 * target.check.grace_s, target.check.startup_s / 2)
        self.proxy = Proxy(wiring, self.machines, self.exchange, self._has_come_up, patience_s)
        wiring.on_call = self.proxy.put_through
        wiring.pids_of = lambda process: self.machines[process.machine].members[process.name].pids()
        self.control_ports: list[ControlPort] = []
        self.control_ports += (self._make_control_port(each.main) for each in self.replicas)
        resources.callback(self.stop)

    def _make_control_port(self, controller: Member) -> ControlPort:
        number = controller.id.machine
        opener = switches_opener(self.exchange, self.target, controller)
        way_in = self.wiring.dial(controller.id, self.addresses.openflow_ports[number])
        if not self.target.grpc:
            return OpenFlowPort(number, self.exchange, opener, way_in)
        from winnow.testbed.grpc.port import GrpcPort  # it needs the extra

        addresses = self.addresses.of_switches(number)
        return GrpcPort(number, self.exchange, opener, way_in.stack, addresses, self.control_ports)

    def _serves_switches(self, process: ProcessId) -> bool:
        return process.name == self.layout.controller and process.machine < len(self.replicas)

    def _has_come_up(self, process: ProcessId) -> bool:
        member = self.machines[process.machine].members[process.name]
        if not self._serves_switches(process):
            return member.is_ready
        return member.is_ready and self.control_ports[process.machine].has_been_reached

    def _note_state(self, machine: int, name: str, groups: Groups, process: str) -> None:
        self.exchange.change_state(machine, name, groups, process)
        if name in self.target.roles and machine < self.target.replicas:
            self.leaders[name] = machine
            self._office_holders[name] = ProcessId(machine, process)
        for invariant in self.state_invariants:
            if invariant.declared.state == name:
                invariant.note(ProcessId(machine, process), groups)

    def _note_lost_state(self, process: ProcessId, name: str, where: str) -> None:
        for invariant in self.state_invariants:
            if invariant.declared.state == name:
                invariant.forget(process)  # what it said before may no longer be true
                who = f"replica {process.machine}"
                self.why_blind = f'{who} may have logged the state "{name}" {where}'

    def _note_unsure_output(self, process: ProcessId, line: str) -> None:
        self._watch_of_the_unsure.saw(process, line)
        if self._watch_of_the_unsure.has_seen_any:
            self.why_blind = (
                f"replica {process.machine} may have logged a violation {OVER_ITS_LIKE}"
            )

    def _note_output(self, process: ProcessId, line: str) -> None:
        if self.target.states and is_cut(line):
            self.recording.warn("a log line is over 64 KiB long, and no state in its end was seen")
        text = f"{process.name}: {line}" if self.target.processes else line
        self.recording.add_output(self.exchange.now_us, process.machine, text)
        if self.evidence:
            self.evidence.note_line(process, self.exchange.now_us, line)
        self.log_watch.saw(process, line)
        self.full_disks.note_line(process, line, self.now_s)
        if "exception" in self.target.check.invariants:
            self.tracebacks.saw(self.machines[process.machine].members[process.name], line)
        if self.log_watch.may_have_missed(line):
            self.why_blind = (
                f"replica {process.machine} logged a line that is too long to be searched for the "
                "patterns of `never` (log shorter lines)"
            )

    def _expect(self, member: Member) -> None:
        self._require_free_ports(member)
        self.proxy.expect(member.id)
        # A controller that calls its switches must find them listening from its first moment.
        if self.target.grpc and self._serves_switches(member.id):
            for switch in self.topology.switches:
                self._allow(switch, member.id.machine)

    def _require_free_ports(self, member: Member) -> None:
        """While a process is down, a program that knows nothing of Winnow can take its port. The
        controller must not be blamed for what would follow.
        """
        if port := self.taken_port_of(member):
            raise ControllerError(
                f"{member} cannot be started, because another program has taken its port "
                f"{port}; run it again",
                Reason.PORT_TAKEN,
            )

    def taken_port_of(self, member: Member) -> int | None:
        """One of its ports that is held by a program which is no part of the controller."""
        return self.wiring.taken_port_of(member.id)

    def _connect(self, member: Member) -> None:
        self.full_disks.note_started(member)
        for invariant in self.state_invariants:
            invariant.forget(member.id)
        if self._serves_switches(member.id):
            for switch in self.topology.switches:
                self.connect(switch, member.id.machine)

    def connect(self, switch: int, replica: int) -> None:
        """Lets a switch and a replica connect, unless either is down or their channel is cut."""
        if self.replicas[replica].is_alive:
            self._allow(switch, replica)

    def _allow(self, switch: int, replica: int) -> None:
        if self.network.is_up(switch) and (switch, replica) not in self.cut_channels:
            self.control_ports[replica].want(switch)

    def _disconnect(self, members: list[Member]) -> None:
        if members:
            self.poller.serve(self.poller.wait(0))  # what they wrote before they died has been sent
        for member in members:
            self._cut_connections(member)

    def _cut_connections(self, member: Member) -> None:
        if self._serves_switches(member.id):
            self.control_ports[member.id.machine].cut_all()
        self.proxy.process_ended(member.id, self.target.check.grace_s / 4)
        holders = self._office_holders.items()
        self._office_holders = {role: each for role, each in holders if each != member.id}

    def _crash_of(self, member: Member, death: Death) -> Violation:
        assert member.process
        log, pattern = list(member.process.log), self.target.check.crash_name or ""
        name = member.id.name if self.target.processes else ""
        stale_lines = len(log) - member.process.fresh_lines
        return crash_violation(
            member.id.machine,
            death.status,
            log,
            name,
            stale_lines,
            pattern,
            death.stack,
            death.pythons_stack,
        )

    def _is_sought(self, member: Member, death: Death) -> bool:
        """Another build may have put the crashing program under a supervisor. But helpers fail all
        the time, so a plain exit counts only with the recorded message.
        """
        sought = self.options.sought_crash
        if not sought or member.is_stopping or not (death.stack or has_a_message(sought)):
            return False
        member.read_logs()
        seen = self._crash_of(member, death)
        if death.stack:  # even if it is another crash, the build must not pass
            self.why_blind = f"a process of {member} died of a fault {death.stack}".rstrip()
        return is_similar_crash(sought, seen) if death.stack else has_its_ending(sought, seen)

    def _judge_server(self, member: Member, status: int) -> bool:
        """Whether the exit of a supervisor's child is a crash. If it may be, nothing passes."""
        process = member.process
        assert process
        seen, recorded = self._crash_of(member, Death(status, None)), self.options.recorded_crash
        (witness,), fresh_lines = seen.witnesses, [*process.log][::-1][: process.fresh_lines][::-1]
        assert witness.last_words
        meaning = meaning_of_exit(status, witness.last_words, fresh_lines, self.target.check)
        if meaning == "crash" or (recorded and has_its_ending(recorded, seen)):
            return True
        fact = f"the supervised child of {member} exited with status {status}"
        if meaning == "cannot tell":
            self.why_blind = (
                f"{fact}, and Winnow cannot tell whether it has failed or wants to be restarted "
                "(match its last words with `crash_name`, or list the status in "
                f"`restart_statuses`): {process.tail[-1] if process.tail else 'no output'}"
            )
        else:
            self.supervisor.warnings[f"{fact}, which was taken for a restart on purpose"] = None
        return False

    def _note_exit(self, member: Member) -> None:
        process = member.process
        assert process and process.exit_status is not None
        self.require_its_own_exit(str(member), process)
        if self.full_disks.excuses_exit(member, self.now_s):
            self._cut_connections(member)
            self.log_watch.excuse(member.id)
            self.tracebacks.forget(member)
            return
        failure = f"{member} {process.ending_and_last_line}"
        is_first = not (self.crash or self.proxy.is_starting_up)
        log, status = list(process.log), process.exit_status
        began_s = self.poller.real_s
        violation = self._crash_of(member, process.death)
        process.tail.clear()
        process.tail.extend(line[:SHORTENED_LINE] for line in tail_with_the_error(log, status))
        if "crash" in self.target.check.invariants:
            # A long log takes a while to read, which cannot have caused the crash that it ends in.
            self.poller.excuse(read_s := self.poller.real_s - began_s)
            self._read_crashes_s += read_s
            # It may have ended only because the kernel had killed a child of its own.
            self.crashed_short_of_memory |= self.memory.has_run_out
            self.crash = self.crash or violation
            self._crashed.append(member.id)
            if is_first:
                self.require_a_fair_network(failure)
        else:
            self.excused_exit = f"{member} {process.ending}"
            self.recording.warn(violation.witnesses[0].text)
        self._cut_connections(member)

    def require_its_own_exit(self, who: str, process: Process) -> None:
        """Loses the run if something outside it may have ended this process."""
        self.memory.require_another_cause(who, process.exit_status)
        if process.has_lost_its_reaper:
            why = f"{who} was killed because the process by which Winnow runs it was ended"
            raise ControllerError(why, Reason.TESTBED_FAILED)

    def why_unfaithful(self) -> str:
        """Says how Winnow's switches, TLS or clock have differed from real ones, or is empty."""
        of_the_network = self.network.why_unfaithful or self.proxy.why_unfaithful
        of_the_intent = self.intent.why_unknown if self.intent and self.is_judged() else ""
        return of_the_network or of_the_intent or self.clock.why_unfaithful()

    def why_time_shows(self) -> str:
        """Says how the run can have seen that time was skipped, or is empty. Files are left out
        where a violation cannot be confirmed at once, as on a worker, whose sandbox shares none.
        """
        own = self.workspace.folder, *self.workspace.view.covered, *private_places(self.layout)
        return self.clock.why_time_shows(own if self.options.settles_doubt else [Path("/")])

    def share_folders(self) -> None:
        """Brings the two working folders of an upgrade up to date with each other."""
        members = self.supervisor.members
        lately_alive = (it for it in members if it.is_alive or it.id in self._crashed)
        self.workspace.folders.share({each.own_context.folder for each in lately_alive})

    def require_a_fair_network(self, failure: str) -> None:
        """Ends the run with no verdict if Winnow's network or full disk may excuse this failure."""
        members = (each for each in self.supervisor.members if each.id in self._crashed)
        crashed = {each.own_context.folder for each in members}
        self.share_folders()
        of_files = self.full_disks.doubt or self.workspace.folders.doubt(crashed)
        of_clocks = self.why_unfaithful() or self.clock.why_a_change_is_unseen()
        of_calls = self.proxy.why_to_blame() or self.network.why_unserved
        if why := of_calls or of_clocks or of_files:
            raise ControllerError(f"{failure}. That may be only because {why}", Reason.UNCONFIRMED)

    def learns_to_check_fairly(self) -> bool:
        """Whether Winnow's own check may have caused a violation, and will not do so again."""
        return False

    def restart_the_crashed(self) -> None:
        crashed, self._crashed, self.crash = self._crashed, [], None
        self.poller.excuse(-self._read_crashes_s)  # it may upset what comes next
        self._read_crashes_s = 0.0
        for member in crashed:
            self.supervisor.start(member.machine, member.name)

    def stop(self) -> None:
        self.poller.urgent.clear()  # what the replicas say from now on is no part of the run
        for member in self.supervisor.members:
            member.kill()
        for member in self.supervisor.members:
            self._cut_connections(member)
            member.await_end()
        self.proxy.close()
        self.clock.close()

    def never_upgraded(self) -> list[str]:
        """The names of the replicas' processes that have run only as the old build."""
        members = [member for replica in self.replicas for member in replica.members.values()]
        upgraded = {each.id.name for each in members if each.build is self.target}
        owed = (it.id.name for it in members if "controller-upgrade" not in it.spec.spared)
        return sorted({*owed} - upgraded)

    def leads(self, process: ProcessId) -> bool:
        """Whether a process is a leader: the master of the switches, or the latest to log that it
        has won a role, such as leader of the controller's database.
        """
        is_master = process.machine == self.network.leading_replica()
        is_controller = process.name == self.layout.controller
        return (is_master and is_controller) or process in self._office_holders.values()

    @property
    def now_s(self) -> float:
        return self.poller.now_s

    @property
    def seen_cpu_ns(self) -> int:
        """The controller's CPU time as of the latest look at whether it is idle. If two looks find
        the same, it has not run between them.
        """
        processes = (member.process for member in self.supervisor.members)
        return self.clock.seen_cpu_ns + sum(each.seen_cpu_ns for each in processes if each)

    def is_judged(self) -> bool:
        """Whether it is fair to check the invariants now: a majority of the replicas is healthy,
        no control channel is down or slow, no link is lossy, and no disk is full.
        """
        is_hindered = self.cut_channels or self.exchange.conditions.is_slow
        is_faulty = self.full_disks.members or self.network.wiring.lossy_ends
        return not (is_hindered or is_faulty) and self.has_majority()

    @property
    def are_all_in_service(self) -> bool:
        return all(map(self.is_in_service, range(len(self.machines))))

    def is_healthy(self, number: int) -> bool:
        """Whether the replica is running and ready, and can reach its peers and the switches."""
        is_connected = self.control_ports[number].has_any
        return self.is_reachable(number) and self.replicas[number].is_ready and is_connected

    def is_reachable(self, number: int) -> bool:
        """Whether the machine is not crashed, paused, out of room or cut off by a partition."""
        has_fellows = len(self.supervisor.members) > 1
        is_partitioned = has_fellows and self.exchange.conditions.is_cut_off(number)
        is_full = any(each.id.machine == number for each in self.full_disks.members)
        return self.machines[number].is_running and not (is_partitioned or is_full)

    def is_in_service(self, machine: int) -> bool:
        """Whether this replica or other machine is running and ready, and is on neither side of any
        partition.
        """
        conditions = self.exchange.conditions
        is_running = self.is_reachable(machine) and self.machines[machine].is_ready
        return is_running and not conditions.is_cut_at_all(machine)

    def is_answerable(self, machine: int) -> bool:
        """Whether the target's own invariants must hold on this machine: it is in service, or would
        be but for a split that has left it among the majority.
        """
        if machine in self.presumed_loading:
            return False
        if self.is_in_service(machine):
            return True
        everyone, conditions = set(range(len(self.replicas))), self.exchange.conditions
        reachable = set(filter(self.is_reachable, everyone))
        if not (machine in reachable and self.machines[machine].is_ready):
            return False
        running = {each.id.machine for each in self.supervisor.members if each.is_running}
        side = conditions.side_of(machine, set(filter(self.wiring.has_taken_part, running)))
        has_majority = 2 * len(side & reachable) > len(everyone)
        return has_majority and conditions.cut_from(machine) <= everyone - side

    def answerable_for(self, invariant: DeclaredInvariant) -> list[int]:
        on = machines_for(invariant.on, self.target) if invariant.command else None
        return list(filter(self.is_answerable, on or range(len(self.machines))))

    def is_whole(self) -> bool:
        is_clear = not (self.cut_channels or self.exchange.conditions.are_any)
        return is_clear and all(map(self.is_healthy, range(len(self.replicas))))

    def has_majority(self) -> bool:
        return self.is_majority(self.is_healthy)

    def is_majority(self, counts: Callable[[int], bool]) -> bool:
        """Whether a majority of the replicas pass the test `counts` and can all reach each other.

        If the target file has a `members` command, which lists who has a vote in each cluster, they
        must also be a majority of each such list. A replica counts only while it can reach a
        majority of each group of machines that the replicas need.
        """
        everyone = frozenset(range(len(self.replicas)))
        counted = {each for each in everyone if counts(each) and self._has_its_services(each)}
        most_connected = self.exchange.conditions.most_connected
        return all(
            2 * most_connected(group & counted) > len(group) for group in (everyone, *self.voters)
        )

    def _has_its_services(self, replica: int) -> bool:
        conditions = self.exchange.conditions
        for group in self.layout.services:
            reached = frozenset(filter(self.is_reachable, group - conditions.cut_from(replica)))
            if 2 * conditions.most_connected(reached) <= len(group):
                return False
        return True

    def why_a_store_may_be_out(self) -> str:
        """Names a group of machines that the replicas call and that has no majority, or is ""."""
        groups = self.layout.groups
        for name in self.target.machines:
            group = [number for number, each in enumerate(groups) if each == name]
            is_out = 2 * sum(map(self.is_reachable, group)) <= len(group)
            if is_out and any(map(self.wiring.is_called_by_a_replica, group)):
                return (
                    f'the replicas call the machines "{name}", and had lost most of those (if they '
                    "cannot do without them, say so in `needs`)"
                )
        return ""

    def may_judge(self, invariant: DeclaredInvariant) -> bool:
        if not self.answerable_for(invariant):
            return False
        if invariant.needs == "majority":
            return self.has_majority()
        if invariant.needs == "uncut-majority":
            return self.has_majority() and not self.exchange.conditions.are_any
        everyone = (number for number, machine in enumerate(self.machines) if machine.members)
        return self.is_whole() and all(map(self.is_in_service, everyone))

    def is_hindered(self, machine: int) -> bool:
        """Whether a fault may rightly keep this machine from becoming ready. A member of a
        replicated database, for example, is not ready until it has found a majority.
        """
        conditions = self.exchange.conditions
        is_free = self.is_reachable(machine) and not conditions.is_cut_at_all(machine)
        return conditions.is_slow or not (is_free and self.is_majority(self.is_reachable))
