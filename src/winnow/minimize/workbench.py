"""What every pass works with: the trace's clues, and the evidence so far."""

from statistics import fmean

from winnow.minimize.candidates import Candidates
from winnow.minimize.clues.network import SwitchPicker
from winnow.minimize.clues.pacing import Pacing
from winnow.minimize.cutting.input_groups import InputFacts
from winnow.minimize.entries import Ended, Entry, Started
from winnow.minimize.evidence.acceptance import Acceptance
from winnow.minimize.evidence.trials import Evidence, Trial
from winnow.minimize.outline import Outline
from winnow.minimize.slipping import SlipGuard
from winnow.replay.attempt import Subsequence
from winnow.replay.graph import Edge

# Up to this many inputs, a lead is near its end, and every way to improve it is worth trying.
FEW_INPUTS = 12


class Workbench:
    def __init__(self, outline: Outline, shrinks_topology: bool) -> None:
        # A user's own invariant may ask for things that only the whole network has.
        is_users_own = outline.original.violation.witnesses[0].kind in ("custom", "command")
        has_network = len(outline.topology.switches) > 1
        self.shrinks_topology = shrinks_topology and has_network and not is_users_own
        self.outline = outline
        self.facts = InputFacts(outline)
        self.pacing = Pacing(outline)
        self.candidates = Candidates(outline)
        self.evidence = Evidence(self.candidates, SlipGuard(outline, self._staged))
        # Edges that were learned from replays, by what from. That takes as long as many plans.
        self.learned: dict[object, list[Edge]] = {}
        self._acceptance: Acceptance | None = None

    def _staged(self, scene: Subsequence) -> Subsequence:
        """On the witness's own path, where harm cannot lie hidden for want of a route."""
        if self.shrinks_topology:
            scene = self.candidates.on_switches(scene, SwitchPicker.as_recorded)
        return self.candidates.tidied(scene)

    def record(self, entry: Entry) -> None:
        if isinstance(entry, Ended) and entry.attempt.outcome != "inconclusive":
            self.pacing.learn(self.evidence.running[entry.number].subsequence, entry.attempt)
        self.evidence.record(entry)
        if not isinstance(entry, Started) or entry.in_batch:
            self._acceptance = None

    @property
    def acceptance(self) -> Acceptance:
        self._acceptance = self._acceptance or Acceptance(self.evidence)
        return self._acceptance

    @property
    def lead(self) -> Trial:
        """Until something has hit, it is the whole trace."""
        return self.acceptance.lead or self.evidence.trial(self.candidates.whole)

    def cost_s(self, lead: Trial, in_batch: bool = False) -> float:
        """Of one more replay of a candidate that has hit. A batch skips no idle time."""
        return fmean(each.seconds + in_batch * each.skipped_s for each in lead.attempts)

    def is_dear(self, trial: Trial, lead: Trial) -> bool:
        """Whether the search would get further with the lead in the time of one replay of this."""
        cost_s = self.pacing.cost_s
        return cost_s(trial.subsequence) > 2 * (cost_s(lead.subsequence) + cost_s(Subsequence(())))
