"""Two trials for replicas that are equals, such as Faucet's. Neither brought more failures back.

    python -m bench.alternatives.equal_replicas TRACE --standing --stopped-clocks

With --standing, the replica that wrote last to a switch in the recording is last in every later
round of writes: its flow-mods wait until the controller is idle. Replay itself holds them once, for
a fixed time.

With --stopped-clocks, a replica's timers run fast just where it logged its last change of state in
the recording, and then nearly stop, so that it keeps that state. The replica that changed last
keeps a normal clock, since one of them must go on sending LLDP.

With neither, this is a plain replay. journal/steering-timers.md has the figures.
"""

import argparse
from collections.abc import Hashable
from math import inf
from pathlib import Path
from typing import Any
from unittest.mock import patch

from winnow.replay import study
from winnow.replay.derive.late import last_writers
from winnow.replay.driver import Replayer
from winnow.replay.graph import Edge
from winnow.testbed.gate.barriers import Barriers
from winnow.testbed.gate.gate import Gate
from winnow.testbed.gate.watching import SentMessage
from winnow.testbed.policy import Moment
from winnow.testbed.system.addresses import ProcessId
from winnow.testbed.testbed import Testbed
from winnow.trace.events import Input, StateChange, Trace
from winnow.trace.file import read_trace

_FAST, _STOPPED = 8.0, 0.01
_AROUND_A_CHANGE_S = 2.0
_STOPPED_PAST_THE_END_S = 10.0
_LONGEST_HOLD_S = 1.5
_WRITES_LAST = "its replica wrote last in the recording"


class Progress:
    """How far the replay has come in the recording, and what each replica has last logged."""

    def __init__(self, trace: Trace) -> None:
        inputs = (each for each in trace.records if isinstance(each, Input))
        changes = (each for each in trace.records if isinstance(each, StateChange))
        self.inputs_s = {each.number: each.time_us / 1e6 for each in inputs}
        self.last_changes = {each.replica: each for each in changes}
        self.logged: dict[int, StateChange] = {}
        self.number = -1
        self._went_in_s = 0.0
        put_in, state_changed = Gate.put_in, Gate.state_changed

        def note_input(gate: Gate, number: int | None, *rest: Any) -> None:
            if number is not None:
                self.number, self._went_in_s = number, gate._now.now_s
            put_in(gate, number, *rest)

        def note_state(gate: Gate, position: int, change: StateChange) -> None:
            self.logged[change.replica] = change
            state_changed(gate, position, change)

        patch.multiple(Gate, put_in=note_input, state_changed=note_state).start()

    def recorded_s(self, now_s: float) -> float:
        since_s = self.inputs_s.get(self.number, -inf)
        return min(since_s + now_s - self._went_in_s, self.inputs_s.get(self.number + 1, inf))

    def is_as_recorded(self, replica: int) -> bool:
        logged = self.logged.get(replica)
        return logged is not None and logged.groups == self.last_changes[replica].groups


def keep_last_writers_last(progress: Progress) -> None:
    edges: list[Edge] = []
    holding_since_s = inf
    stopping, tick = Barriers.stopping, Barriers.tick

    def reasons_to_wait(barriers: Barriers, message: SentMessage) -> list[Hashable]:
        nonlocal holding_since_s
        standing = (each.then for each in edges if progress.number >= (each.since or 0))
        if not any(each and message.fits(each) for each in standing):
            return [*stopping(barriers, message)]
        holding_since_s = min(holding_since_s, barriers._now.now_s)
        return [*stopping(barriers, message), _WRITES_LAST]

    def release_when_idle(barriers: Barriers, now: Moment) -> None:
        nonlocal holding_since_s
        if now.is_still or now.now_s > holding_since_s + _LONGEST_HOLD_S:
            holding_since_s = inf
            barriers.queues.lift([_WRITES_LAST])
        tick(barriers, now)

    def take_the_edges(*given: Any) -> tuple[Edge, ...]:
        edges.extend(last_writers(*given))
        return ()

    patch.object(study, "last_writers", take_the_edges).start()
    patch.multiple(Barriers, stopping=reasons_to_wait, tick=release_when_idle).start()


def stop_the_clocks(progress: Progress) -> None:
    changed_s = {replica: each.time_us / 1e6 for replica, each in progress.last_changes.items()}
    latest = max(changed_s, key=changed_s.__getitem__)
    until_s = max(*progress.inputs_s.values(), changed_s[latest]) + _STOPPED_PAST_THE_END_S
    run_once = Testbed.run_once

    def speed_of(replica: int, recorded_s: float) -> float:
        if not progress.is_as_recorded(replica):
            return _FAST if abs(recorded_s - changed_s[replica]) < _AROUND_A_CHANGE_S else 1.0
        is_stopped = replica != latest and changed_s[replica] <= recorded_s < until_s
        return _STOPPED if is_stopped else 1.0

    def set_speeds_and_run(testbed: Testbed, longest_s: float = inf) -> None:
        recorded_s = progress.recorded_s(testbed.now_s)
        testbed.clock.set_speeds(
            {ProcessId(each, "controller"): speed_of(each, recorded_s) for each in changed_s}
        )
        run_once(testbed, longest_s)

    patch.object(Testbed, "run_once", set_speeds_and_run).start()


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("trace", type=Path)
    parser.add_argument("--standing", action="store_true")
    parser.add_argument("--stopped-clocks", action="store_true")
    arguments = parser.parse_args()
    trace = read_trace(arguments.trace)
    progress = Progress(trace)
    if arguments.standing:
        keep_last_writers_last(progress)
    if arguments.stopped_clocks:
        stop_the_clocks(progress)
    outcome = Replayer(trace).attempt().outcome
    is_alike = all(map(progress.is_as_recorded, progress.last_changes))
    print(arguments.trace.stem, outcome, f"states {'as' if is_alike else 'not as'} recorded")


if __name__ == "__main__":
    main()
