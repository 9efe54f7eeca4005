"""The loop that moves messages between a controller and the emulated network.

One thread does the work, and only when the caller calls `run_once`. Say that a link fails:

1. `inputs.act` takes the link down, and the two switches each have a PORT_STATUS to send.
2. The exchange records those messages, and the gate lets them through to the replicas' sockets.
3. A later `run_once` reads the master's FLOW_MODs from a socket. They too pass the exchange and
   the gate, and then change the switches' tables.
4. A later one finds nothing to read, and every thread of the controller asleep. The testbed then
   `is_still`, and counts the time as idle. Enough idle time ends the wait for the controller.
5. While it stays still, each `run_once` skips some time instead of waiting (see clock/).
"""

from collections import defaultdict
from collections.abc import Callable, Hashable
from math import inf

from msgspec.structs import replace

from winnow.testbed.channels.addresses import ProcessId
from winnow.testbed.channels.control import ControlPort
from winnow.testbed.channels.poller import Stalls
from winnow.testbed.clock.speeds import LONGEST_HURRIED_STEP_S, speeds_for
from winnow.testbed.deployment import Deployment
from winnow.testbed.errors import StartError
from winnow.testbed.judging.leaks import LeakWatch
from winnow.testbed.judging.log_watch import LogWatch
from winnow.testbed.policy import Moment
from winnow.testbed.processes.machine import Machine
from winnow.testbed.processes.member import CommandContext, Member
from winnow.testbed.processes.process import Process
from winnow.testbed.settling.spinning import SpinWatch
from winnow.trace.commands import CommandFate, add_fates, fate_of
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.processes import Readiness
from winnow.trace.targets.target import AT_ONCE
from winnow.trace.violation import Violation

# How long to wait before looking whether the controller is idle: at first, and at most.
_FIRST_LOOK_S = 0.0002
_LOOK_EVERY_S = 0.002
# Winnow serves its own timers, and reads log files, only between two skips of idle time. So the
# skips after a piece of work begin short, and grow to this share of the pause so far, up to a
# limit.
_SKIP_SHARE, _LONGEST_SKIP_S = 1 / 8, 0.02
# For how long a process that has logged a violation may rest before it exits, if that is to count
# as a crash. The JVM waits for 0.3 s.
_LAST_WORDS_S = 0.5


class Testbed(Deployment):
    """A running controller and its emulated network, with the event loop that moves their messages,
    and the operations that keep that loop going while they wait.
    """

    __test__ = False

    def __post_init__(self) -> None:
        super().__post_init__()
        # Whether every process was idle, with nothing to read, at the end of the last iteration.
        self.is_still = False
        self.has_started = False
        self._started_s = inf  # when the start-up ended
        self._sound_s = inf  # when a settle last found no violation
        self.has_probed = False  # with a probe that no recorded input would bring about again
        self.commands: dict[str, CommandFate] = {}  # of inputs
        self.inputs = 0
        self.command: Process | None = None  # the one that the loop is waiting for
        self.failed_commands: list[str] = []  # how each of the inputs' commands failed
        self.changed_s = 0.0  # when the controller last changed a switch
        self.slowed_s = 0.0  # the most that orderings can have put one clock behind another
        self.is_loading = False  # whether a restarted replica listens, but is not at work yet
        self.loading_s = 0.0  # for how long that has been so, in the whole run
        self._gained_s: dict[Hashable, float] = defaultdict(float)  # by each process's clock
        self.spin_watch = SpinWatch(self.target.check.grace_s, self.recording.warn)
        # The stalls from before any switch had a master or an entry, which only delayed the start.
        self._harmless_stalls = Stalls()
        self._wait_s = _FIRST_LOOK_S
        self._asleep_at_s = 0.0  # when the timekeeper last found every thread asleep
        self.watches_between_settles = False  # for messages that a replica leaves unread
        self._next_watch_s = 0.0
        self._hidden_deadlock = ""
        self._changes = 0
        self.network.follows_real_frames = self.options.follows_real_frames
        self._log_watch = LogWatch(self.target)
        self._leak_watch = LeakWatch(self.network, self.target)
        # The invariant of each violation that the run has carried on past, by its kind and place.
        self._overlooked: dict[tuple[str, str], str] = {}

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
        """Runs one iteration of the loop: it moves the messages that are ready, and if there are
        none, it waits a moment for some, or skips that time.
        """
        self._turn(longest_s)
        if self._log_watch.has_seen_any:
            self._hear_out()

    def _hear_out(self) -> None:
        """Lets a process that has logged a violation finish its stack, and exit if it is going to.
        A crash says more, and is reported in that case.
        """
        idle_at_s = self.quiet.idle_clock_s + _LAST_WORDS_S
        latest_s = self.now_s + _LAST_WORDS_S + self.target.check.grace_s
        while not self.crash and self.quiet.idle_clock_s < idle_at_s and self.now_s < latest_s:
            self._turn(latest_s - self.now_s)
        logged = self._log_watch.take_violation()
        if (logged.witnesses[0].kind, logged.witnesses[0].place) not in self._overlooked:
            self.crash = self.crash or logged

    def _note_output(self, process: ProcessId, line: str) -> None:
        super()._note_output(process, line)
        self._log_watch.saw(process, line)
        if self._log_watch.may_have_missed(line):
            self.why_blind = (
                f"replica {process.machine} logged a line that is too long to be searched for the "
                "patterns of `never` (log shorter lines)"
            )

    def note_input(self, line: Line) -> None:
        if self._seeks_real_leaks:
            has_rested = self.quiet.rest_s >= self.target.check.grace_s / 2 and self._is_fair()
            self._leak_watch.note_input(line, self.quiet.idle_clock_s, has_rested)

    def note_sound(self) -> None:
        """Notes that the network has settled, and has been judged to have no violation."""
        self._sound_s = self.now_s
        self.network.give_up_frames()
        if self._seeks_real_leaks:
            self._leak_watch.note_settled(self.quiet.idle_clock_s)

    @property
    def _seeks_real_leaks(self) -> bool:
        return self.network.follows_real_frames and self.checker.judges("isolation")

    def is_judged(self) -> bool:
        """Whether it is fair to check the invariants now: a majority of the replicas is healthy,
        and no control channel is down or slow.
        """
        is_hindered = self.cut_channels or self.exchange.conditions.is_slow
        return not is_hindered and self.has_majority()

    def _is_fair(self) -> bool:
        return self.is_judged() and not self.exchange.holds_any

    def _judge_real_leaks(self) -> None:
        leaks = self._leak_watch.leaks(self.quiet.idle_clock_s)
        leaks = tuple(each for each in leaks if (each.kind, each.place) not in self._overlooked)
        if leaks:
            self.crash = self.crash or Violation("isolation", leaks)

    def _turn(self, longest_s: float) -> None:
        poller = self.poller
        if self.tend():
            self.stir()
        began_s, skipped_s, was_still = poller.now_s, poller.skipped_s, self.is_still
        ready = self._wait(longest_s)
        if not (self.has_started or self.network.changes):
            self._harmless_stalls = poller.stalls
        if self.clock.speeds:
            self.slowed_s += (poller.now_s - began_s) * max(1, *self.clock.speeds.values())
            for process, speed in self.clock.speeds.items():
                self._gained_s[process] += (poller.now_s - began_s) * (speed - 1)
        self._note_loading(poller.now_s - began_s)
        if was_still:
            most_s = poller.skipped_s - skipped_s + _LOOK_EVERY_S
            self.quiet.idle_clock_s += min(poller.now_s - began_s, most_s)
        if ready:
            poller.serve(ready)
            self.tend()
            self.recording.check_for_flood()
            self.stir()
        if self.is_still and self.watches_between_settles and self.now_s >= self._next_watch_s:
            self._watch_for_deadlock()
        self.policy.tick(self.moment)
        if self.policy.orders.timers or self.clock.speeds:
            self._set_speeds()

    def _note_loading(self, passed_s: float) -> None:
        """A replica may listen at once, and load afterwards. Until it speaks, for `startup` at
        most, it has not started. A standby is not waited for, since it may never speak.
        """
        self.is_loading = False
        for port in self.control_ports:
            if not (port.may_be_loading and self.is_reachable(port.replica)):
                continue
            if port.may_stand_by and not self._is_needed_to_lead(port):
                port.loading_left_s = 0.0
            elif self.is_majority(self.is_reachable):  # or else it may be waiting for the others
                port.loading_left_s -= passed_s
                self.is_loading = True
        self.loading_s += passed_s if self.is_loading else 0.0

    def _is_needed_to_lead(self, port: ControlPort) -> bool:
        """Whether a replica was the last to serve the switches, and no other has been running
        since then. Whichever serves them next must then have been restarted, and silent until then,
        so to wait excuses no slow takeover.
        """
        if not self._served_last(port):
            return False
        until_s = port.served_until_s
        heirs = {it.number for it in self.replicas if it.main.started_s < until_s} - {port.replica}
        return not any(map(self.is_reachable, heirs))

    def _set_speeds(self) -> None:
        orders, everyone = self.policy.orders.timers, [it.id for it in self.supervisor.members]
        self.policy.orders.unhurried = {
            it.name for it in everyone if self._leads(it) and not self.is_in_service(it.machine)
        }
        self.policy.orders.is_starting_up = not self.has_started and self._is_any_starting()
        if not orders:
            self._gained_s.clear()
        self._write_off_lost_time(everyone)
        silent = (it for it in self.control_ports if not (self.has_started or it.has_spoken))
        # One that listens and is asleep may be waiting for a rival's vote.
        silent = (it for it in silent if not (it.has_been_reached and self.is_still))
        not_up = {ProcessId(it.replica, self.layout.controller) for it in silent}
        state = self.is_still, self.is_in_service, self._gained_s, not_up
        self.clock.set_speeds(speeds_for(orders, everyone, self._leads, *state))

    def _write_off_lost_time(self, everyone: list[ProcessId]) -> None:
        """A lease runs from the leader's last heartbeat that anyone heard. So a clock may never
        make up for the time that it has lost until then, even if its own process was out: that may
        yet read an old heartbeat, or start its timer anew.
        """
        heard = {it.name for it in everyone if self._leads(it) and self._may_be_heard(it)}
        for process in everyone:
            if process.name in heard:
                self._gained_s[process] = max(self._gained_s[process], 0.0)

    def _may_be_heard(self, process: ProcessId) -> bool:
        silences = self.exchange.conditions.silences
        others = (it.number for it in self.machines if it.number != process.machine)
        is_running = self.machines[process.machine].members[process.name].is_running
        return is_running and not all(silences(*process, other) for other in others)

    def _wait(self, longest_s: float) -> list[tuple[int, int]]:
        """Returns the sockets that are ready.

        If none is, it also finds out whether the controller is idle, and notes that in `is_still`.
        """
        poller = self.poller
        if self.proxy.awaits_a_death:  # to die is work too
            self.is_still = False
            return poller.wait(min(_LOOK_EVERY_S, longest_s))
        if self.clock.is_keeping_time:
            ready = poller.wait(0)
        else:
            ready = poller.wait(min(_LOOK_EVERY_S if self.is_still else self._wait_s, longest_s))
            self._wait_s = min(2 * self._wait_s, _LOOK_EVERY_S)
        if ready or longest_s <= 0:
            return ready
        poller.acknowledge()
        self.is_still = self._skip(longest_s) if self.clock.is_keeping_time else self._is_idle()
        return poller.wait(0)

    def _skip(self, longest_s: float) -> bool:
        """Lets some time pass on the controller's clock.

        If the controller is asleep, its clock is moved on, so that takes no real time. Returns
        whether the controller is idle.
        """
        is_timing_a_message = self.exchange.holds_any or self.exchange.conditions.is_slow
        skip_s = 0.0 if is_timing_a_message else _SKIP_SHARE * self.quiet.pause_s
        skip_s = min(max(skip_s, _LOOK_EVERY_S), _LONGEST_SKIP_S, longest_s)
        if any(speed > 1 for speed in self.clock.speeds.values()):
            skip_s = min(skip_s, LONGEST_HURRIED_STEP_S)
        # Flows that are due a moment apart must expire in that order, and not all at once.
        skip_s = min(skip_s, max(self.network.next_expiry_s - self.now_s, 0.0))
        if self.clock.pass_time(skip_s, _LOOK_EVERY_S, may_skip=self.is_still):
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

    def _is_any_starting(self) -> bool:
        """Whether a process has yet to get ready, listen or load, and still has time for that."""
        since_s = self.now_s - self.target.check.startup_s
        unheard = (it.replica for it in self.control_ports if not it.has_been_reached)
        starting = (*self.supervisor.unready(), *(self.replicas[it].main for it in unheard))
        return self.is_loading or any(
            each.started_s > since_s and not self._is_hindered(each.id.machine) for each in starting
        )

    def is_idle(self, number: int) -> bool:
        """Whether the processes of one machine have nothing to do."""
        machine = self.machines[number]
        heard = max(self.exchange.latest_at(~number, name) for name in machine.members)
        return machine.is_idle(heard)

    def _is_idle(self) -> bool:
        # To start is work too, however much CPU it takes.
        progress = (self.network.changes, self.inputs, self._is_any_starting() and self.now_s)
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
            port.dial(now_s)
        if network.next_expiry_s <= now_s:
            network.expire(now_s)
            self.exchange.send_from_switches(self.recording.next_position - 1)
        if self.exchange.conditions.are_any:
            self.exchange.take_arrivals()
        has_acted = self.exchange.follow_orders() or bool(self.poller.unflushed)
        if flushes:
            self.poller.flush()
        self.proxy.tend()
        if network.real_frames.strays and self._seeks_real_leaks and self._is_fair():
            self._judge_real_leaks()
        network.real_frames.strays.clear()
        if network.changes != self._changes:
            self._changes, self.changed_s = network.changes, now_s
            self.quiet.wrote()
        return has_acted

    def await_listening(self, number: int) -> bool:
        """Waits until a restarted replica accepts OpenFlow connections, and returns whether it
        does. It gets all of the target's `startup` time once, while no fault stands in its way.
        """
        controller, port = self.replicas[number].main, self.control_ports[number]
        is_free = not self._is_hindered(number)
        began_s = self.now_s if is_free and not port.is_overdue else controller.started_s
        while controller.is_running and not port.has_been_reached and not self.crash:
            if self.now_s > began_s + self.target.check.startup_s:
                port.is_overdue |= is_free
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
            return [each for each in unready if not self._is_hindered(each.id.machine)]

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
            if not (self.target.processes and self._is_hindered(replica.number)):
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

    @property
    def why_absent(self) -> str:
        """Names a restarted process that has not come back although it has had the time, or returns
        "". The other replicas may be a sound majority, but its return was never put to the test.
        """
        limit = f"within {self.target.check.startup_s:g} s"
        for member in self.supervisor.unready():
            if member.is_overdue:
                return f"{member} was not ready {limit}: {member.why_unready}"
        for port in self.control_ports:
            if port.is_overdue and not port.has_been_reached:
                return f"replica {port.replica} accepted no OpenFlow connection {limit}"
        return ""

    def _may_read(self, replica: int) -> bool:
        return self.is_in_service(replica) and not self._is_hindered(replica)

    def why_deadlock_is_hidden(self) -> str:
        """Names a replica that seemed deadlocked until it lost its connections, or returns ""."""
        self._watch_for_deadlock()
        return self._hidden_deadlock

    def _watch_for_deadlock(self) -> None:
        grace_s = self.target.check.grace_s
        self._next_watch_s = self.now_s + grace_s / 2
        for port in self.control_ports:
            if port.has_lost_unread(grace_s, self._may_read(port.replica)):
                self._hidden_deadlock = (
                    f"replica {port.replica} had read nothing from a switch for all of `grace` "
                    "when it lost its connections, so it may have been deadlocked"
                )

    @property
    def startup_left_s(self) -> float:
        """How much of `startup` the latest process to be restarted still has. It may listen at
        once and read only when it has loaded, so its silence until then is no sign of a deadlock.
        """
        latest_s = max(member.started_s for member in self.supervisor.members)
        if latest_s < self._started_s:
            return 0.0
        return max(latest_s + self.target.check.startup_s - self.now_s, 0.0)

    @property
    def are_all_in_service(self) -> bool:
        return all(map(self.is_in_service, range(len(self.machines))))

    def note_started(self) -> None:
        """Finds out, once all have started, which silence of a replica is no sign of a deadlock.

        One of several replicas may accept no switch until it leads. It may also greet them and
        read nothing, while another reads. Either is believed only if one does so from the start.
        """
        self.has_started, self._started_s = True, self.now_s
        ports = self.control_ports
        greet_only = [port.has_greeted_only for port in ports]
        for port in ports:
            port.may_greet_only = any(greet_only) and not all(greet_only)
        has_standbys = len(ports) > 1 and not all(port.is_serving for port in ports)
        for port in ports:
            port.may_stand_by = has_standbys

    def probe_replicas(self, at_once: int | None = None) -> list[ControlPort]:
        """Gives each replica that no fault hinders something to read. Returns their ports."""
        ports = [port for port in self.control_ports if self._may_read(port.replica)]
        for port in ports:
            port.probe(at_once, may_be_waiting=not self.are_all_in_service)
            self.has_probed = True
        return ports

    def warn_of_the_unread(self) -> None:
        """Call it before a fault that may end a deadlock, if no probe can be sent."""
        for port in self.control_ports if self.options.watches_out_grace else ():
            if self._may_read(port.replica) and port.has_left_any_unread:
                self.recording.warn(
                    f"a deadlock of replica {port.replica} is not ruled out: it had messages "
                    "unread before a fault, but may have been waiting for another machine"
                )

    def warn_of_the_restarted(self) -> None:
        """Call it when a violation has outlasted `grace`."""
        for member in (each.main for each in self.replicas):
            is_young = member.started_s > max(
                self._sound_s, self.now_s - self.target.check.startup_s
            )
            if is_young and member.is_alive and member.spec.ready == Readiness():
                self.recording.warn(
                    f"{member} had just been started again, and may still have been loading (a "
                    "`ready` condition would tell)"
                )

    def why_unread(self, probed: list[ControlPort]) -> str:
        """Names a replica that has yet to read its probe, or returns "". A standby need not read,
        but the last replica to serve the switches is no standby until another has taken over.
        To read is not enough if none of them speaks.
        """
        for port in [each for each in probed if not each.has_read_probe()]:
            if not port.is_standing_by or self._served_last(port):
                return f"replica {port.replica} had stopped reading from its switches"
        return "the controller has said nothing on its new connections" if self._is_mute() else ""

    def leaves_switches_waiting(self, port: ControlPort) -> bool:
        """Whether a replica that should serve the switches listens, but has no connection to any.
        Its listener's queue is then full, and there is nothing to send a probe on.
        """
        is_needed = self.are_all_in_service and (not port.may_stand_by or self._served_last(port))
        return (
            is_needed and port.has_been_reached and not (port.has_any or port.listener.was_refused)
        )

    def _is_mute(self) -> bool:
        """Whether no replica speaks to a switch any longer, though no fault stands in the way."""
        is_hindered = self.cut_channels or self.exchange.conditions.are_any
        if is_hindered or self.exchange.holds_any or self.target.openflow.own_switches:
            return False
        return self.are_all_in_service and all(port.is_mute for port in self.control_ports)

    def _served_last(self, port: ControlPort) -> bool:
        return port is max(self.control_ports, key=lambda each: each.served_until_s)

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
        return self._await_command(main.run(command, pid, context=context), is_overdue)

    def run_command_of(
        self, input_name: str, number: int, command: tuple[str, ...], is_refusable: bool = False
    ) -> Process:
        """Runs an input's command as `run_command` does, and notes how it has fared."""
        was_running = self.machines[number].is_running
        may_be_refused = is_refusable or not (self.is_whole() and self.are_all_in_service)
        process = self.run_command(number, command)
        if was_running or process.exit_status == 0:  # it may need a process that a fault has ended
            add_fates(self.commands, [(input_name, fate_of(process.exit_status, may_be_refused))])
        return process

    def _await_command(
        self, process: Process, is_overdue: Callable[[], bool] | None = None
    ) -> Process:
        def is_over() -> bool:
            return process.exit_status is not None or (is_overdue is not None and is_overdue())

        self.command = process
        try:
            self.run_until(is_over, inf if is_overdue else self.target.check.startup_s)
            self.memory.require_another_cause("a command of the target's", process.exit_status)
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
            steps.insert(0, (machine.main, self.target.prepare))
        for member, command in steps:
            if command and not self.crash:
                self.judge.let_go()
                self._run_prepare(member, command)

    def prepare_judge(self) -> None:
        if self.target.judge:
            lists = self.addresses.filled_lists(self.target.author.lists)
            self.judge.set_up(self.machines, lists, self._run_prepare)

    def _run_prepare(
        self, member: Member, command: tuple[str, ...], of_judge: CommandContext | None = None
    ) -> None:
        run = self._await_command(member.run(command, context=of_judge))
        if run.exit_status != 0 and not self.crash:
            whose = "the judge's " if of_judge else ""
            what = f"{whose}`prepare` {run.ending} for {member}. The end of its output:"
            raise StartError("\n".join([what, *run.tail]))

    @property
    def idle_invariants(self) -> tuple[str, ...]:
        """The names of the invariants that have judged nothing: the network has no hosts for them,
        their state was never seen, or their command was never run.
        """
        seen = {each.declared.name for each in self._state_invariants if each.has_had_a_value}
        names = (each.name for each in self.target.check.declared)
        # The defaults name the network's invariants even if Winnow has no network to look at.
        built_in = () if self.target.openflow.own_switches else self.checker.idle_invariants()
        return *built_in, *(name for name in names if name not in seen | self.commands_tried)

    def note_failed_command(self, warning: str) -> None:
        self.failed_commands.append(warning)
        self.recording.warn(warning)

    @property
    def warnings(self) -> tuple[str, ...]:
        idle = [
            f'invariant "{each.declared.name}" judged nothing: its state was never seen'
            for each in self._state_invariants
            if not each.has_had_a_value
        ]
        if self.checker.lacks_real_frames:
            idle.append(
                "every frame would go to the controller, so `blackhole` has seen none arrive (add "
                "`host-send` inputs)"
            )
        doubts = {log.doubt for member in self.supervisor.members for log in member._logs} - {""}
        others = (*self.proxy.complaints(), *self.network.warnings, *sorted(doubts))
        return (*self.recording.warnings, *others, *idle)

    def find_violation(self) -> Violation | None:
        """Checks the invariants at this moment, and returns a violation or None.

        Invariants that are checked by running a command take time, and are left out.
        """
        with self.stand_in.on_duty():
            found = self.checker.check()
        judged = (each for each in self._state_invariants if self.may_judge(each.declared))
        of_states = filter(None, (each.check(self.is_answerable) for each in judged))
        found = found or next(of_states, None)
        if not self._overlooked:
            return found
        witnesses = found.witnesses if found else ()
        still = {(each.kind, each.place) for each in witnesses}
        # Only the first violated invariant is found, so one that it hides may not have been mended.
        self._overlooked = {
            fault: invariant
            for fault, invariant in self._overlooked.items()
            if invariant in AT_ONCE or (found and (fault in still or invariant != found.invariant))
        }
        news = tuple(each for each in witnesses if (each.kind, each.place) not in self._overlooked)
        return replace(found, witnesses=news) if found and news else None

    def overlook(self, violation: Violation) -> None:
        """Ignores a violation from now until it is mended, so that the run can go on. Any process
        that had crashed is started again.
        """
        for each in violation.witnesses:
            self._overlooked[each.kind, each.place] = violation.invariant
        self.network.give_up_frames()
        crashed, self._crashed, self.crash = self._crashed, [], None
        for member in crashed:
            self.supervisor.start(member.machine, member.name)
