"""Replay by recorded timing alone: each kept input goes in at its recorded time.

To be fair to it, inputs follow the master, and drops and holds catch what they caught before.
"""

from msgspec.structs import replace

from winnow.replay.attempt import Subsequence
from winnow.replay.driver import Replayer
from winnow.replay.graph import END, Edge
from winnow.replay.plan import ReplayPlan


class TimedReplayer(Replayer):
    def _plan_for(self, subsequence: Subsequence | None) -> ReplayPlan:
        subsequence = subsequence or Subsequence(self.planner.numbers)
        marks = [mark for burst in self.study.bursts for mark in burst]
        times_s = {mark.number: mark.time_us / 1e6 for mark in marks}
        times_s[END] = marks[-1].time_us / 1e6
        kept = subsequence.inputs
        edges = tuple(
            Edge("pace", later, earlier, seconds=times_s[later] - times_s[earlier])
            for earlier, later in zip(kept, (*kept[1:], END), strict=False)
            if times_s[later] > times_s[earlier]
        )
        return self.planner.plan(replace(subsequence, orderings=edges))
