from winnow.farm.coordinator.admission import (
    FIRST_FEW,
    LEAST_ACTIVE,
    TAKE_OVER_S,
    Peers,
    admit,
    home_of,
)
from winnow.farm.jobs import Job


def _held(group: str, count: int) -> list[Job]:
    return [
        Job(
            job=f"{group}{n}",
            kind="minimize",
            target="t",
            group=group,
            submitted_by="me",
            submitted_unix_s=0,
        )
        for n in range(count)
    ]


def test_the_group_with_the_fewest_going_is_admitted_first() -> None:
    held = _held("flood", LEAST_ACTIVE - 12) + _held("rare", 10)
    assert admit(held, {"flood": ["f1", "f2"], "rare": ["r1", "r2", "r3"]}, 8) == ["r1", "r2"]


def test_a_new_group_gets_its_first_few_going_on_a_full_farm() -> None:
    waiting = {"flood": ["f1"], "rare": [f"r{number}" for number in range(10)]}
    assert admit(_held("flood", LEAST_ACTIVE), waiting, 8) == waiting["rare"][:FIRST_FEW]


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
