"""Waits for the network to become quiet after some inputs, and checks the invariants. We call this
a *settle*. It ends in one of three ways:

- *Sound*, as soon as the invariants hold and the controller has finished its work.
- *Violated*, if a violation is still there after `grace`. Time in which the machine gave the
  controller no core does not count, and a late violation gets half of `grace` to be mended. So does
  one that keeps changing, from the last time that the machine was overloaded.
- *Unjudged*, if the controller is still at work, or not connected, when Winnow gives up waiting.

Say that a controller needs 5 s of CPU for a link failure, `grace` is 2 s, and its last flow-mod
makes a loop. The invariants hold at 2 s, but that proves nothing, so the settle goes on and finds
the loop. If the controller needed a minute, the settle would end unjudged after 8 s.
"""

from collections.abc import Collection
from dataclasses import dataclass
from math import inf
from typing import NoReturn

from winnow.testbed.declared.commands import ask_for_voters, check_commands
from winnow.testbed.errors import StartError
from winnow.testbed.openflow.control import ControlPort
from winnow.testbed.pacing.strides import SHORTEST_S
from winnow.testbed.settling.grace import GraceClock
from winnow.testbed.settling.hosts import Hosts
from winnow.testbed.testbed import Testbed
from winnow.trace.outcome import Reason, RunOutcome
from winnow.trace.violation import Violation

# How many times `grace` to wait for a controller that is still at work, or that has had no core.
LONGEST_IN_GRACES = 4
# A controller that is idle for more of its time than this has no backlog of work.
_KEEPS_UP_IDLE_SHARE = 0.2
_PROBED_AT_ONCE_IN_MID_RUN = 16  # switches. Hundreds would hold a replica's heartbeats up
_STARVED = RunOutcome(Reason.SHORT_OF_CPU, "the controller was starved of CPU")
_CALL_WAITS = RunOutcome(
    Reason.UNCONFIRMED,
    "an invariant was violated while a call waited at a port that is closed, which Winnow had "
    "taken since its process was starting (have `ready` wait for that port)",
)


@dataclass(frozen=True)
class Settled:
    violation: Violation | None
    was_starved: bool = False  # the controller got so little CPU that its `grace` was not fair
    seen_s: float | None = None  # when a violation that outlasted `grace` was first seen as it is
    unjudged: RunOutcome | None = None  # why the lack of a violation proves nothing
    is_late: bool = False  # the violation came after all had seemed sound, within `least_s`


def obstacle(reason: Reason, detail: str) -> RunOutcome | None:
    """Gives a reason to the words that say why a run cannot be judged, if there are any."""
    return RunOutcome(reason, detail) if detail else None


def start_up(testbed: Testbed, quiet_s: float) -> Settled:
    """Starts the replicas, and waits until the switches have connected and the network is quiet."""
    for machine in testbed.machines:
        testbed.prepare(machine)
    testbed.share_folders()
    testbed.workspace.folders.note_prepared()
    testbed.prepare_judge()
    limit_s = testbed.target.check.startup_s
    deadline_s = testbed.poller.tick() + limit_s
    testbed.supervisor.start_together(testbed.supervisor.members)

    def is_decided() -> bool:
        has_died = not all(machine.is_running for machine in testbed.machines)
        is_ready = all(machine.is_ready for machine in testbed.machines)
        is_listening = all(port.has_been_reached for port in testbed.control_ports)
        return has_died or (is_ready and is_listening)

    testbed.run_until(is_decided, limit_s)
    _require_alive(testbed)
    if testbed.crash:  # it lives, but has logged a violation
        return Settled(testbed.crash)
    if_slow = "if it is only slow, raise `startup` under [check]"
    # A process that has not been started is only waiting for another, so that other one is shown.
    for member in sorted(testbed.supervisor.unready(), key=lambda each: each.is_due):
        what = f"{member} was not ready within {limit_s:g} s: {member.why_unready}"
        _fail(f"{what}. Mend its `ready`; {if_slow}", member.log_tail)
    for replica, port in zip(testbed.replicas, testbed.control_ports, strict=True):
        if not port.has_been_reached:
            omission, remedy = port.why_unreached
            what = f"replica {replica.number} {omission} within {limit_s:g} s"
            _fail(f"{what}. {remedy}; {if_slow}", replica.log_tail)
    # Routers with detours are correct before all their sessions are up. Some links may have none.
    wiring = testbed.wiring
    testbed.run_until(lambda: not wiring.has_links_without_a_session, testbed.target.check.grace_s)
    testbed.run_until(lambda: False, testbed.target.check.warmup_s)
    left_s = max(deadline_s - testbed.now_s, testbed.target.check.grace_s)
    settled = settle(testbed, quiet_s, grace_s=left_s, patience_s=left_s, awaits_warmup=True)
    # A session that has come up may fail again, as on a busy machine. Or it is closed for good.
    while wiring.has_lost_a_session and not (settled.violation or settled.unjudged):
        wait_s = min(deadline_s - testbed.now_s, testbed.target.check.grace_s)
        is_back = wait_s > 0 and testbed.run_until(lambda: not wiring.has_lost_a_session, wait_s)
        settled = settle(testbed, quiet_s, grace_s=left_s, patience_s=left_s, awaits_warmup=True)
        if not is_back:
            break
    if testbed.proxy.has_waiting_calls and not (settled.violation or settled.unjudged):
        testbed.run_until(lambda: not testbed.proxy.has_waiting_calls, limit_s)
        settled = settle(testbed, quiet_s, grace_s=left_s, patience_s=left_s, awaits_warmup=True)
    if not settled.violation:
        _require_alive(testbed)
    testbed.proxy.note_started(patience_s=limit_s)
    testbed.clock.note_started()
    return settled


def _require_alive(testbed: Testbed) -> None:
    for member in testbed.supervisor.members:
        if member.process and not member.is_alive:
            what = f"{member} {member.process.ending} while it was starting"
            _fail(what, member.log_tail, has_exited=True)


def _fail(what: str, log_tail: str, *, has_exited: bool = False) -> NoReturn:
    error = StartError(f"{what}. The end of its log:\n{log_tail or '(empty)'}")
    error.has_exited = has_exited
    raise error


def settle(
    testbed: Testbed,
    quiet_s: float,
    *,
    grace_s: float,
    patience_s: float,
    awaits_takeover: bool = False,
    awaits_warmup: bool = False,
    probes: bool = False,
    least_s: float = 0.0,
    is_hurried: bool = False,
) -> Settled:
    """Keeps messages moving until the controller has finished its work, and returns whether the
    invariants then hold.

    The controller has finished once it has been idle for `quiet_s`. It gets `grace_s` to mend a
    violation, and `patience_s` if it is still at work. `awaits_takeover` says that the master has
    just been cut off, so an election is to come. With `awaits_warmup`, the controller gets the
    target's `warmup` time again to set up a switch that has reconnected. The network is not called
    sound before `least_s`, however quiet it is. With `probes`, the replicas must also show that
    they are not deadlocked, and that they pass on the frames which the tables hand to them.
    If it `is_hurried`, all time counts towards `quiet_s` once the controller has begun to pause.
    """
    testbed.voters = ask_for_voters(testbed)
    has_waited_in_vain = not testbed.await_ready()
    clock = GraceClock(testbed, max(LONGEST_IN_GRACES * grace_s, 2 * patience_s))
    work = _WorkWatch(testbed, quiet_s)
    violation: Violation | None = None
    hosts, age = Hosts(testbed), _ViolationAge(testbed)
    has_commands = any(each.command for each in testbed.target.check.declared)
    looked_at, has_seemed_sound, worked_at_s = None, False, testbed.now_s
    violated_since_s = sound_since_s = seen_s = next_check_s = elapsed_s = 0.0
    while not testbed.crash:
        if clock.is_exhausted():
            stands = violation and hosts.have_given_up(violation, clock.elapsed_s())
            standing = violation if stands and age.has_had_its_chance(clock) else None
            return Settled(standing, was_starved=True, unjudged=_STARVED)
        # Until the time for its verdict has come, only an event can change what a settle does.
        left_s = (grace_s if violation else least_s if has_seemed_sound else 0.0) - elapsed_s
        testbed.run_once(left_s + SHORTEST_S if left_s > 0 else inf)
        elapsed_s = clock.elapsed_s()
        work.look(elapsed_s)
        is_still = testbed.is_still and not testbed.exchange.holds_any
        if not testbed.quiet.pause_s:
            worked_at_s = testbed.now_s
        pause_s = testbed.now_s - worked_at_s if is_hurried else testbed.quiet.pause_s
        is_quiet = is_still and pause_s >= quiet_s
        if not (is_quiet or elapsed_s >= min(grace_s, testbed.target.check.grace_s) / 2):
            continue
        if hosts.speak(elapsed_s, is_violated=violation is not None):
            continue
        if looked_at != (situation := _situation(testbed)):
            if elapsed_s < next_check_s:
                continue
            looked_at = situation
            checked_s = testbed.poller.stalls.checked_s
            found = testbed.referee.find_violation() if testbed.is_judged() else None
            # A slow check uses up none of `grace`, so the controller must get time between two.
            took_s = testbed.poller.stalls.checked_s - checked_s
            next_check_s = elapsed_s + min(took_s, testbed.target.check.grace_s / 2)
            testbed.poller.keep_up()
            if found != violation:
                violation, seen_s = found, testbed.now_s
                age.restart(elapsed_s)
        if violation is None:
            violated_since_s = elapsed_s
            is_overdue = elapsed_s - sound_since_s >= testbed.target.check.grace_s
            is_finished = is_quiet and not (awaits_takeover and _lacks_master(testbed))
            if elapsed_s < least_s:
                has_seemed_sound |= is_finished
            elif has_commands and testbed.health.is_loading:
                continue  # a command might fail, and may have only one try
            elif is_finished or is_overdue or elapsed_s >= grace_s:
                unjudged = obstacle(Reason.DISCONNECTED, _why_unconnected(testbed))
                if unjudged and has_waited_in_vain:
                    return Settled(None, unjudged=unjudged)
                if not (unjudged or (is_hurried and is_quiet)):
                    unjudged = obstacle(Reason.STILL_WORKING, work.why_unfinished(elapsed_s))
                if not unjudged and awaits_warmup:
                    unjudged = obstacle(Reason.DISCONNECTED, _why_cold(testbed))
                if not unjudged and probes:
                    unjudged = obstacle(Reason.HANG, work.why_stuck())
                if not unjudged and probes and hosts.try_the_controller(elapsed_s):
                    sound_since_s, has_seemed_sound = elapsed_s, False
                    patience_s += elapsed_s
                    continue
                if not unjudged and testbed.is_judged():
                    return _judge_by_commands(testbed, clock, grace_s)
                if not unjudged or elapsed_s >= patience_s:
                    return Settled(None, unjudged=unjudged or _why_dead(testbed))
        else:
            sound_since_s = elapsed_s
            fair_s = testbed.target.check.grace_s / 2
            is_late = elapsed_s >= max(grace_s, violated_since_s + fair_s)
            is_late &= hosts.have_given_up(violation, elapsed_s)
            if is_late and age.has_had_its_chance(clock):
                if testbed.proxy.has_waiting_calls:
                    return Settled(None, unjudged=_CALL_WAITS)
                is_built_in = violation.invariant in testbed.target.check.invariants
                if is_built_in and (why := testbed.why_a_store_may_be_out()):
                    why = f'"{violation.invariant}" did not hold, but {why}'
                    return Settled(None, unjudged=RunOutcome(Reason.UNCONFIRMED, why))
                return Settled(violation, seen_s=seen_s, is_late=has_seemed_sound)
    return Settled(testbed.crash)


def _situation(testbed: Testbed) -> tuple[int, ...]:
    """Changes with all that the invariants rest on. Not all of it leaves a record: a flow entry may
    time out in silence, and a process may become ready.
    """
    answerable = map(testbed.is_answerable, range(len(testbed.machines)))
    return testbed.network.revision, testbed.recording.next_position, *answerable


def probe_in_mid_run(testbed: Testbed) -> list[ControlPort]:
    """Probes the replicas, unless a fault is in force for whose end a sound one might wait."""
    is_slowed = testbed.exchange.conditions.is_slow or testbed.exchange.holds_any
    if is_slowed or not testbed.are_all_in_service:
        return []
    return testbed.health.probe_replicas(at_once=_PROBED_AT_ONCE_IN_MID_RUN)


def _probe_during_a_fault(testbed: Testbed, victims: Collection[int]) -> None:
    """A replica that reads nothing now may rightly be waiting for the fault to end. So it is only
    suspected, and costs the run its verdict if it loses its connections before it has read.
    """
    probed = testbed.health.probe_replicas(_PROBED_AT_ONCE_IN_MID_RUN, victims)
    if not probed:
        return
    grace_s = testbed.target.check.grace_s
    clock = GraceClock(testbed, LONGEST_IN_GRACES * grace_s)
    while (probed := [it for it in probed if not it.has_read_probe()]) and not testbed.crash:
        if (left_s := grace_s - clock.elapsed_s()) <= 0 or clock.is_exhausted():
            break
        testbed.run_once(left_s + SHORTEST_S)
    for port in probed:
        port.suspect()


def look_for_deadlock(testbed: Testbed, victims: Collection[int]) -> Settled:
    """Probes the replicas in the middle of a run, before the `victims` are cut off. If one reads
    nothing, the run is unjudged.
    """
    probed = probe_in_mid_run(testbed)
    if not probed:
        _probe_during_a_fault(testbed, victims)
        return Settled(None)
    patience_s = LONGEST_IN_GRACES * testbed.target.check.grace_s + testbed.target.check.warmup_s
    patience_s += testbed.health.startup_left_s
    clock = GraceClock(testbed, 2 * patience_s)
    to_send = sum(port.probes_to_send for port in probed)
    unsent, options = {port: port.probes_to_send for port in probed}, testbed.options
    # A search's replay ignores the answer, and to probe every connection before every fault takes
    # a quarter of a long replay on 1,600 switches. So the first batch stands for the rest.
    is_sampled = to_send and not (options.watches_out_grace or options.probes or options.real_time)
    while (why := testbed.health.why_unread(probed)) and not testbed.crash:
        if is_sampled and all(it.probes_to_send < unsent[it] for it in probed if unsent[it]):
            testbed.stir()
            testbed.run_until(lambda: testbed.is_still, testbed.quiet.patient_s)
            break
        is_late, left = clock.elapsed_s() >= patience_s, sum(it.probes_to_send for it in probed)
        # The probes go in batches, each after the last was read. That may take many ticks.
        if left < to_send and (is_late or clock.is_exhausted()):
            to_send, clock = left, GraceClock(testbed, 2 * patience_s)
            continue
        if is_late:
            return Settled(None, unjudged=RunOutcome(Reason.HANG, why))
        if clock.is_exhausted():
            return Settled(None, was_starved=True, unjudged=_STARVED)
        testbed.run_once()
    return Settled(None)


def _judge_by_commands(testbed: Testbed, clock: GraceClock, grace_s: float) -> Settled:
    def elapsed_s() -> float:
        return inf if clock.is_exhausted() else clock.elapsed_s()

    violation = check_commands(testbed, elapsed_s, grace_s)
    if isinstance(violation, str):
        return Settled(None, unjudged=obstacle(Reason.INVARIANT_FAILED, violation))
    if violation and clock.is_exhausted() and not testbed.crash:
        too_slow = RunOutcome(Reason.INVARIANT_FAILED, "the invariants' commands took too long")
        return Settled(None, was_starved=True, unjudged=too_slow)
    if violation and testbed.proxy.has_waiting_calls and not testbed.crash:
        return Settled(None, unjudged=_CALL_WAITS)
    if not violation:
        testbed.referee.note_sound()
    return Settled(violation, unjudged=_why_dead(testbed))


def is_violated(testbed: Testbed) -> bool:
    """Whether an invariant is violated at this moment, though the controller may be about to mend
    it.
    """
    return testbed.is_judged() and testbed.referee.find_violation() is not None


def _lacks_master(testbed: Testbed) -> bool:
    if not testbed.target.controls_switches:
        return False  # Winnow cannot see who is master of the target's own switches
    master = testbed.network.leading_replica()
    return testbed.has_majority() and (master is None or not testbed.is_healthy(master))


def _why_unconnected(testbed: Testbed) -> str:
    """Says why the switches are not connected to the controller although no fault stands in the
    way, or returns "". The invariants then cannot be checked, and the run must not be called clean.
    """
    if testbed.is_majority(testbed.is_reachable) and not testbed.has_majority():
        for member in testbed.supervisor.unready():
            is_excused = testbed.cuts_that_excuse_the_unready() and not member.is_overdue
            return "" if is_excused else f"{member} was not ready: {member.why_unready}"
        return "the switches could not stay connected to a majority of the replicas"
    if 2 * sum(port.is_flapping for port in testbed.control_ports) > len(testbed.control_ports):
        return "the switches could not stay connected to a majority of the replicas"
    protocol = testbed.target.protocol.name
    return f"the controller has said nothing in {protocol}" if _is_mute(testbed) else ""


def _is_mute(testbed: Testbed) -> bool:
    has_spoken = any(port.has_spoken for port in testbed.control_ports)
    return testbed.target.controls_switches and not has_spoken


def _why_dead(testbed: Testbed) -> RunOutcome | None:
    if testbed.excused_exit and not testbed.has_majority():
        why = f"{testbed.excused_exit}, and with no majority left the invariants do not apply"
        return RunOutcome(Reason.DISCONNECTED, why)
    if frozenset() in testbed.voters:
        why = "the `members` command failed, so it is not known whether the invariants apply"
        return RunOutcome(Reason.INVARIANT_FAILED, why)
    return None


def _why_cold(testbed: Testbed) -> str:
    opened_s = max((port.last_opened_s for port in testbed.control_ports), default=-inf)
    is_cold = testbed.now_s - opened_s < testbed.target.check.warmup_s
    return "switches kept connecting anew, so its `warmup` never ended" if is_cold else ""


class _ViolationAge:
    """Keeps a violation from being blamed on a controller that an overloaded machine still upsets.

    While Winnow has no core, the switches and hosts answer late. That is a fault like any other: a
    controller may take its hosts for gone, and withdraw their routes. So it is not enough to leave
    that time out of `grace`. The controller must have had half of `grace` since the last such
    fault, unless it has been content to leave the violation as it is for that long.
    """

    def __init__(self, testbed: Testbed) -> None:
        self._testbed = testbed
        self.restart(0.0)

    def restart(self, elapsed_s: float) -> None:
        """Notes that the violation has changed."""
        self._since_s, self._idle_then_s = elapsed_s, self._testbed.quiet.idle_clock_s

    def has_had_its_chance(self, clock: GraceClock) -> bool:
        elapsed_s, fair_s = clock.elapsed_s(), self._testbed.target.check.grace_s / 2
        idle_s = self._testbed.quiet.idle_clock_s - self._idle_then_s
        if elapsed_s - self._since_s < fair_s:
            # Winnow and the replicas of a large network may take the cores from each other. That
            # excuses only a violation which keeps changing, or an endless loop would excuse any.
            return elapsed_s - max(clock.upset_at_s, clock.cramped_at_s) >= fair_s
        has_rested = idle_s >= _KEEPS_UP_IDLE_SHARE * fair_s
        is_content = has_rested and not self._testbed.spin_watch.may_have_looped  # that seems idle
        return is_content or elapsed_s - clock.upset_at_s >= fair_s


class _WorkWatch:
    """Tells a controller that is in the middle of its work from one that is merely never silent.

    Traffic between replicas may never stop, and be too irregular to be recognised as heartbeats. So
    this watches only what can still change the verdict: writes to the switches, and how busy the
    CPU is.
    """

    def __init__(self, testbed: Testbed, quiet_s: float) -> None:
        self._testbed = testbed
        self._quiet_s = quiet_s
        self._window_s = testbed.target.check.grace_s / 2
        self._mark = (testbed.now_s, testbed.quiet.idle_clock_s)
        self._began_s = 0.0  # its work cannot begin before it has first spoken
        self._idle_share = 1.0  # how much of the latest window the controller was idle
        self._probed: list[ControlPort] | None = None

    def look(self, elapsed_s: float) -> None:
        if _is_mute(self._testbed):
            self._began_s = elapsed_s
        now_s, idle_s = self._testbed.now_s, self._testbed.quiet.idle_clock_s
        marked_s, idle_then_s = self._mark
        if now_s - marked_s >= self._window_s:
            self._idle_share = (idle_s - idle_then_s) / (now_s - marked_s)
            self._mark = (now_s, idle_s)

    def why_unfinished(self, elapsed_s: float) -> str:
        testbed = self._testbed
        if testbed.is_still and testbed.quiet.rest_s >= self._quiet_s:
            return ""
        target = testbed.target
        if self._idle_share > _KEEPS_UP_IDLE_SHARE:
            # It writes on a timer. If that goes on for long and breaks nothing, we stop waiting for
            # it.
            if elapsed_s - self._began_s >= (LONGEST_IN_GRACES - 1) * target.check.grace_s:
                testbed.quiet.is_restless = True
                testbed.recording.warn("the controller never stops changing the switches' tables")
            if testbed.quiet.is_restless:
                return ""
        remedy = "raise `startup` or `grace`"
        return f"the controller was still at work after {elapsed_s:.0f} s ({remedy})"

    def why_stuck(self) -> str:
        """Probes the replicas at the first call, and names one that has not read its probe yet."""
        if self._probed is None:
            self._probed = self._testbed.health.probe_replicas()
        return self._testbed.health.why_unread(self._probed)
