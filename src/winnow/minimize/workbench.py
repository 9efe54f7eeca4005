"""Holds what each step of the minimizer works with: the trace's hints and the replays so far."""

from functools import cached_property

from winnow.minimize.candidates import Candidates
from winnow.minimize.clues.network import SwitchPicker
from winnow.minimize.clues.pacing import Pacing
from winnow.minimize.cutting.input_groups import InputGroups
from winnow.minimize.cutting.peeling import Peeler
from winnow.minimize.entries import Ended, Entry, Started
from winnow.minimize.evidence.acceptance import Acceptance
from winnow.minimize.evidence.rates import DEPENDABLE
from winnow.minimize.evidence.trials import Evidence, Trial
from winnow.minimize.outline import Outline
from winnow.minimize.slipping import SlipGuard
from winnow.replay.attempt import Subsequence


class Workbench:
    def __init__(self, outline: Outline, shrinks_topology: bool) -> None:
        # A user's own invariant may ask for things that only the whole network has.
        is_users_own = outline.original.violation.witnesses[0].kind in ("custom", "command")
        has_network = len(outline.topology.switches) > 1
        self.shrinks_topology = shrinks_topology and has_network and not is_users_own
        self.outline = outline
        self.pacing = Pacing(outline)
        self.candidates = Candidates(outline)
        self.evidence = Evidence(self.candidates, SlipGuard(outline, self._staged))
        self.guesses: list[Subsequence] | None = None  # the first candidates, once they are made
        self._acceptance: Acceptance | None = None
        self._groups: InputGroups | None = None

    def _staged(self, scene: Subsequence) -> Subsequence:
        """Moves a short trace that is replayed as an experiment on to a small network.

        That has the switches which the failing frame crossed, since the harm is known to show
        there.
        """
        if self.shrinks_topology:
            scene = self.candidates.on_switches(scene, SwitchPicker.as_recorded)
        return self.candidates.tidied(scene)

    def record(self, entry: Entry) -> None:
        if isinstance(entry, Ended) and entry.attempt.outcome != "inconclusive":
            self.pacing.learn(self.evidence.running[entry.number].subsequence, entry.attempt)
        self.evidence.record(entry)
        if not isinstance(entry, Started) or entry.in_batch:
            self._acceptance = None

    def forgive(self) -> None:
        self.evidence.forgive()
        self._acceptance = None

    @property
    def acceptance(self) -> Acceptance:
        self._acceptance = self._acceptance or Acceptance(self.evidence)
        return self._acceptance

    @property
    def lead(self) -> Trial:
        """The shortened trace that the search builds on.

        Until some replay has reproduced the bug, it is the whole trace.
        """
        return self.acceptance.lead or self.evidence.trial(self.candidates.whole)

    @cached_property
    def peeler(self) -> Peeler:
        return Peeler(self.outline, self.pacing.last_timer_s, self.shrinks_topology)

    def groups_of(self, lead: Trial) -> InputGroups:
        is_noisy = self.acceptance.has_outdone_any or self.acceptance.rate < DEPENDABLE.bad
        groups = self._groups
        if groups is None or groups.lead is not lead or groups.is_noisy != is_noisy:
            groups = self._groups = InputGroups(lead, self.pacing, is_noisy)
        return groups

    def is_dear(self, trial: Trial, lead: Trial) -> bool:
        """Whether one replay of `trial` takes longer than several of the best trace so far."""
        cost_s = self.pacing.cost_s
        return cost_s(trial.subsequence) > 2 * (cost_s(lead.subsequence) + self.pacing.empty_cost_s)
