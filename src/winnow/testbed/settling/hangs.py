"""Finds out whether the controller hangs, in a way that no trouble of its machine can explain.

A replica that is starved of CPU looks like one that hangs, and time on the wall cannot tell them
apart. So this counts only what a replica has really *had*: the CPU time that it has used, and the
time in which the whole controller slept. Neither grows while the machine is crowded or paused.

Say that a settle waits 8 s at most, and that a replica gets a tenth of a core. If it has 1 s of
work left, it reads a probe after 10 s, and does not hang. If it is in an endless loop, it has used
its 8 s of CPU after 80 s, and would have had no verdict on an idle machine either. There, threads
that have work at the same time would each have had a core, so their CPU time is shared out.

A replica that does read its probe hangs only if it never sleeps though it has half a core. With
less, its own timers may be enough to keep it busy.
"""

from collections import defaultdict

from winnow.testbed.openflow.control import ControlPort
from winnow.testbed.settling.settle import LONGEST_IN_GRACES
from winnow.testbed.system.idleness import count_awake, count_cores, used_cpu_s
from winnow.testbed.testbed import Testbed

# A replica that gets next to no CPU, or waits for a stalled disk, is given up after this long.
_GIVE_UP_AFTER_S = 120.0
_LOOKS_IN_A_GRACE = 8


def find_hang(testbed: Testbed, probed: list[ControlPort]) -> str | None:
    """Waits until each replica has been seen asleep and has read its probe, and then returns "".

    Returns a sentence if one has had all its time and has not done so, and None if it gave up.
    """
    in_service = filter(testbed.is_in_service, range(len(testbed.machines)))
    # One that has polled in a loop ever since it started never sleeps, and need only read.
    busy = set() if testbed.spin_watch.is_habit else set(in_service)
    allowed_s = {each.number: _allowed_s(testbed, each.number) for each in testbed.machines}
    began_s = testbed.poller.real_s
    had, to_send, next_look_s = _TimeHad(testbed), _to_send(probed), 0.0
    while not testbed.crash:
        had.run_once()
        waited_s = testbed.poller.real_s - began_s
        busy = {it for it in busy if waited_s < 2 * allowed_s[it] and not testbed.is_idle(it)}
        suspects = {number: f"replica {number} was busy without a pause" for number in busy}
        suspects |= {
            port.replica: why for port in probed if (why := testbed.health.why_unread([port]))
        }
        suspects |= {
            port.replica: f"replica {port.replica} had stopped accepting its switches"
            for port in probed
            if testbed.health.leaves_switches_waiting(port)
        }
        if not suspects:
            break
        if _to_send(probed) < to_send:  # each batch of probes gets the whole time
            had, to_send = _TimeHad(testbed), _to_send(probed)
        if testbed.now_s >= next_look_s:
            next_look_s = testbed.now_s + testbed.target.check.grace_s / _LOOKS_IN_A_GRACE
            for number, why in suspects.items():
                if had.seconds(number) >= allowed_s[number]:
                    return f"{why}, though it was given {allowed_s[number]:.0f} s more"
        if waited_s > max(_GIVE_UP_AFTER_S, 2 * max(allowed_s.values())):
            return None
    return ""


def _to_send(probed: list[ControlPort]) -> int:
    return sum(port.probes_to_send for port in probed)


def _allowed_s(testbed: Testbed, number: int) -> float:
    """One that is not at work yet may have been starved for all of `startup`, and gets it again."""
    check, ports = testbed.target.check, testbed.control_ports
    machine, is_replica = testbed.machines[number], number < len(ports)
    has_served = not is_replica or ports[number].served_until_s > machine.main.started_s
    has_loaded = has_served and machine.is_ready
    loading_s = testbed.health.startup_left_s if has_loaded else check.startup_s
    return LONGEST_IN_GRACES * check.grace_s + check.warmup_s + loading_s


class _TimeHad:
    def __init__(self, testbed: Testbed) -> None:
        self._testbed = testbed
        self._used_before_s = [used_cpu_s(machine.pids()) for machine in testbed.machines]
        self._worked_s = [0.0 for _ in testbed.machines]
        self._idle_s: dict[frozenset[int], float] = defaultdict(float)  # by who was spinning

    def run_once(self) -> None:
        testbed = self._testbed
        # A replica that seems to spin counts as idle, though it may only be waiting for a core.
        spinning, before_s = testbed.spin_watch.spinning, testbed.quiet.idle_clock_s
        testbed.run_once()
        self._idle_s[spinning] += testbed.quiet.idle_clock_s - before_s

    def seconds(self, number: int) -> float:
        """One that sleeps may be waiting for another that polls in a loop. So that time counts only
        as far as each of those has had a core.
        """
        slept_s = self._idle_s[frozenset()]
        spinning = self._testbed.spin_watch.spinning
        if spinning and number not in spinning and self._testbed.spin_watch.is_habit:
            slept_s += min(self._idle_s[spinning], *map(self._work_s, spinning))
        return self._work_s(number) + slept_s

    def _work_s(self, number: int) -> float:
        pids = self._testbed.machines[number].pids()
        used_s, side_by_side = used_cpu_s(pids), min(count_awake(pids), count_cores(pids))
        self._worked_s[number] += (used_s - self._used_before_s[number]) / max(side_by_side, 1)
        self._used_before_s[number] = used_s
        return self._worked_s[number]
