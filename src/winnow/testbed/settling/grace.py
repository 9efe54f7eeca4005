"""The clock that measures `grace`. It stands still whenever the controller has no fair chance."""

import operator
import os
from math import inf
from typing import NamedTuple

from winnow.testbed.processes.process import Process
from winnow.testbed.system.idleness import cpu_waits_s, own_cpu_s, used_cpu_s
from winnow.testbed.system.poller import Stalls
from winnow.testbed.testbed import Testbed

_LONGEST_LAG = 8  # times the longest that a settle may take otherwise
_LONGEST_COMMANDS_WAIT = 3  # the same, for the time in which its commands wait for a core
_MOST_SHARE_OF_LOOKS = 0.05  # of the real time, for finding out who has waited for a core
_NO_STALLS = Stalls()


class _Look(NamedTuple):
    now_s: float
    lagged_s: float
    used_cpu_s: float  # by Winnow and the controller
    timekeepers_cpu_s: float


class _CommandWatch:
    """Estimates for how long an invariant's command waits for a core.

    The kernel's own figure for that ends with each process, and a script may start hundreds. So if
    the command has work to do, it is taken to have waited for all the time that it did not use.
    """

    def __init__(self, testbed: Testbed) -> None:
        self._testbed = testbed
        self._command: Process | None = None
        self._real_s, self._used_s = testbed.poller.real_s, 0.0
        self._is_awake = False
        self._seen_to_use_s: dict[int, float] = {}  # by each of its processes, living or not

    def note_processes(self) -> None:
        """The CPU time of a child that nobody waits for is lost with it, so call this often."""
        if self._command and self._command is self._testbed.command:
            self._seen_to_use_s |= own_cpu_s(self._command.pids())

    def wait_s(self) -> float:
        """The estimate for the time since the last call."""
        command, real_s = self._testbed.command, self._testbed.poller.real_s
        if command is not self._command:
            self._command, self._used_s, self._seen_to_use_s = command, 0.0, {}
            self._is_awake = False
        pids = command.pids() if command else []
        used_s = max(used_cpu_s(pids), sum(self._seen_to_use_s.values()), self._used_s)
        unused_s = real_s - self._real_s - (used_s - self._used_s)
        self._real_s, self._used_s = real_s, used_s
        # One that has ended since the last call has been awake until then.
        was_awake, self._is_awake = self._is_awake, command is not None and command.is_awake()
        return max(unused_s, 0.0) if was_awake or self._is_awake else 0.0


class GraceClock:
    """Measures how much the controller has used of its `grace`, the time that it gets to mend a
    broken invariant.

    It leaves out the time in which Winnow was stalled or checking, a thread waited for a core, a
    restarted replica was loading, or a replica's clock was slowed to decide an election.
    """

    def __init__(self, testbed: Testbed, longest_s: float) -> None:
        self._testbed = testbed
        self._longest_s = longest_s
        self._began_s = testbed.poller.tick()
        self._stalls_before = testbed.poller.stalls
        self._waits: dict[int, float] = {}
        self._look_every_s = testbed.target.check.grace_s / 8
        self._next_look_s = self._began_s + self._look_every_s
        self._starved_s = self._looked_s = self._next_look_real_s = 0.0
        self._commands = _CommandWatch(testbed)
        self._commands_wait_s = 0.0
        self._last_look: _Look | None = None
        # When other programs, a pause of the machine or tracing last took much of the time.
        self.upset_at_s = -inf
        # When a run that has been too much for its cores, so that Winnow lagged, last crowded them.
        self.cramped_at_s = -inf
        self._excused_before_s = testbed.steering.slowed_s + testbed.health.loading_s

    def elapsed_s(self) -> float:
        testbed = self._testbed
        self._commands.note_processes()
        if testbed.now_s >= self._next_look_s and testbed.poller.real_s >= self._next_look_real_s:
            self._next_look_s = testbed.now_s + self._look_every_s
            began_s = testbed.poller.real_s
            self._add_starvation()
            # Nobody waits for a core in skipped time, and a look at a thousand threads is dear.
            rest_s = (testbed.poller.real_s - began_s) / _MOST_SHARE_OF_LOOKS
            self._next_look_real_s = began_s + min(rest_s, self._look_every_s)
        return self._unfrozen_s() - self._starved_s

    def is_exhausted(self) -> bool:
        """Whether the settle must end, as it must even if every iteration of the loop lags."""
        has_lagged_on = self._stalls().lagged_s > _LONGEST_LAG * self._longest_s
        excused_s = min(self._commands_wait_s, _LONGEST_COMMANDS_WAIT * self._longest_s)
        return has_lagged_on or self._unfrozen_s() - excused_s > self._longest_s

    def _stalls(self) -> Stalls:
        stalls = self._testbed.poller.stalls
        return _NO_STALLS if stalls is self._stalls_before else stalls.since(self._stalls_before)

    def _unfrozen_s(self) -> float:
        testbed, stalls = self._testbed, self._stalls()
        excused_s = testbed.steering.slowed_s + testbed.health.loading_s - self._excused_before_s
        return testbed.now_s - self._began_s - stalls.lagged_s - stalls.checked_s - excused_s

    def _add_starvation(self) -> None:
        pids, poller = [os.getpid(), *self._testbed.clock.pids], self._testbed.poller
        before, self._waits = self._waits, cpu_waits_s(pids)
        for process in filter(None, (each.process for each in self._testbed.supervisor.members)):
            # With a thread for each switch, these take so long that heartbeats must pass between.
            pids += process.probe.descendants()
            poller.keep_up()
            self._waits |= cpu_waits_s([process.probe])
            poller.keep_up()
        waits_s = [self._waits[thread] - before[thread] for thread in self._waits.keys() & before]
        # A look comes late if Winnow itself had no core, and the others may have waited as long.
        looked_s, self._looked_s = self._looked_s, self._unfrozen_s()
        passed_s = self._looked_s - looked_s
        wait_s = min(max(waits_s, default=0), max(passed_s, self._look_every_s))
        commands_wait_s = min(self._commands.wait_s(), passed_s)
        if not self._testbed.health.is_loading:  # that time is left out already
            self._starved_s += max(wait_s, commands_wait_s)
            self._commands_wait_s += commands_wait_s
        self._note_upset(wait_s, pids)

    def _note_upset(self, wait_s: float, pids: list[int]) -> None:
        cpu_s = used_cpu_s(pids), used_cpu_s(self._testbed.clock.pids)
        look = _Look(self._testbed.now_s, self._stalls().lagged_s, *cpu_s)
        before, self._last_look = self._last_look, look
        if before is None:
            return
        passed_s, lagged_s, used_s, traced_s = map(operator.sub, look, before)
        # As much of the wait as the run itself has used may have been for its own processes.
        # And while the timekeeper works, a thread stands still that would run on without Winnow.
        if wait_s + lagged_s - used_s > passed_s / 2 or traced_s > passed_s / 4:
            self.upset_at_s = self._looked_s - self._starved_s
        if self._testbed.poller.stalls.lagged_s and wait_s + lagged_s > passed_s / 3:
            self.cramped_at_s = self._looked_s - self._starved_s
