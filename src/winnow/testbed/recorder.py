"""Runs a scenario, written by hand or made up by the fuzzer as it goes, and records it."""

from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Literal

from msgspec.structs import replace

from winnow.testbed.options import Options
from winnow.testbed.run import Run, new_header, open_run
from winnow.testbed.testbed import Testbed
from winnow.testbed.traps import Traps
from winnow.trace.events import Summary
from winnow.trace.lines import SETTLE, Line, ReplicaName, Selector
from winnow.trace.selecting import renamed_line, renamed_selector, replica_of, selects
from winnow.trace.target import Target
from winnow.trace.topology import Topology
from winnow.trace.words import describe_selector

Scenario = Iterable[Line] | Callable[[Testbed], Iterable[Line]]


def record(
    target: Target,
    topology: Topology,
    lines: Scenario,
    out: Path | None,
    options: Options = Options(),  # noqa: B008 (frozen)
    made_by: Literal["record", "fuzz"] = "record",
    seed: int | None = None,
) -> Summary:
    """Takes each line only when the one before is done, and stops at the first violation."""
    traps = Traps()
    with open_run(new_header(made_by, target, topology, seed), traps, out, options) as run:
        run.start()
        if not run.is_over:
            ScenarioDriver(run, traps).play(lines(run.testbed) if callable(lines) else lines)
        return run.finish()


class ScenarioDriver:
    def __init__(self, run: Run, traps: Traps) -> None:
        self._run = run
        self._testbed = run.testbed
        self._traps = traps
        self._aliases: dict[str, int] = {}
        self._last_master = 0
        self._next_number = 0
        # Where the previous line began, for `after`: once its own `wait` and `after` were over.
        self._began_at = run.testbed.recording.next_position
        self._burst_began_at = 0

    def play(self, lines: Iterable[Line]) -> None:
        for line in lines:
            self._play(line)
            if self._run.is_over:
                return
        self._settle(SETTLE, is_last=True)

    def _play(self, line: Line) -> None:
        testbed = self._testbed
        if line.wait_s:
            testbed.turn_until(lambda: False, line.wait_s)
        after = line.after and renamed_selector(line.after, self._number_of)
        seen_at = self._await(after, line.within_s) if after else None
        if testbed.crash:
            return
        self._began_at = testbed.recording.next_position if seen_at is None else seen_at + 1
        line = renamed_line(replace(line, after=after), self._number_of)
        replica = replica_of(line)
        if line.alias and isinstance(replica, int):
            self._aliases[line.alias] = replica
        if line.do == "settle":
            self._settle(line)
        else:
            self._traps.take(self._next_number, line)
            self._run.apply(self._next_number, line)
            self._next_number += 1

    def _settle(self, line: Line, *, is_last: bool = False) -> None:
        self._traps.release(Selector())
        self._run.settle(line, is_last=is_last)
        self._traps.disarm()
        # The burst that has just ended stays at hand, for the next `after` and for the fuzzer.
        self._testbed.recording.write_before(self._burst_began_at)
        self._burst_began_at = self._testbed.recording.next_position

    def _await(self, selector: Selector, within_s: float | None) -> int | None:
        """The position of the first record that the selector names."""
        recording = self._testbed.recording
        position = self._began_at

        def has_come() -> bool:
            nonlocal position
            for each in recording.since(position):
                if selects(selector, each):
                    return True
                position += 1
            return False

        longest_s = self._testbed.target.check.grace_s if within_s is None else within_s
        if self._testbed.turn_until(has_come, longest_s):
            return position
        if within_s is None:
            recording.warn(f"a line waited in vain for {describe_selector(selector)}")
        return None

    def _number_of(self, name: ReplicaName) -> int:
        if isinstance(name, int):
            return name
        if name in self._aliases:
            return self._aliases[name]
        master = self._master()
        others = [replica for replica in self._testbed.replicas if replica.number != master]
        if name == "master" or not others:
            return master
        return max(others, key=lambda replica: (replica.is_running, replica.is_alive)).number

    def _master(self) -> int:
        """While no switch has a master, a live replica stands in: the last master, if it can."""
        master = self._testbed.network.leading_replica()
        if master is not None:
            self._last_master = master
            return master
        replicas = self._testbed.replicas
        return max(
            replicas, key=lambda each: (each.is_alive, each.number == self._last_master)
        ).number
