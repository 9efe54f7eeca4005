"""Works out each job's *share*, which is the number of workers that it is due. No I/O.

The workers are divided level by level. What one part cannot use goes to the others of its level
(max-min fairness).

    teams                by their weights
    urgent and normal    four to one, or more if each urgent job would get less than a normal one
    fuzzing and searches fuzzing keeps a fixed part, and gets whatever the searches cannot use
    fuzzing: nights      equally
    jobs of replays      as much as all the searches
    searches: groups of similar failures, then their lanes, then their jobs, each equally

Say that two teams of equal weight share 200 workers. One has a night, and gets 100 for it. The
other has a campaign, 40 failures of one group and one of another. Its campaign keeps 10, and each
group is due 45. If the lone failure can use only 12, the other 40 jobs share 78.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field

from winnow.farm.model.jobs import CAMPAIGNS
from winnow.farm.model.teams import DEFAULT_WEIGHT
from winnow.farm.scheduling.claims import Claim

# An urgent job then takes a quarter longer than on an idle farm at most, and starves no other.
URGENT_WEIGHT = 4.0
# However many urgent jobs there are, they get this many times as much for each as normal jobs do.
LEAST_ADVANTAGE = 4 / 3


def priority_weights(jobs: Mapping[str, int]) -> dict[str, float]:
    """The weights of one team's urgent and normal work, from how many jobs it has of each."""
    for_each = LEAST_ADVANTAGE * jobs.get("urgent", 0) / max(jobs.get("normal", 0), 1)
    return {"urgent": max(URGENT_WEIGHT, for_each), "normal": 1.0}


def fill(capacity: float, demands: Sequence[float], weights: Sequence[float] = ()) -> list[float]:
    """Divides `capacity` by weight, or else equally, but gives nobody more than its demand."""
    weights = weights or [1.0] * len(demands)
    shares, weight_left = [0.0] * len(demands), sum(weights)
    for index in sorted(range(len(demands)), key=lambda at: demands[at] / weights[at]):
        shares[index] = min(demands[index], capacity * weights[index] / weight_left)
        capacity -= shares[index]
        weight_left -= weights[index]
    return shares


@dataclass
class Shares:
    campaign_share: float
    night_share: float = 0.0  # what campaigns keep while a night is open, if that is more
    team_weights: Mapping[str, float] = field(default_factory=dict)
    # For each search, how many workers it could have if it wanted more.
    expected: dict[str, float] = field(default_factory=dict)

    def divide(self, claims: list[Claim], workers: int, passed_over: int) -> None:
        """Sets the `share` of each claim. No task can have the `passed_over` workers just now."""
        self.expected = {}
        for of_team, its_claims in _by_weight(workers, claims, "team", self._weight_of):
            weights = priority_weights(Counter(claim.priority for claim in its_claims))
            for part, some in _by_weight(of_team, its_claims, "priority", weights.__getitem__):
                self._divide_part(some, part, passed_over * part / max(workers, 1))

    def _weight_of(self, team: str) -> float:
        return self.team_weights.get(team, DEFAULT_WEIGHT)

    def _divide_part(self, claims: list[Claim], workers: float, passed_over: float) -> None:
        campaigns = [claim for claim in claims if claim.group == CAMPAIGNS]
        jobs = [claim for claim in claims if claim.group != CAMPAIGNS]
        # A night keeps its larger share only of the workers that users' own jobs leave over.
        for_users = _demand_of([claim for claim in jobs if claim.lane == "ordinary"])
        for_night = self.night_share * (workers - for_users)
        kept = min(_demand_of(campaigns), max(self.campaign_share * workers, for_night))
        _share_among_nights(max(kept, workers - passed_over - _use_for_workers(jobs)), campaigns)
        capacity = workers - kept
        self._share_out(capacity, capacity, jobs, "kind", "group", "lane", "key")
        unclaimed = max(capacity - _demand_of(jobs), 0)
        for claim in jobs:
            possible = claim.share + unclaimed / len(jobs)
            self.expected[claim.key] = max(self.expected[claim.key], possible)

    def _share_out(self, capacity: float, even: float, claims: list[Claim], *levels: str) -> None:
        """Divides `capacity` equally by each of the fields in `levels`, one after the other.

        `even` is what these jobs would get together if every job wanted more than its share.
        """
        parts = _grouped(claims, levels[0])
        shares, even = fill(capacity, [*map(_demand_of, parts.values())]), even / max(len(parts), 1)
        for part, share in zip(parts.values(), shares, strict=True):
            if part[1:] and levels[1:]:
                self._share_out(share, even, part, *levels[1:])
            else:
                part[0].share, self.expected[part[0].key] = share, max(share, even)


def _grouped(claims: list[Claim], by: str) -> dict[str, list[Claim]]:
    parts = defaultdict(list)
    for claim in claims:
        parts[getattr(claim, by)].append(claim)
    return parts


def _demand_of(claims: list[Claim]) -> int:
    return sum(claim.running + claim.waiting for claim in claims)


def _use_for_workers(claims: list[Claim]) -> int:
    return _demand_of(claims) + sum(claim.spare_running + claim.spare_waiting for claim in claims)


def _by_weight(
    workers: float, claims: list[Claim], by: str, weight_of: Callable[[str], float]
) -> Iterator[tuple[float, list[Claim]]]:
    """Gives each part with the workers that are open to it, which may be more than it can use."""
    parts = _grouped(claims, by)
    if len(parts) == 1:
        yield workers, claims
        return
    weights = [*map(weight_of, parts)]
    shares = fill(workers, [*map(_use_for_workers, parts.values())], weights)
    unused, total_weight = workers - sum(shares), sum(weights)
    for part, share, weight in zip(parts.values(), shares, weights, strict=True):
        yield max(share + unused * weight / total_weight, workers * weight / total_weight), part


def _share_among_nights(capacity: float, campaigns: list[Claim]) -> None:
    """A night's share goes first to the tasks that it has running, whichever coordinators hold
    them. Otherwise one of its tasks would be stopped only to start another of the same night.
    """
    nights = _grouped(sorted(campaigns, key=lambda each: each.key), "night")
    shares = fill(capacity, [*map(_demand_of, nights.values())])
    for claims, left in zip(nights.values(), shares, strict=True):
        for claim in claims:
            claim.share = min(claim.running, left)
            left -= claim.share
        for claim in claims:
            further = min(claim.waiting, left)
            claim.share += further
            left -= further
