from msgspec.structs import replace

from tests.farm.coordinator.waiting import backlog_of, job_in
from winnow.farm.model.jobs import CAMPAIGNS
from winnow.farm.scheduling.claims import HeadCount
from winnow.farm.scheduling.scheduler import Scheduler
from winnow.farm.scheduling.waiting import why_it_waits


def test_a_job_with_no_worker_tells_its_share_and_who_has_the_rest() -> None:
    job, scheduler = job_in("loop", "mine", owner="me", state="running"), Scheduler("me", 0.1)
    own = scheduler.open_claim("mine", "loop")
    own.waiting = 1
    for number in range(3):
        urgent = scheduler.open_claim(f"urgent{number}", "crash")
        urgent.priority, urgent.running, urgent.waiting = "urgent", 1, 1
    scheduler.reckon(HeadCount(3), now_s=0)
    assert why_it_waits(job, backlog_of(job), scheduler) == (
        "it waits for its turn on a worker: its share is 0.6 of the farm's 3 workers, and the rest"
        " go to 3 urgent jobs"
    )
    own.running = 1
    assert why_it_waits(job, backlog_of(job), scheduler) == ""


def test_a_queued_campaign_tells_how_many_of_its_teams_have_a_place() -> None:
    queued = replace(job_in(CAMPAIGNS, "queued"), kind="campaign")
    going = [replace(queued, job=f"{at}", owner="me") for at in range(5)]
    assert why_it_waits(queued, backlog_of(*going, queued), Scheduler("me", 0.1)) == (
        "it waits for a place among the active jobs, of which its team has 5 campaigns"
    )
