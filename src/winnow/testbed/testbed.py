"""The loop that moves messages between a controller and the emulated network.

One thread does the work, and only when the caller calls `run_once`. Say that a link fails:

1. `inputs.act` takes the link down, and the two switches each have a PORT_STATUS to send.
2. The exchange records those messages, and the gate lets them through to the replicas' sockets.
3. A later `run_once` reads the master's FLOW_MODs from a socket. They too pass the exchange and
   the gate, and then change the switches' tables.
4. A later one finds nothing to read, and every thread of the controller asleep. The testbed then
   `is_still`, and counts the time as idle. Enough idle time ends the wait for the controller.
5. While it stays still, each `run_once` skips some time instead of waiting (see clock/).

What a replica's silence means is decided in health/, and what is violated in judging/.
"""

from collections.abc import Callable
from math import inf
from pathlib import Path

from winnow.testbed.deployment import Deployment
from winnow.testbed.errors import StartError
from winnow.testbed.health.spinning import SpinWatch
from winnow.testbed.health.watch import HealthWatch
from winnow.testbed.openflow.phases import Phase, Sign
from winnow.testbed.pacing.overload import OverloadRelief
from winnow.testbed.pacing.steering import ClockSteering
from winnow.testbed.pacing.strides import SHORTEST_S, Stride, Strides
from winnow.testbed.policy import Moment
from winnow.testbed.processes.machine import Machine
from winnow.testbed.processes.member import CommandContext, Member
from winnow.testbed.processes.process import Process
from winnow.testbed.system.poller import Stalls
from winnow.testbed.verdict.referee import Referee
from winnow.testbed.wire.turns import Turns
from winnow.trace.commands import CommandFate, add_fates, fate_of
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.target import Target

# How long to wait before looking whether the controller is idle. It doubles with each look.
_FIRST_LOOK_S = 0.0002
_LONGEST_SLEEP_S = 0.1  # the most real time between two looks that may count as idle
# For how long a process that has logged a violation may rest before it exits, if that is to count
# as a crash. The JVM waits for 0.3 s.
LAST_WORDS_S = 0.5


class Testbed(Deployment):
    """A running controller and its emulated network, with the event loop that moves their messages,
    and the operations that keep that loop going while they wait.
    """

    __test__ = False

    def __post_init__(self) -> None:
        super().__post_init__()
        # Whether every process was idle, with nothing to read, at the end of the last iteration.
        self.is_still = False
        self.commands: dict[str, CommandFate] = {}  # of inputs
        self.inputs = 0
        self.before_each_iteration: Callable[[], None] | None = None
        self.failed_commands: list[str] = []  # how each of the inputs' commands failed
        self.changed_s = 0.0  # when the controller last changed a switch
        self.spin_watch = SpinWatch(self.target.check.grace_s, self.recording.warn)
        # The stalls from before any switch had a master or an entry, which only delayed the start.
        self._harmless_stalls = Stalls()
        self._wait_s = _FIRST_LOOK_S
        self._asleep_at_s = 0.0  # when the timekeeper last found every thread asleep
        self._seen_cpu_ns: int | None = None  # if the last iteration found the controller idle
        self._changes = 0
        self._strides, self._stride = Strides(self), Stride(SHORTEST_S, SHORTEST_S)
        self.health = HealthWatch(self)
        self.referee = Referee(self)
        self.steering = ClockSteering(self, self.health)
        self.relief = OverloadRelief(self)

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
        """Runs one iteration of the loop: it moves the messages that are ready, and if there are
        none, it waits a moment for some, or skips that time.
        """
        if self.before_each_iteration:
            self.before_each_iteration()
        self._iterate(longest_s)
        if self.log_watch.has_seen_any:
            self._hear_out()

    def _hear_out(self) -> None:
        """Lets a process that has logged a violation finish its stack, and exit if it is going to.
        A crash says more, and is reported in that case.
        """
        idle_at_s = self.quiet.idle_clock_s + LAST_WORDS_S
        latest_s = self.now_s + LAST_WORDS_S + self.target.check.grace_s
        while not self.crash and self.quiet.idle_clock_s < idle_at_s and self.now_s < latest_s:
            self._iterate(latest_s - self.now_s)
        self.referee.judge_log()

    def _iterate(self, longest_s: float) -> None:
        poller = self.poller
        poller.is_starting_up = not self.health.has_started
        turns = self.exchange.turns
        if self.tend() or (turns and turns.are_any_waiting):
            self.stir()
        began_s, skipped_s, was_still = poller.now_s, poller.skipped_s, self.is_still
        ready = self._wait(longest_s)
        if not (self.health.has_started or self.network.changes):
            self._harmless_stalls = poller.stalls
        self.steering.note_passed(poller.now_s - began_s)
        self.health.note_loading(poller.now_s - began_s)
        seen_cpu_ns = self._seen_cpu_ns
        self._seen_cpu_ns = self.seen_cpu_ns if self.is_still and not ready else None
        if was_still:
            # On a busy machine a look comes late. That time was idle too if the controller has not
            # run since the last one. Otherwise it may have spent it waiting for a core.
            most_s = _LONGEST_SLEEP_S if self._seen_cpu_ns == seen_cpu_ns else self._stride.real_s
            most_s += poller.skipped_s - skipped_s
            self.quiet.idle_clock_s += min(poller.now_s - began_s, most_s)
        self.referee.judge_outages()
        if ready:
            poller.serve(ready)
            self.tend()
            self.recording.check_for_flood()
            self.stir()
        if turns:
            self._take_turn(turns)
        if self.is_still:
            self.health.note_still()
        self.policy.tick(self.moment)
        if self.policy.orders.timers or self.clock.speeds:
            self.steering.set_speeds(self.is_still)
        self.relief.look(self.is_still, self._asleep_at_s)

    def _take_turn(self, turns: Turns) -> None:
        """Delivers the messages that are due in a steered run."""
        if self.exchange.send_on(turns.due(self.is_still, self.now_s)):
            turns.is_at_rest = False
            self.tend()
            self.stir()
        elif turns.are_any_waiting:
            self.stir()

    def _wait(self, longest_s: float) -> list[tuple[int, int]]:
        """Returns the sockets that are ready.

        If none is, it also finds out whether the controller is idle, and notes that in `is_still`.
        """
        poller = self.poller
        if self.proxy.awaits_a_death:  # to die is work too
            self.is_still = False
            return poller.wait(min(SHORTEST_S, longest_s))
        if self.clock.is_keeping_time:
            ready = poller.wait(0)
        elif self.is_still:
            self._stride = self._strides.choose(longest_s, is_still=True)
            ready = poller.wait(min(self._stride))
        else:
            ready = poller.wait(min(self._wait_s, longest_s))
        self._wait_s = min(2 * self._wait_s, SHORTEST_S)
        if ready or longest_s <= 0:
            return ready
        poller.acknowledge()
        self.is_still = self._skip(longest_s) if self.clock.is_keeping_time else self._is_idle()
        if self.is_still and self.options.untraced:  # the timekeeper does not see that one
            self.is_still = self._is_idle()
        return poller.wait(0)

    def _skip(self, longest_s: float) -> bool:
        """Lets some time pass on the controller's clock.

        If the controller is asleep, its clock is moved on, so that takes no real time. Returns
        whether the controller is idle.
        """
        turns = self.exchange.turns
        is_gathering = turns is not None and turns.gathers_until_s > self.now_s
        if turns and turns.are_any_waiting:
            until_s = turns.gathers_until_s if is_gathering else turns.overdue_s
            longest_s = min(longest_s, max(until_s - self.now_s, 0.0))
        self._stride = self._strides.choose(longest_s, self.is_still)
        if self.clock.pass_time(*self._stride, may_skip=self.is_still or is_gathering):
            self._asleep_at_s = self.now_s
            self.spin_watch.note_asleep()
            return True
        # A replica that spins is never asleep. No time is skipped then, but settles must end.
        return self.now_s - self._asleep_at_s > self.target.check.grace_s / 4 and self._is_idle()

    def stir(self) -> None:
        """Notes that the controller has been given something to do, so it no longer counts
        as idle.
        """
        self.is_still = False
        self._wait_s = _FIRST_LOOK_S

    def run_until(self, is_done: Callable[[], bool], longest_s: float) -> bool:
        """Runs the loop until `is_done()`. Returns False if time ran out or a replica crashed
        first.
        """
        deadline_s = self.poller.tick() + longest_s
        while not is_done():
            if self.crash or self.now_s >= deadline_s:
                return False
            self.run_once(deadline_s - self.now_s)
        return True

    def is_idle(self, number: int) -> bool:
        """Whether the processes of one machine have nothing to do."""
        machine = self.machines[number]
        heard = (self.exchange.latest_at(~number, name) for name in machine.members)
        return machine.is_idle(max(heard, default=0))

    def _is_idle(self) -> bool:
        # To start is work too, however much CPU it takes.
        progress = (self.network.changes, self.inputs, self.health.is_any_starting() and self.now_s)
        everyone = range(len(self.machines))
        return self.spin_watch.are_idle(everyone, self.is_idle, progress, self.now_s)

    def tend(self, *, flushes: bool = True) -> bool:
        """Starts processes, dials, expires flows and releases messages where that is due, and sends
        what has been written to the sockets. Returns whether anything was sent.

        Inputs that go in together are flushed together. Each socket is then written once, so the
        order in which a replica reads them does not depend on when it gets a core.
        """
        now_s, network = self.poller.now_s, self.network
        self.supervisor.tend(now_s)
        for port in self.control_ports:
            port.tend(now_s)
        if network.next_expiry_s <= now_s:
            network.expire(now_s)
            self.exchange.send_from_switches(self.recording.next_position - 1)
        if self.exchange.conditions.are_any:
            self.exchange.take_arrivals()
        if self.exchange.reordering.batches:
            self.exchange.hand_to_switches(self.exchange.reordering.take_due(now_s))
        has_acted = self.exchange.follow_orders() or bool(self.poller.unflushed)
        if flushes:
            self.poller.flush()
        self.proxy.tend()
        self.referee.judge_real_leaks()
        self.referee.judge_outages()
        if network.changes != self._changes:
            self._changes, self.changed_s = network.changes, now_s
            self.quiet.wrote()
        return has_acted

    def await_listening(self, number: int) -> bool:
        """Waits until a restarted replica accepts OpenFlow connections, and returns whether it
        does. It gets all of the target's `startup` time once, while no fault stands in its way.
        """
        controller, port = self.replicas[number].main, self.control_ports[number]
        is_free = not self.is_hindered(number)
        is_overdue = port.health.phase is Phase.OVERDUE
        began_s = self.now_s if is_free and not is_overdue else controller.started_s
        while controller.is_running and not port.has_been_reached and not self.crash:
            if self.now_s > began_s + self.target.check.startup_s:
                if is_free:
                    port.health.saw(Sign.TIMES_OUT)
                break
            self.run_once()
        return port.has_been_reached

    def await_ready(self) -> bool:
        """Waits until restarted processes are ready, except those that a fault keeps from getting
        ready. Returns False if one of them was still not ready at the target's `startup` time
        limit.
        """
        startup_s = self.target.check.startup_s

        def awaited() -> list[Member]:
            unready = (each for each in self.supervisor.unready() if not each.is_overdue)
            return [each for each in unready if not self.is_hindered(each.id.machine)]

        is_in_vain = not (self.run_until(lambda: not awaited(), startup_s) or self.crash)
        if is_in_vain and not self.cuts_that_excuse_the_unready():
            for member in awaited():
                member.is_overdue = True
                why = member.why_unready
                self.recording.warn(f"{member} was not ready in {startup_s:g} s: {why}")
            return False
        for replica in self.replicas:
            # A controller may listen for switches only once it has reached its store, which a fault
            # can prevent.
            if not (self.target.processes and self.is_hindered(replica.number)):
                self.await_listening(replica.number)
        return True

    def cuts_that_excuse_the_unready(self) -> list[Line]:
        """The partitions of one channel or process that cut some traffic, if a restarted process is
        not ready. It may keep voting for a leader that it hears on one channel, and not on another.
        """
        if all(each.is_overdue for each in self.supervisor.unready()):
            return []
        cuts = self.exchange.conditions.narrow_cuts
        return [it for it in cuts if self.wiring.is_in_use(it)]

    def run_command(
        self,
        number: int,
        command: tuple[str, ...],
        is_overdue: Callable[[], bool] | None = None,
        context: CommandContext | None = None,
    ) -> Process:
        """Runs a command for a replica or other machine, and keeps messages moving until it ends.

        It is killed once `is_overdue()`, or by default at the target's `startup` time limit.
        """
        main, pid = self.machines[number].main, None
        # A command with {pid} may send a signal. If that came before the controller had installed
        # its handlers, it would kill it, and Winnow would report a crash that it had caused itself.
        wants_pid = any("{pid}" in word for word in command)
        if wants_pid and (number >= len(self.replicas) or self.await_listening(number)):
            pid = next(iter(main.pids()), None)
        self.share_folders()
        process = self._await_command(main.run(command, pid, context=context), is_overdue)
        self.share_folders()
        return process

    def run_command_of(
        self, input_name: str, number: int, command: tuple[str, ...], is_refusable: bool = False
    ) -> Process:
        """Runs an input's command as `run_command` does, and notes how it has fared."""
        was_running = self.machines[number].is_running
        may_be_refused = is_refusable or not (self.is_whole() and self.are_all_in_service)
        self._let_servers_end(inf)  # it may ask for a reload, in any way and on any machine
        process = self.run_command(number, command)
        self._let_servers_end(self.target.check.grace_s)
        if was_running or process.exit_status == 0:  # it may need a process that a fault has ended
            add_fates(self.commands, [(input_name, fate_of(process.exit_status, may_be_refused))])
        return process

    def _let_servers_end(self, within_s: float) -> None:
        for member in self.supervisor.members:
            member.let_servers_end(within_s)

    def _await_command(
        self, process: Process, is_overdue: Callable[[], bool] | None = None
    ) -> Process:
        def is_over() -> bool:
            return process.exit_status is not None or (is_overdue is not None and is_overdue())

        self.command = process
        try:
            self.run_until(is_over, inf if is_overdue else self.target.check.startup_s)
            self.require_its_own_exit("a command of the target's", process)
        finally:
            self.command = None
            process.end()
        return process

    def prepare(self, machine: Machine, process: str | None = None) -> None:
        """Runs the `prepare` commands that fill empty state folders, for one process or a whole
        machine.
        """
        steps = [(each, each.spec.prepare) for each in machine.named(process)]
        if process is None and machine in self.replicas:
            steps.insert(0, (machine.main, machine.main.build.prepare))
        for member, command in steps:
            if command and not self.crash:
                self.judge.let_go()
                self._run_prepare(member, command)

    def finish_booting(self) -> None:
        """Runs what a router that has just come up needs before its processes start."""

    def prepare_judge(self) -> None:
        if self.target.judge:
            lists = self.addresses.filled_lists(self.target.author.lists)
            self.judge.set_up(self.machines, lists, self._run_prepare, self.write_templates)

    def write_templates(self, build: Target, place_of: Callable[[str], Path]) -> None:
        """Fills in a build's `[routers.files]`, at the place of each machine's {state_dir}."""

    def _run_prepare(
        self, member: Member, command: tuple[str, ...], of_judge: CommandContext | None = None
    ) -> None:
        context = of_judge or member.own_context
        run = self._await_command(member.run(command, context=context, in_image=True))
        if run.exit_status != 0 and not self.crash:
            whose = "the judge's " if of_judge else ""
            what = f"{whose}`prepare` {run.ending} for {member}. The end of its output:"
            raise StartError("\n".join([what, *run.tail]))

    def note_failed_command(self, warning: str) -> None:
        self.failed_commands.append(warning)
        self.recording.warn(warning)

    @property
    def warnings(self) -> tuple[str, ...]:
        doubts = {log.doubt for member in self.supervisor.members for log in member.logs} - {""}
        others = (*self.proxy.complaints(), *self.network.warnings, *sorted(doubts))
        others += (*self.supervisor.warnings,)
        return (*self.recording.warnings, *others, *self.referee.warnings)
