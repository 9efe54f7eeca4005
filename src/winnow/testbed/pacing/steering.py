"""Keeps the processes' clocks at the speeds that the scenario's orders of timers call for."""

from collections import defaultdict
from collections.abc import Hashable

from winnow.testbed.deployment import Deployment
from winnow.testbed.health.watch import HealthWatch
from winnow.testbed.pacing.speeds import speeds_for
from winnow.testbed.system.addresses import ProcessId


class ClockSteering:
    def __init__(self, deployment: Deployment, health: HealthWatch) -> None:
        self._deployment = deployment
        self._health = health
        self.slowed_s = 0.0  # the most that orderings can have put one clock behind another
        self._gained_s: dict[Hashable, float] = defaultdict(float)  # by each process's clock

    def note_passed(self, passed_s: float) -> None:
        if speeds := self._deployment.clock.speeds:
            self.slowed_s += passed_s * max(1, *speeds.values())
            for process, speed in speeds.items():
                self._gained_s[process] += passed_s * (speed - 1)

    def set_speeds(self, is_still: bool) -> None:
        deployment = self._deployment
        orders, everyone = (
            deployment.policy.orders.timers,
            [it.id for it in deployment.supervisor.members],
        )
        deployment.policy.orders.unhurried = {
            it.name
            for it in everyone
            if deployment.leads(it) and not deployment.is_in_service(it.machine)
        }
        deployment.policy.orders.is_starting_up = (
            not self._health.has_started and self._health.is_any_starting()
        )
        if not orders:
            self._gained_s.clear()
        self._write_off_lost_time(everyone)
        silent = (
            it for it in deployment.control_ports if not (self._health.has_started or it.has_spoken)
        )
        # One that listens and is asleep may be waiting for a rival's vote.
        silent = (it for it in silent if not (it.has_been_reached and is_still))
        not_up = {ProcessId(it.replica, deployment.layout.controller) for it in silent}
        state = is_still, deployment.is_in_service, self._gained_s, not_up
        deployment.clock.set_speeds(speeds_for(orders, everyone, deployment.leads, *state))

    def _write_off_lost_time(self, everyone: list[ProcessId]) -> None:
        """A lease runs from the leader's last heartbeat that anyone heard. So a clock may never
        make up for the time that it has lost until then, even if its own process was out: that may
        yet read an old heartbeat, or start its timer anew.
        """
        heard = {
            it.name for it in everyone if self._deployment.leads(it) and self._may_be_heard(it)
        }
        for process in everyone:
            if process.name in heard:
                self._gained_s[process] = max(self._gained_s[process], 0.0)

    def _may_be_heard(self, process: ProcessId) -> bool:
        deployment = self._deployment
        silences = deployment.exchange.conditions.silences
        others = (it.number for it in deployment.machines if it.number != process.machine)
        is_running = deployment.machines[process.machine].members[process.name].is_running
        return is_running and not all(silences(*process, other) for other in others)
