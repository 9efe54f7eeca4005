"""Waits for the network to settle, and judges the invariants. There are three ways to end.

- *Sound*, as soon as the invariants hold and the controller has finished its work.
- *Violated*, if a violation is still there after `grace`. Time in which the machine gave the
  controller no core does not count, and a late violation gets half of `grace` to be mended.
- *Unjudged*, if the invariants hold only for now, or were never looked at, when patience runs out.

Say that a controller needs 5 s of CPU for a link failure, `grace` is 2 s, and its last flow-mod
makes a loop. The invariants hold at 2 s, but that says nothing, so the settle goes on and finds the
loop. If the controller needed a minute, the settle would end unjudged after 8 s.
"""

import os
from dataclasses import dataclass
from math import inf

from winnow.fabric.wiring import Place
from winnow.testbed.declared.commands import check_commands
from winnow.testbed.errors import StartError
from winnow.testbed.processes.idleness import cpu_waits_s
from winnow.testbed.testbed import Testbed
from winnow.trace.violation import Violation

# How many times `grace` to wait for a controller that is still at work, or that has had no core.
LONGEST_IN_GRACES = 4
# A controller that is idle for more of its time than this has no backlog of work.
_KEEPS_UP_IDLE_SHARE = 0.2
_STARVED = "the controller was starved of CPU"


@dataclass(frozen=True)
class Settled:
    violation: Violation | None
    was_starved: bool = False  # so badly that even the lengthened grace was not a fair one
    seen_s: float | None = None  # when a violation that outlasted `grace` was first seen as it is
    unjudged: str = ""  # why the lack of a violation proves nothing, if it does not
    is_late: bool = False  # the violation came after all had seemed sound, within `least_s`


def start_up(testbed: Testbed, quiet_s: float) -> Settled:
    """Starts the replicas, and waits for the switches to connect and the network to settle."""
    for machine in testbed.machines:
        testbed.prepare(machine)
    limit_s = testbed.target.check.startup_s
    deadline_s = testbed.poller.tick() + limit_s
    for machine in testbed.machines:
        testbed.supervisor.start(machine.number)

    def is_decided() -> bool:
        has_died = not all(machine.is_running for machine in testbed.machines)
        is_ready = all(machine.is_ready for machine in testbed.machines)
        return has_died or (
            is_ready and all(port.has_been_reached for port in testbed.control_ports)
        )

    testbed.run_until(is_decided, limit_s)
    _require_alive(testbed)
    _require_ready(testbed)
    _require_listening(testbed)
    testbed.run_until(lambda: False, testbed.target.check.warmup_s)
    left_s = max(deadline_s - testbed.now_s, testbed.target.check.grace_s)
    settled = settle(testbed, quiet_s, grace_s=left_s, patience_s=left_s, awaits_warmup=True)
    if not settled.violation:
        _require_alive(testbed)
    return settled


def _require_alive(testbed: Testbed) -> None:
    for member in testbed.supervisor.members:
        if member.process and not member.is_alive:
            raise StartError(
                f"{member} {member.process.ending} while it was starting. "
                f"The end of its log:\n{member.log_tail or '(empty)'}"
            )


def _require_ready(testbed: Testbed) -> None:
    # One that has not been started is only waiting for another, which is the one to show.
    for member in sorted(testbed.supervisor.unready(), key=lambda each: each.is_due):
        raise StartError(
            f"{member} was not ready within {testbed.target.check.startup_s:g} s: "
            f"{member.why_unready}. Mend its `ready`; if it is only slow, raise `startup` under "
            f"[check]. The end of its log:\n{member.log_tail or '(empty)'}"
        )


def _require_listening(testbed: Testbed) -> None:
    for replica, port in zip(testbed.replicas, testbed.control_ports, strict=True):
        if not port.has_been_reached:
            raise StartError(
                f"replica {replica.number} accepted no OpenFlow connection within "
                f"{testbed.target.check.startup_s:g} s. It must listen at 127.0.0.1 on "
                "{openflow_port}; if it is only slow, raise `startup` under [check]. "
                f"The end of its log:\n{replica.log_tail or '(empty)'}"
            )


def settle(
    testbed: Testbed,
    quiet_s: float,
    *,
    grace_s: float,
    patience_s: float,
    awaits_takeover: bool = False,
    awaits_warmup: bool = False,
    least_s: float = 0.0,
) -> Settled:
    """`patience_s` is how long to wait for a controller that is still at work.

    With `awaits_takeover`, the master has just been cut off, and an election is to come. With
    `awaits_warmup`, a switch that has connected again gets the target's `warmup` again. However
    quiet the network is, it is not called sound before `least_s`.
    """
    has_waited_in_vain = not testbed.await_ready()
    clock = _GraceClock(testbed, max(LONGEST_IN_GRACES * grace_s, 2 * patience_s))
    work = _WorkWatch(testbed, quiet_s)
    violation: Violation | None = None
    newcomers = _Newcomers(testbed)
    looked_at, has_seemed_sound = None, False
    violated_since_s = sound_since_s = seen_s = 0.0
    while not testbed.crash:
        testbed.run_once()
        elapsed_s = clock.elapsed_s()
        work.look()
        is_still = testbed.is_still and not testbed.exchange.holds_any
        is_quiet = is_still and testbed.quiet.pause_s >= quiet_s
        if not (is_quiet or elapsed_s >= min(grace_s, testbed.target.check.grace_s) / 2):
            continue
        if newcomers.announce(elapsed_s, is_violated=violation is not None):
            continue
        if looked_at != (testbed.network.changes, testbed.recording.next_position):
            looked_at = (testbed.network.changes, testbed.recording.next_position)
            found = testbed.find_violation() if is_judged(testbed) else None
            testbed.poller.keep_up()
            if found != violation:
                violation, seen_s = found, testbed.now_s
        if violation is None:
            violated_since_s = elapsed_s
            is_overdue = elapsed_s - sound_since_s >= testbed.target.check.grace_s
            is_finished = is_quiet and not (awaits_takeover and _lacks_master(testbed))
            if elapsed_s < least_s:
                has_seemed_sound |= is_finished
            elif is_finished or is_overdue or elapsed_s >= grace_s:
                unjudged = _why_unconnected(testbed)
                if unjudged and has_waited_in_vain:
                    return Settled(None, unjudged=unjudged)
                unjudged = unjudged or work.why_unfinished(elapsed_s)
                unjudged = unjudged or (_why_cold(testbed) if awaits_warmup else "")
                if not unjudged and is_judged(testbed):
                    return _judge_by_commands(testbed, clock, grace_s)
                if not unjudged or elapsed_s >= patience_s:
                    return Settled(None, unjudged=unjudged or _why_dead(testbed))
        else:
            sound_since_s = elapsed_s
            fair_s = testbed.target.check.grace_s / 2
            if elapsed_s >= max(grace_s, violated_since_s + fair_s):
                return Settled(violation, seen_s=seen_s, is_late=has_seemed_sound)
        if clock.is_exhausted():
            return Settled(violation, was_starved=True, unjudged=_STARVED)
    return Settled(testbed.crash)


def _judge_by_commands(testbed: Testbed, clock: "_GraceClock", grace_s: float) -> Settled:
    def elapsed_s() -> float:
        return inf if clock.is_exhausted() else clock.elapsed_s()

    violation = check_commands(testbed, elapsed_s, grace_s)
    if violation and clock.is_exhausted() and not testbed.crash:
        return Settled(None, was_starved=True, unjudged="the invariants' commands took too long")
    return Settled(violation, unjudged=_why_dead(testbed))


def is_violated(testbed: Testbed) -> bool:
    """Just now, which may be only for a moment."""
    return is_judged(testbed) and testbed.find_violation() is not None


def is_judged(testbed: Testbed) -> bool:
    is_hindered = testbed.cut_channels or testbed.exchange.conditions.is_slow
    return not is_hindered and testbed.has_majority()


def _lacks_master(testbed: Testbed) -> bool:
    if testbed.target.openflow.own_switches:
        return False  # their roles cannot be seen
    master = testbed.network.leading_replica()
    return testbed.has_majority() and (master is None or not testbed.is_healthy(master))


def _why_unconnected(testbed: Testbed) -> str:
    """An input may rightly leave nothing to judge. A controller that shuns its switches may not."""
    if testbed.is_majority(testbed.is_reachable) and not testbed.has_majority():
        for member in testbed.supervisor.unready():
            return f"{member} was not ready: {member.why_unready}"
        return "the switches could not stay connected to a majority of the replicas"
    if 2 * sum(port.is_flapping for port in testbed.control_ports) > len(testbed.control_ports):
        return "the switches could not stay connected to a majority of the replicas"
    has_spoken = any(port.has_spoken for port in testbed.control_ports)
    if not (has_spoken or testbed.target.openflow.own_switches):
        return "the controller has said nothing in OpenFlow 1.3"
    return ""


def _why_dead(testbed: Testbed) -> str:
    if testbed.excused_exit and not testbed.has_majority():
        return f"{testbed.excused_exit}, and with no majority left the invariants do not apply"
    return ""


def _why_cold(testbed: Testbed) -> str:
    opened_s = max(port.last_opened_s for port in testbed.control_ports)
    is_cold = testbed.now_s - opened_s < testbed.target.check.warmup_s
    return "switches kept connecting anew, so its `warmup` never ended" if is_cold else ""


class _Newcomers:
    """Has the hosts on new ports repeat their ARP, at a time when the controller can hear it.

    That is when it has first gone quiet. In case it waits on a timer before it opens a port, they
    go on repeating it for as long as an invariant is violated.
    """

    def __init__(self, testbed: Testbed) -> None:
        self._testbed = testbed
        self._ports: set[Place] = set()
        self._due_s = 0.0

    def announce(self, elapsed_s: float, is_violated: bool) -> bool:
        """Returns whether anyone did."""
        testbed, network = self._testbed, self._testbed.network
        is_again = bool(self._ports) and is_violated and elapsed_s >= self._due_s
        if not (is_again or network.new_ports) or not is_judged(testbed):
            return False
        fresh = {place for place in network.new_ports if network.is_up(place[0])}
        if not (is_again or fresh):
            return False
        network.new_ports -= fresh
        self._ports |= fresh
        self._due_s = elapsed_s + testbed.target.check.grace_s / 4
        network.announce_hosts(self._ports, testbed.now_s)
        testbed.exchange.send_from_switches(testbed.recording.next_position - 1)
        testbed.quiet.restart()
        return True


class _WorkWatch:
    """Tells a controller that is in the middle of its work from one that is merely never quiet.

    Traffic between replicas may never stop, and be too irregular to be known for heartbeats. So
    this looks only at what can still change a verdict: writes to the switches, and a lack of rest.
    """

    def __init__(self, testbed: Testbed, quiet_s: float) -> None:
        self._testbed = testbed
        self._quiet_s = quiet_s
        self._window_s = testbed.target.check.grace_s / 2
        self._mark = (testbed.now_s, testbed.quiet.idle_clock_s)
        self._idle_share = 1.0  # in the latest whole window

    def look(self) -> None:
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
            # It writes on a timer. If that goes on and on and breaks nothing, it is a habit.
            if elapsed_s >= (LONGEST_IN_GRACES - 1) * target.check.grace_s:
                testbed.quiet.is_restless = True
                testbed.recording.warn("the controller never stops changing the switches' tables")
            if testbed.quiet.is_restless:
                return ""
        remedy = "raise `startup` or `grace`"
        return f"the controller was still at work after {elapsed_s:.0f} s ({remedy})"


class _GraceClock:
    """Time since the settle began, less the time in which the run was kept from running."""

    def __init__(self, testbed: Testbed, longest_s: float) -> None:
        self._testbed = testbed
        self._longest_s = longest_s
        self._began_s = testbed.poller.tick()
        self._stalls_before = testbed.poller.stalls
        self._waits: dict[str, float] = {}
        self._look_every_s = testbed.target.check.grace_s / 8
        self._next_look_s = self._began_s + self._look_every_s
        self._starved_s = 0.0

    def elapsed_s(self) -> float:
        testbed = self._testbed
        if testbed.now_s >= self._next_look_s:
            self._next_look_s = testbed.now_s + self._look_every_s
            self._add_starvation()
        return self._unfrozen_s() - self._starved_s

    def is_exhausted(self) -> bool:
        return self._unfrozen_s() > self._longest_s

    def _unfrozen_s(self) -> float:
        stalled_s = self._testbed.poller.stalls.since(self._stalls_before).lagged_s
        return self._testbed.now_s - self._began_s - stalled_s

    def _add_starvation(self) -> None:
        pids = [os.getpid(), *self._testbed.clock.pids]
        for machine in self._testbed.machines:
            pids += machine.pids()
        before, self._waits = self._waits, cpu_waits_s(pids)
        waits_s = [
            wait - before[thread] for thread, wait in self._waits.items() if thread in before
        ]
        self._starved_s += min(max(waits_s, default=0.0), self._look_every_s)
