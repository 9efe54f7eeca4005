from copy import deepcopy
from itertools import permutations

import pytest

from winnow.farm.dispatch.urgency import Urgency
from winnow.farm.model.jobs import CAMPAIGNS, Lane
from winnow.farm.scheduling.claims import Bulletin, Claim, HeadCount, Pick
from winnow.farm.scheduling.scheduler import Scheduler
from winnow.farm.scheduling.shares import fill


def _scheduler(workers: int, *claims: tuple[str, str, int, int]) -> Scheduler:
    """Each claim is a key, a group, and how many tasks are running and waiting."""
    scheduler = Scheduler("me", campaign_share=0.1)
    for key, group, running, waiting in claims:
        claim = scheduler.open_claim(key, group)
        claim.running, claim.waiting = running, waiting
    scheduler.reckon(HeadCount(workers), now_s=0.0)
    return scheduler


def test_what_one_cannot_use_is_shared_by_the_others() -> None:
    assert fill(10, [100, 1, 100, 3]) == [3, 1, 3, 3]


def test_groups_share_first_and_their_jobs_second() -> None:
    flood = [(f"flood{number}", "flood", 0, 50) for number in range(9)]
    scheduler = _scheduler(100, ("rare", "rare", 0, 99), ("fuzz", CAMPAIGNS, 0, 99), *flood)
    shares = {key: claim.share for key, claim in scheduler.own.items()}
    assert (shares["rare"], shares["fuzz"], shares["flood0"]) == pytest.approx((45, 10, 5))


def test_a_job_in_front_plans_for_and_gets_as_much_as_all_its_look_alikes() -> None:
    scheduler = _scheduler(100, *((f"flood{number}", "flood", 0, 50) for number in range(50)))
    novel = scheduler.open_claim("novel", "flood", "front")
    scheduler.reckon(HeadCount(100), now_s=0.1)
    novel.waiting = scheduler.slots_for(novel)
    scheduler.reckon(HeadCount(100), now_s=0.2)
    assert (novel.share, scheduler.own["flood0"].share) == pytest.approx((50, 1))


def test_speculation_gets_only_a_worker_that_nobody_needs() -> None:
    scheduler = _scheduler(10, ("greedy", "a", 9, 1), ("guessing", "b", 0, 0))
    scheduler.own["guessing"].spare_waiting = 5
    assert scheduler.pick("guessing") == Pick(scheduler.own["greedy"])
    scheduler.own["greedy"].waiting = 0
    assert scheduler.pick(None) == Pick(scheduler.own["guessing"], speculative=True)


def test_a_lone_job_on_a_large_farm_does_not_spend_its_attempts_in_a_few_rounds() -> None:
    scheduler = _scheduler(1000, ("lone", "a", 0, 12))
    assert scheduler.slots_for(scheduler.own["lone"]) <= 64


def test_speculation_gives_way_to_need_and_need_does_not() -> None:
    scheduler = _scheduler(10, ("early", "a", 8, 0), ("late", "b", 0, 5))
    scheduler.own["early"].spare_running = 2
    assert scheduler.victims(0.0) == 2 * [Pick(scheduler.own["early"], speculative=True)]


def test_campaigns_above_their_part_give_way_before_speculation() -> None:
    scheduler = _scheduler(20, ("early", "a", 9, 0), ("late", "b", 0, 7), ("fuzz", CAMPAIGNS, 8, 9))
    early, fuzz = scheduler.own["early"], scheduler.own["fuzz"]
    early.spare_running = 3
    scheduler.reckon(HeadCount(20), now_s=0.1)
    assert scheduler.victims(0.1) == [*6 * [Pick(fuzz)], Pick(early, speculative=True)]


def test_campaigns_give_way_to_searches_that_are_each_due_less_than_a_worker() -> None:
    searches = [(f"job{number}", f"group{number}", 0, 1) for number in range(4)]
    scheduler = _scheduler(3, ("fuzz", CAMPAIGNS, 3, 3), *searches)
    assert scheduler.victims(0.0) == []
    for key, *_ in searches:
        scheduler.own[key].stands_still = True
    assert scheduler.victims(0.1) == 2 * [Pick(scheduler.own["fuzz"])]


def test_the_share_of_campaigns_is_rounded_up_once_and_not_for_each_coordinator() -> None:
    searches = [(f"job{number}", f"group{number}", 0, 1) for number in range(4)]
    scheduler = _scheduler(3, *((f"fuzz{it}", CAMPAIGNS, 1, 9) for it in range(3)), *searches)
    for key, *_ in searches:
        scheduler.own[key].stands_still = True
    victims = scheduler.victims(0.0)
    assert [pick.claim.group for pick in victims] == 2 * [CAMPAIGNS]
    freed = victims[0].claim
    freed.running, freed.owed_s = 0, 100.0
    assert (pick := scheduler.pick(None)) and pick.claim.group != CAMPAIGNS


def test_a_worker_stays_with_its_trace_unless_another_job_is_clearly_behind() -> None:
    scheduler = _scheduler(10, ("warm", "a", 4, 9), ("other", "b", 4, 9))
    scheduler.own["other"].owed_s = 1.0
    assert scheduler.pick("warm") == Pick(scheduler.own["warm"])
    scheduler.own["other"].owed_s = 10.0
    scheduler.reckon(HeadCount(10), now_s=0.1)
    assert scheduler.pick("warm") == Pick(scheduler.own["other"])


def test_the_claims_of_a_silent_coordinator_lapse() -> None:
    scheduler = _scheduler(10)
    scheduler.hear(
        Bulletin("other", HeadCount(5), [Claim("job", "other", "a", waiting=9)]), now_s=0.0
    )
    assert scheduler.pick(None) is not None
    scheduler.reckon(HeadCount(10), now_s=5.0)
    assert scheduler.pick(None) is None


def test_coordinators_agree_on_whose_replay_gives_way() -> None:
    for jobs in range(5, 40):
        schedulers = [Scheduler(session, campaign_share=0.1) for session in "abc"]
        for number in range(jobs):
            claim = schedulers[number % 3].open_claim(f"job{number}", f"group{number}")
            claim.running, claim.waiting = int(number < 4), int(number >= 4)
            claim.owed_s, claim.urgent = float(number), int(number == 4)
        now_s = 0.0
        for scheduler, other in permutations(schedulers, 2):
            scheduler.hear(
                Bulletin(other.session, HeadCount(0), deepcopy([*other.own.values()])), now_s
            )
        for scheduler in schedulers:
            scheduler.reckon(HeadCount(4), now_s)
        victims = [pick.claim.key for each in schedulers for pick in each.victims(now_s)]
        assert victims == ["job0"]


def test_a_worker_loads_no_other_trace_for_a_guess_unless_its_job_has_far_more() -> None:
    scheduler = _scheduler(50, ("warm", "a", 0, 0), ("other", "b", 0, 0))
    warm, other = scheduler.own.values()
    warm.spare_waiting = other.spare_waiting = 9
    warm.spare_running, other.spare_running = 6, 2
    assert scheduler.pick("warm") == Pick(warm, speculative=True)
    warm.spare_running = 12
    assert scheduler.pick("warm") == Pick(other, speculative=True)


@pytest.mark.parametrize(("lane", "fuzzing"), [("ordinary", 1.2), ("front", 10.8)])
def test_a_night_takes_its_large_share_from_its_own_searches_and_not_from_users_traces(
    lane: Lane, fuzzing: float
) -> None:
    scheduler = _scheduler(12, ("fuzz", CAMPAIGNS, 0, 14))
    scheduler.night_share = 0.9
    for number in range(40):
        scheduler.open_claim(f"job{number}", f"group{number}", lane).waiting = 1
    scheduler.reckon(HeadCount(12), now_s=0.1)
    assert scheduler.own["fuzz"].share == pytest.approx(fuzzing)


def test_no_task_is_stopped_on_a_worker_that_the_starving_job_may_not_use() -> None:
    """Another job that waits may use it, but has its share. The worker would go back to that."""
    scheduler = Scheduler("here", 0.1)
    starving, content = (scheduler.open_claim(name, name) for name in ("starving", "content"))
    starving.waiting, starving.barred = 1, frozenset(["the maker of its log"])
    content.waiting, content.running = 1, 2
    scheduler.reckon(HeadCount(workers=2), now_s=0)
    starving.urgent = 1
    assert scheduler.barred_by_all() == starving.barred


def test_a_night_whose_one_worker_is_at_another_coordinator_stops_no_replay_for_a_second() -> None:
    scheduler = _scheduler(4, ("search", "a", 2, 2), ("next", "b", 1, 3), ("fuzz", CAMPAIGNS, 0, 3))
    scheduler.own["search"].lane = scheduler.own["next"].lane = "front"
    scheduler.own["fuzz"].urgent, scheduler.night_share = 1, 0.25
    scheduler.hear(Bulletin("other", HeadCount(0), [Claim("its", "other", CAMPAIGNS, 1, 2)]), 0.0)
    Urgency(scheduler).reckon(HeadCount(4), {}, now_s=0.1)
    assert scheduler.victims(0.1) == []
