"""Replay with a clock for each replica, steered so that the replicas log the recorded states.

    python -m bench.alternatives.steered_clocks TRACE --rules cap spare owed --log steered.trace

    cap     once the replay has taken longer over an input than the recording did, clocks crawl
    spare   around a change of state that a replica sat out in the recording, its clock crawls
    owed    an input waits for the changes that came before it, and only who owes one has time
    hurry   just before a change of its own, a replica's clock runs twice as fast

It needs a target with `speed_when = "idle"` and a `[[state]]`, whose replicas are equals.
With `--rules` and no rule it is a plain replay. journal/steering-timers.md has the figures.
"""

import argparse
from collections.abc import Collection
from math import inf
from pathlib import Path
from typing import Any, NamedTuple
from unittest.mock import patch

from winnow.replay.driver import Replayer
from winnow.replay.plan import ReplayPlan
from winnow.replay.playing import ReplayPlayer
from winnow.replay.roles import Roles
from winnow.testbed.gate.gate import Gate
from winnow.testbed.gate.player import Cue
from winnow.testbed.processes.clock import DrivenTime
from winnow.testbed.processes.machine import Machine
from winnow.testbed.run import Run
from winnow.trace.events import Input, StateChange, Trace
from winnow.trace.file import read_trace

RULES = ("cap", "spare", "owed", "hurry")
# Never 0: a process whose timer is a moment away would spin for as long as its clock stood still.
_CRAWL = 0.05
_HURRY = 2.0
_PERIOD_IN_GRACES = 1 / 6  # a guess at how long the timer behind a change may take

Value = tuple[str, tuple[tuple[str, str], ...]]


class Change(NamedTuple):
    time_s: float
    replica: int
    value: Value
    is_first: bool  # since the replica started


def changes_in(trace: Trace) -> tuple[list[Change], dict[int, float]]:
    """And the time of each input."""
    changes, inputs_s, has_spoken = [], {}, set()
    for record in trace.records:
        if isinstance(record, StateChange):
            is_first = record.replica not in has_spoken
            value = record.name, record.groups
            changes.append(Change(record.time_us / 1e6, record.replica, value, is_first))
            has_spoken.add(record.replica)
        elif isinstance(record, Input):
            inputs_s[record.number] = record.time_us / 1e6
            if record.line.do == "controller-start" and record.changed:
                has_spoken -= {record.line.replica}
    return changes, inputs_s


class Steering:
    """Stands in for the testbed's one clock."""

    def __init__(self, trace: Trace, rules: Collection[str]) -> None:
        target = trace.header.target
        self._rules = rules
        self.period_s = _PERIOD_IN_GRACES * target.check.grace_s
        self._changes, self._inputs_s = changes_in(trace)
        self.clocks = [DrivenTime(target.speed) for _ in range(target.replicas)]
        self._shown_s = [0.0] * target.replicas
        self._now_s = 0.0
        self._input: tuple[int, float] | None = None  # the latest, and when it went in
        self.values: dict[int, Value] = {}
        self.awaited: set[int] = set()
        self._spared = [
            (replica, change.time_s)
            for change in self._changes
            for replica in range(target.replicas)
            if self._sat_out(replica, change)
        ]

    def _sat_out(self, replica: int, change: Change) -> bool:
        own = [each for each in self._changes if each.replica == replica]
        before = [each.value for each in own if each.time_s < change.time_s]
        is_near = any(abs(each.time_s - change.time_s) < self.period_s for each in own)
        return not (change.is_first or is_near) and before[-1:] != [change.value]

    def went_in(self, number: int) -> None:
        self._input = number, self._now_s

    def owing_before(self, number: int) -> set[int]:
        since_s, until_s = self._inputs_s.get(number - 1, inf), self._inputs_s[number]
        due = {each.replica: each for each in self._changes if since_s <= each.time_s < until_s}
        owing = {at for at, each in due.items() if self.values.get(at) != each.value}
        return owing if "owed" in self._rules else set()

    def _pace_of(self, replica: int) -> float:
        if self._input is None:
            return 1.0
        if self.awaited:
            return 1.0 if replica in self.awaited else _CRAWL
        number, went_in_s = self._input
        recorded_s = self._inputs_s[number] + self._now_s - went_in_s
        next_s = self._inputs_s.get(number + 1, inf)
        if "cap" in self._rules and recorded_s > next_s:
            return _CRAWL
        recorded_s = min(recorded_s, next_s)
        spared_s = (time_s for each, time_s in self._spared if each == replica)
        if "spare" in self._rules and any(abs(recorded_s - at) < self.period_s for at in spared_s):
            return _CRAWL
        is_soon = (
            0 <= each.time_s - recorded_s < self.period_s and each.value != self.values.get(replica)
            for each in self._changes
            if each.replica == replica and not each.is_first
        )
        return _HURRY if "hurry" in self._rules and any(is_soon) else 1.0

    def publish(self, now_s: float) -> None:
        passed_s, self._now_s = now_s - self._now_s, now_s
        for replica, clock in enumerate(self.clocks):
            self._shown_s[replica] += passed_s * self._pace_of(replica)
            clock.publish(self._shown_s[replica])

    def close(self) -> None:
        for clock in self.clocks:
            clock.close()


def replay(trace: Trace, rules: Collection[str], log: Path | None) -> str:
    steering = Steering(trace, rules)

    class WatchingGate(Gate):
        def state_changed(self, position: int, change: StateChange) -> None:
            steering.values[change.replica] = change.name, change.groups
            super().state_changed(position, change)

    class SteeringPlayer(ReplayPlayer):
        def _put_in(self, cue: Cue) -> None:
            testbed = self._testbed
            if cue.number is not None:
                until_s = testbed.now_s + steering.period_s
                while testbed.now_s < until_s and (owing := steering.owing_before(cue.number)):
                    steering.awaited = owing
                    testbed.run_once()
                steering.awaited = set()
                steering.went_in(cue.number)
            super()._put_in(cue)

    class SteeringReplayer(Replayer):
        def _player_for(self, run: Run, gate: Gate, roles: Roles, plan: ReplayPlan) -> ReplayPlayer:
            return SteeringPlayer(run, gate, roles, plan)

    def with_its_clock(number: int, *others: Any) -> Machine:
        layout, workspace, addresses, around = others
        around = around._replace(driven_time=steering.clocks[number])
        return Machine(number, layout, workspace, addresses, around)

    with (
        patch("winnow.testbed.testbed.DrivenTime", return_value=steering),
        patch("winnow.testbed.testbed.Machine", with_its_clock),
        patch("winnow.replay.driver.Gate", WatchingGate),
    ):
        outcome = SteeringReplayer(trace).attempt(log=log).outcome
    recorded = {each.replica: each.value for each in changes_in(trace)[0]}
    if steering.values == recorded:
        return f"{outcome}: the replicas end in their recorded states"
    do_agree = len(set(steering.values.values())) == 1
    return f"{outcome}: the replicas {'end in one state' if do_agree else 'differ in another way'}"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("trace", type=Path)
    parser.add_argument("--rules", nargs="*", choices=RULES, default=RULES)
    parser.add_argument("--log", type=Path)
    arguments = parser.parse_args()
    print(replay(read_trace(arguments.trace), arguments.rules, arguments.log))


if __name__ == "__main__":
    main()
