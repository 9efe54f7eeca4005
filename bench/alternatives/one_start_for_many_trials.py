"""Plays a search's different trials one after another on one controller, and also each cold.

    taskset -c 2 python -m bench.alternatives.one_start_for_many_trials short.trace --times 2

The trials are those of a search's last pass: the trace without each one of its inputs, and the
whole. After a trial that misses, its faults are undone and the next is played. A violation ends the
controller, so the trial after it gets a new one. journal/the-last-costs-of-a-replay.md says why
this lost.
"""

import argparse
import os
import random
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

from winnow.replay.attempt import Subsequence
from winnow.replay.driver import Replayer
from winnow.replay.plan import ReplayPlan
from winnow.replay.playing import ReplayPlayer
from winnow.replay.roles import Roles
from winnow.testbed.gate.gate import Gate
from winnow.testbed.gate.player import Cue
from winnow.testbed.run import Run
from winnow.trace.file import read_trace


class _SharingPlayer(ReplayPlayer):
    trials: list[ReplayPlan]
    played = 0

    def play_rounds(self, cues: Sequence[Cue], repeat: int, first_variant: int | None) -> None:
        for plan in self.trials:
            if self.played:
                self._undo_round()
                if self._run.is_over or self._run.obstacle:
                    return
                self._gate.begin_round()
            self._plan, self._run.sought = plan, plan.violation
            self.played += 1
            super().play_rounds(plan.cues, 1, first_variant)
            if not self._may_go_on():
                return


class _SharingReplayer(Replayer):
    waiting: list[Subsequence]
    player: _SharingPlayer

    def _player_for(self, run: Run, gate: Gate, roles: Roles, plan: ReplayPlan) -> ReplayPlayer:
        self.player = _SharingPlayer(run, gate, roles, plan)
        self.player.trials = [self.planner.plan(each) for each in self.waiting]
        return self.player

    def outcomes(self, trials: list[Subsequence]) -> tuple[list[str], float, int]:
        """Also gives the CPU seconds, and the number of starts."""
        outcomes: list[str] = []
        cpu_s, starts = 0.0, 0
        while trials[len(outcomes) :]:
            self.waiting = trials[len(outcomes) :]
            attempt = self.attempt(self.waiting[0])
            outcomes += [*["missed"] * (self.player.played - 1), attempt.outcome]
            cpu_s, starts = cpu_s + attempt.cpu_s, starts + 1
        return outcomes, cpu_s, starts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trace", type=Path)
    parser.add_argument("--times", type=int, default=2)
    arguments = parser.parse_args()
    os.setsid()  # as on a worker
    trace = read_trace(arguments.trace)
    cold, sharing = Replayer(trace), _SharingReplayer(trace)
    numbers = cold.planner.numbers
    without = {
        Subsequence(tuple(each for each in numbers if each != left_out)): left_out
        for left_out in (*numbers, None)
    }
    for seed in range(arguments.times):
        trials = random.Random(seed).sample(list(without), len(without))
        attempts = [cold.attempt(each) for each in trials]
        colds = [each.outcome for each in attempts], sum(it.cpu_s for it in attempts), len(trials)
        for way, (outcomes, cpu_s, starts) in (
            ("cold", colds),
            ("shared", sharing.outcomes(trials)),
        ):
            pairs = zip(trials, outcomes, strict=True)
            hits = [without[trial] for trial, outcome in pairs if outcome == "reproduced"]
            print(
                f"{arguments.trace.stem} {way}: {cpu_s / len(trials):.2f} s of CPU a trial, "
                f"{starts} starts, {dict(Counter(outcomes))}; hits without {hits}",
                flush=True,
            )


if __name__ == "__main__":
    main()
