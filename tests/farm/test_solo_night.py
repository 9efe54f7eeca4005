"""In which order a night on one machine settles its failures, when they cannot all have a core."""

import math

from msgspec.structs import replace

from winnow.farm.coordinator.screening import Screening
from winnow.farm.jobs import Job, Lane, Ranking
from winnow.farm.solo_night import in_turn
from winnow.minimize.causes import Cause, CauseInput

ALIKE = Ranking(line="alike", why="")


def _failure(name: str, group: str, **fields: object) -> Job:
    job = Job(
        job=name, kind="minimize", target="t", group=group, submitted_by="", submitted_unix_s=0
    )
    return replace(job, **fields)


def _order(admitted: dict[str, Lane], *jobs: Job, alike_s: float = 0.0) -> list[str]:
    return [job for job, _ in in_turn(admitted, {each.job: each for each in jobs}, alike_s, 100.0)]


def test_probes_go_first_and_then_the_group_that_has_had_no_search() -> None:
    jobs = [_failure("earlier", "served", state="done", worker_s=30), _failure("second", "served")]
    jobs += [_failure("first", "starved"), _failure("probe", "served")]
    admitted: dict[str, Lane] = {"second": "ordinary", "first": "ordinary", "probe": "probing"}
    assert _order(admitted, *jobs) == ["probe", "first", "second"]


def test_look_alikes_of_a_known_bug_are_searched_one_at_a_time_within_their_allowance() -> None:
    waiting = [_failure(name, "group", ranking=ALIKE) for name in ("one", "two")]
    admitted: dict[str, Lane] = {"one": "ordinary", "two": "ordinary"}
    tonight, last_night = (
        _failure("spent", "group", ranking=ALIKE, state="done", worker_s=60, ended_unix_s=ended)
        for ended in (200.0, 50.0)
    )
    assert _order(admitted, *waiting, tonight, alike_s=50) == []
    assert _order(admitted, *waiting, tonight, alike_s=70) == ["one"]
    assert _order(admitted, *waiting, last_night, alike_s=50) == ["one"]
    assert _order(admitted, *waiting, tonight, alike_s=math.inf) == ["one", "two"]


def test_a_search_whose_turn_is_over_waits_for_other_groups_but_not_for_its_own() -> None:
    hit = Cause((CauseInput("link-down"),))
    jobs = [
        _failure("fresh", "hard", may_be_duplicate=True),
        _failure("begun", "hard", may_be_duplicate=True, suspected=hit, worker_s=120),
        _failure("other", "other", may_be_duplicate=True),
    ]
    screening = Screening()
    for job in jobs:
        screening.take_job(job)
    assert _order(screening.admit([], 1, 1), *jobs) == ["other", "begun"]
