"""Voids a starved hit only if the starvation had an effect that can be seen from outside.

That is a master that changed unprovoked, or a violation before any input. It lost: see
journal/long-turns.md.
"""

from typing import NamedTuple

from winnow.replay.attempt import Subsequence
from winnow.replay.driver import Replayer
from winnow.replay.judgement import ReplayFacts
from winnow.replay.plan import ReplayPlan
from winnow.replay.playing import ReplayPlayer
from winnow.replay.roles import Roles
from winnow.testbed.gate.gate import Gate
from winnow.testbed.run import Run
from winnow.trace.sameness import same_violation


class Judgements(NamedTuple):
    outcome: str  # by Winnow's own rule
    has_come: bool  # the recorded violation, whatever brought it
    is_hit_unless_visible: bool


class _Replay(ReplayPlayer):
    has_come = is_hit_unless_visible = False

    def facts(self) -> ReplayFacts:
        facts = super().facts()
        recorded, seen = self._plan.violation, self._run.violation
        if recorded and seen and same_violation(recorded, seen):
            is_visible = bool(self._drift) or seen.after_input is None
            self.has_come = True
            self.is_hit_unless_visible = not (is_visible and facts.run.strain.doubt(was_odd=True))
        return facts


class BothWays(Replayer):
    """Judges one and the same run by both rules."""

    def judgements(self, subsequence: Subsequence) -> Judgements:
        outcome = self.attempt(subsequence).outcome
        return Judgements(outcome, self._replay.has_come, self._replay.is_hit_unless_visible)

    def _player_for(self, run: Run, gate: Gate, roles: Roles, plan: ReplayPlan) -> ReplayPlayer:
        self._replay = _Replay(run, gate, roles, plan)
        return self._replay
