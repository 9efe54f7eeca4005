from collections import Counter

from msgspec.structs import replace

from tests.farm.coordinator.waiting import backlog_of, job_in, novel, result
from winnow.farm.model.jobs import Job, Lane
from winnow.farm.scheduling.admission import (
    FIRST_FEW,
    LEAST_ACTIVE,
    admit,
    admit_duplicates,
    room_for_samples,
)
from winnow.farm.scheduling.backlog import REPLAYS_FOR_A_MATCH, REPLAYS_IN_A_TURN
from winnow.farm.scheduling.peers import TAKE_OVER_S, Peers, home_of


def _held(group: str, count: int) -> list[Job]:
    return [job_in(group, f"{group}{number}", owner="someone") for number in range(count)]


def _waiting(group: str, count: int) -> list[Job]:
    return [job_in(group, f"{group[0]}{number}") for number in range(1, count + 1)]


def _in_lane(admitted: dict[str, Lane], lane: Lane) -> list[str]:
    return [job for job in admitted if admitted[job] == lane]


def test_the_group_with_the_fewest_going_is_admitted_first() -> None:
    held = _held("flood", LEAST_ACTIVE - 12) + _held("rare", 10)
    backlog = backlog_of(
        result("flood"), result("rare"), *_waiting("flood", 2), *_waiting("rare", 3)
    )
    assert _in_lane(admit(held, backlog, 8), "ordinary") == ["r1", "r2"]


def test_a_new_group_gets_its_first_few_going_on_a_full_farm() -> None:
    backlog = backlog_of(*_waiting("flood", 9), *_waiting("rare", FIRST_FEW))
    admitted = admit(_held("flood", LEAST_ACTIVE), backlog, 8)
    assert [admitted[job] for job in ("r1", "r2", "r3")] == ["front", "ordinary", "ordinary"]


def test_a_new_group_gets_no_more_than_its_first_few_and_its_front_on_a_full_farm() -> None:
    admitted = admit(_held("flood", LEAST_ACTIVE), backlog_of(*_waiting("rare", 10)), 8)
    assert len(_in_lane(admitted, "ordinary")) == FIRST_FEW
    assert len(admitted) == FIRST_FEW + 1


def test_nothing_is_moved_up_while_there_is_room() -> None:
    admitted = admit([], backlog_of(result("flood"), *_waiting("flood", 200)), 600)
    assert len(_in_lane(admitted, "ordinary")) == len(admitted) == 200


def test_of_jobs_with_no_room_one_goes_to_the_front_until_a_result_explains_them() -> None:
    held, waiting = _held("flood", LEAST_ACTIVE), _waiting("flood", 100)
    assert admit(held, backlog_of(*waiting), 8) == {"f1": "front"}
    assert admit(held, backlog_of(result("flood"), *waiting), 8) == {}


def test_a_novel_job_begins_at_once_behind_any_flood() -> None:
    backlog = backlog_of(result("flood"), *_waiting("flood", 100), novel("flood", "rare"))
    assert _in_lane(admit(_held("flood", LEAST_ACTIVE), backlog, 8), "front") == ["rare"]


def test_a_night_on_one_worker_finishes_one_search_before_it_begins_the_next() -> None:
    found = [job_in(name, name, may_be_duplicate=True, part_of="night") for name in "abc"]
    assert [list(admit([], backlog_of(*found), workers)) for workers in (1, 3)] == [["a"], [*"abc"]]
    searched = job_in("a", "a", owner="me", lane="front", part_of="night")
    assert admit([searched], backlog_of(*found[1:]), 1) == {}
    hard = replace(searched, replays=REPLAYS_IN_A_TURN)
    assert admit([hard], backlog_of(*found[1:]), 1) == {"b": "front"}


def test_no_sample_begins_while_new_bugs_fill_the_front() -> None:
    front = [job_in("new", f"{at}", owner="me", lane="front") for at in range(FIRST_FEW)]
    assert [room_for_samples(each, 8) for each in (front[1:], front)] == [1, 0]


def test_only_the_jobs_of_a_coordinator_that_goes_get_a_new_home() -> None:
    jobs = [f"job{number}" for number in range(300)]
    staying = [job for job in jobs if home_of(job, "abc") != "c"]
    assert 150 < len(staying) < 250
    assert all(home_of(job, "ab") == home_of(job, "abc") for job in staying)


def test_a_coordinator_that_was_deaf_does_not_take_the_others_for_dead() -> None:
    peers = Peers("me")
    peers.heard("me", 100.0)
    peers.heard("other", 100.0)
    assert not peers.is_gone("other", 160.0)
    for second in range(160, 161 + int(TAKE_OVER_S)):
        peers.heard("me", second)
        assert not peers.is_gone("other", second)
    assert peers.is_gone("other", 161 + TAKE_OVER_S)


def _many(team: str, count: int, **fields: object) -> list[Job]:
    name = f"{team} {'held' if fields.get('owner') else 'waiting'}"
    return [
        job_in(team, f"{name} {at}", team=team, first_guess=None, **fields) for at in range(count)
    ]


def test_teams_get_places_by_their_weights_though_another_has_filled_the_farm() -> None:
    held = _many("a", 64, owner="me")
    backlog = backlog_of(*held, *_many("a", 450), *_many("b", 100), *_many("c", 100))
    admitted = admit(held, backlog, 30, {"c": 2.0})
    in_turn = Counter(job[0] for job, lane in admitted.items() if lane == "ordinary")
    assert in_turn == {"b": 16, "c": 32}


def test_one_teams_samples_and_checks_hold_up_none_of_anothers() -> None:
    checking = _many("a", FIRST_FEW, owner="me", lane="probing")
    held = [*checking, job_in("a", "sampled", team="a", owner="me", lane="sample")]
    waiting = [job for team in "ab" for job in _many(team, 10, guessed_by="a worker")]
    admitted = admit_duplicates(waiting[::2], waiting[1::2], held, workers=8)
    lanes = Counter((job[0], lane) for job, lane in admitted.items())
    assert lanes == {("b", "sample"): 1, ("b", "probing"): FIRST_FEW}


def test_an_urgent_job_begins_on_a_full_farm() -> None:
    held, urgent = (
        _many("a", 64, owner="me"),
        job_in("a", "urgent", team="a", priority="urgent", first_guess=None),
    )
    assert "urgent" in admit(held, backlog_of(*held, *_many("a", 450), urgent), 30)


def _found(team: str, count: int, **fields: object) -> list[Job]:
    """Failures of one night, each of a violation of its own."""
    names = (f"{team}{'held' if fields else ''}{at}" for at in range(count))
    night = {"team": team, "may_be_duplicate": True, "part_of": f"night of {team}"}
    return [job_in(name, name, **night, **fields) for name in names]


def test_one_nights_flood_of_new_violations_keeps_no_other_nights_failure_waiting() -> None:
    held = _found("a", 4, owner="me", lane="front", tenure=1)
    later = [replace(job, submitted_unix_s=100) for job in _found("b", 3)]
    assert list(admit(held, backlog_of(*held, *_found("a", 100), *later), 4)) == ["b0", "b1"]


def test_a_failure_gets_a_first_look_beside_long_searches_up_to_twice_the_places() -> None:
    long = _found("a", 6, owner="me", lane="front", tenure=1, replays=REPLAYS_FOR_A_MATCH + 1)
    waiting = _found("a", 6)
    admitted = [admit(held, backlog_of(*held, *waiting), 3) for held in (long[:4], long)]
    assert admitted == [{"a0": "front"}, {}]
    just_begun = [*long[:4], replace(long[4], replays=0)]
    assert admit(just_begun, backlog_of(*just_begun, *waiting), 3) == {}
