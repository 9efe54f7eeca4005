"""Waits for the network to settle, and judges the invariants.

A settle ends without a violation as soon as the network is quiet and the invariants hold. It ends
with one if that is still there after `grace`. Two things can lengthen `grace`, and both only keep
a sound controller from being blamed: time in which the machine gave it no core, and a violation
that appeared so late that it has not had half of `grace` to mend it.
"""

import os
from dataclasses import dataclass

from winnow.testbed.errors import StartError
from winnow.testbed.idleness import cpu_waits_s
from winnow.testbed.testbed import Testbed
from winnow.trace.violation import Violation

# Even on a starved machine, a verdict comes within this many times `grace`.
_LONGEST_IN_GRACES = 4


@dataclass(frozen=True)
class Settled:
    violation: Violation | None
    was_starved: bool = False  # so badly that even the lengthened grace was not a fair one
    seen_s: float | None = None  # when a violation that outlasted `grace` was first seen as it is


def start_up(testbed: Testbed, quiet_s: float) -> Settled:
    """Starts the replicas, and waits for the switches to connect and the network to settle."""
    testbed.prepare_replicas()
    limit_s = testbed.target.check.startup_s
    deadline_s = testbed.poller.tick() + limit_s
    for replica in testbed.replicas:
        testbed.start_replica(replica.number)

    def is_decided() -> bool:
        has_died = not all(replica.is_alive for replica in testbed.replicas)
        return has_died or all(port.has_been_reached for port in testbed.control_ports)

    testbed.turn_until(is_decided, limit_s)
    _require_alive(testbed)
    _require_listening(testbed)
    testbed.turn_until(lambda: False, testbed.target.check.warmup_s)
    left_s = max(deadline_s - testbed.now_s, testbed.target.check.grace_s)
    settled = settle(testbed, quiet_s, grace_s=left_s)
    if not settled.violation:
        _require_alive(testbed)
    return settled


def _require_alive(testbed: Testbed) -> None:
    for replica in testbed.replicas:
        if replica.process and not replica.is_alive:
            raise StartError(
                f"replica {replica.number} {replica.process.ending} while it was starting. "
                f"The end of its log:\n{replica.log_tail or '(empty)'}"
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
    testbed: Testbed, quiet_s: float, *, grace_s: float, awaits_takeover: bool = False
) -> Settled:
    """With `awaits_takeover`, the master has just been cut off, and an election is to come."""
    for replica in testbed.replicas:
        testbed.await_listening(replica.number)
    clock = _GraceClock(testbed, grace_s)
    violation: Violation | None = None
    looked_at = None
    violated_since_s = sound_since_s = seen_s = 0.0
    while not testbed.crash:
        testbed.turn()
        elapsed_s = clock.elapsed_s()
        is_still = testbed.is_still and not testbed.exchange.holds_any
        is_quiet = is_still and testbed.quiet.pause_s >= quiet_s
        if not (is_quiet or elapsed_s >= min(grace_s, testbed.target.check.grace_s) / 2):
            continue
        if looked_at != (testbed.network.changes, testbed.recording.next_position):
            looked_at = (testbed.network.changes, testbed.recording.next_position)
            found = testbed.checker.check() if _is_judged(testbed) else None
            testbed.poller.keep_up()
            if found != violation:
                violation, seen_s = found, testbed.now_s
        if violation is None:
            violated_since_s = elapsed_s
            is_overdue = elapsed_s - sound_since_s >= testbed.target.check.grace_s
            is_finished = is_quiet and not (awaits_takeover and _lacks_master(testbed))
            if is_finished or is_overdue or elapsed_s >= grace_s:
                return Settled(None)
        else:
            sound_since_s = elapsed_s
            fair_s = testbed.target.check.grace_s / 2
            if elapsed_s >= max(grace_s, violated_since_s + fair_s):
                return Settled(violation, seen_s=seen_s)
        if clock.is_exhausted():
            return Settled(violation, was_starved=True)
    return Settled(testbed.crash)


def is_violated(testbed: Testbed) -> bool:
    """Just now, which may be only for a moment."""
    return _is_judged(testbed) and testbed.checker.check() is not None


def _is_judged(testbed: Testbed) -> bool:
    is_hindered = testbed.cut_channels or testbed.exchange.conditions.is_slow
    return not is_hindered and testbed.has_majority()


def _lacks_master(testbed: Testbed) -> bool:
    master = testbed.network.leading_replica()
    return testbed.has_majority() and (master is None or not testbed.is_healthy(master))


class _GraceClock:
    """Time since the settle began, less the time in which the run was kept from running."""

    def __init__(self, testbed: Testbed, grace_s: float) -> None:
        self._testbed = testbed
        self._grace_s = grace_s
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
        return self._unfrozen_s() > _LONGEST_IN_GRACES * self._grace_s

    def _unfrozen_s(self) -> float:
        stalled_s = self._testbed.poller.stalls.since(self._stalls_before).lagged_s
        return self._testbed.now_s - self._began_s - stalled_s

    def _add_starvation(self) -> None:
        pids = [os.getpid()]
        for replica in self._testbed.replicas:
            pids += replica.process.pids() if replica.process else []
        before, self._waits = self._waits, cpu_waits_s(pids)
        waits_s = [
            wait - before[thread] for thread, wait in self._waits.items() if thread in before
        ]
        self._starved_s += min(max(waits_s, default=0.0), self._look_every_s)
