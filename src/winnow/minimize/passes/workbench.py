"""What every pass works with."""

from winnow.minimize.candidates import Candidates
from winnow.minimize.clues.network import SwitchPicker
from winnow.minimize.clues.pacing import Pacing
from winnow.minimize.cutting.bits import Bits
from winnow.minimize.cutting.input_groups import InputFacts
from winnow.minimize.evidence.trials import Evidence, Trial
from winnow.minimize.outline import Outline
from winnow.minimize.slipping import SlipGuard
from winnow.replay.attempt import Subsequence
from winnow.replay.graph import Edge
from winnow.replay.proposals import edges_of_hit, propose_edges

Lessons = tuple[tuple[Edge, ...], list[Edge]]


class Workbench:
    def __init__(self, outline: Outline, shrinks_topology: bool) -> None:
        # A user's own invariant may ask for things that only the whole network has.
        is_users_own = outline.original.violation.witnesses[0].kind in ("custom", "command")
        has_network = len(outline.topology.switches) > 1
        self.shrinks_topology = shrinks_topology and has_network and not is_users_own
        self.facts = InputFacts(outline)
        self.timeline = Pacing(outline)
        self.candidates = Candidates(outline)
        self.evidence = Evidence(self.candidates.size_of, SlipGuard(outline, self._staged))
        self._lessons: dict[tuple[int, int], tuple[int, Lessons]] = {}
        self._edges_of_hits: dict[tuple[str, str], tuple[Edge, ...]] = {}

    def _staged(self, scene: Subsequence) -> Subsequence:
        """On the witness's own path, where harm cannot lie hidden for want of a route."""
        if self.shrinks_topology:
            scene = self.candidates.on_switches(scene, SwitchPicker.as_recorded)
        return self.candidates.tidied(scene)

    def trial(self, candidate: Subsequence, inputs: Bits | None = None) -> Trial:
        return self.evidence.trial(candidate, inputs)

    def is_worth_moving(self, lead: Trial, smaller: Trial, factor: int = 1) -> bool:
        """A network that is unsound from the start costs a whole `startup` to find so."""
        switches = smaller.size.switches
        is_smaller = switches < lead.size.switches and factor * switches <= lead.size.switches
        return is_smaller and switches > self.evidence.unsound_switches

    def lessons_of(self, alike: list[Trial]) -> Lessons:
        """Of candidates with the same faults: the edges of their first hit, taken as a recording,
        and the edges that tell their hits from their misses, the most telling first."""
        attempts = [attempt for each in alike for attempt in each.attempts]
        count, lessons = self._lessons.get(alike[0].faults, (-1, ((), [])))
        if count != len(attempts):  # it takes as long as many plans
            hits = [each for each in attempts if each.outcome == "reproduced"]
            misses = [each for each in attempts if each.outcome == "missed"]
            lessons = edges_of_hit(hits[0]), propose_edges(hits, misses)
            self._lessons[alike[0].faults] = len(attempts), lessons
        return lessons

    def edges_of_first_hit(self, trial: Trial) -> tuple[Edge, ...]:
        """Taken as a recording. Only for a lead with few inputs."""
        hit = next(each for each in trial.attempts if each.outcome == "reproduced")
        key = hit.subsequence, hit.run_id
        if key not in self._edges_of_hits:
            self._edges_of_hits[key] = edges_of_hit(hit)
        return self._edges_of_hits[key]

    def cost_s(self, trial: Trial) -> float:
        """Of one more replay of it."""
        ended = trial.hits + trial.missed
        return trial.spent_s / ended if ended else self.timeline.cost_s(trial.subsequence)

    def most_worthwhile_s(self, lead: Trial) -> float:
        """A replay whose estimate is above this has been overtaken."""
        return 2 * self.timeline.cost_s(lead.subsequence) + 2 * self.timeline.empty_cost_s
