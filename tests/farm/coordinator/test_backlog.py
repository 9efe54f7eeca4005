from tests.farm.coordinator.waiting import backlog_of, cause, job_in, novel, results
from winnow.farm.coordinator.backlog import LATEST_RESULTS
from winnow.farm.jobs import Line, Ranking


def test_one_result_makes_no_cause_known() -> None:
    backlog = backlog_of(*results("flood", count=1), job_in("flood", "next"))
    assert not backlog.known("flood")
    assert not list(backlog.worth_a_probe("flood"))


def test_a_cause_that_has_stopped_coming_is_forgotten() -> None:
    old, new = results("flood", "fixed", 500), results("flood", "new", LATEST_RESULTS)
    assert [each.cause for each in backlog_of(*old, *new).known("flood")] == [cause("new")]


def test_a_novel_job_is_probed_again_when_a_second_flood_becomes_known() -> None:
    backlog = backlog_of(*results("flood"), novel("flood", "job"))
    assert (list(backlog.promising("flood")), list(backlog.worth_a_probe("flood"))) == (["job"], [])
    for result in results("flood", "host-move"):
        backlog.take_job(result)
    assert (list(backlog.promising("flood")), list(backlog.worth_a_probe("flood"))) == ([], ["job"])


def test_a_job_that_only_ends_like_a_known_cause_waits_behind_one_that_does_not() -> None:
    lines: tuple[Line, ...] = ("duplicate", "alike", "unexplained")
    known = (cause().identity(),)
    jobs = [job_in("flood", line, ranking=Ranking(line, "", None, known)) for line in lines]
    backlog = backlog_of(*results("flood"), *jobs)
    assert list(backlog.in_turn("flood")) == ["unexplained", "alike", "duplicate"]


def test_every_waiting_job_has_one_place_in_its_groups_turn() -> None:
    jobs = [
        job_in("flood", "set aside", ranking=Ranking("set-aside", "")),
        job_in("flood", "unprobed"),
        job_in("flood", "duplicate", ranking=Ranking("duplicate", "")),
        job_in("flood", "odd", ranking=Ranking("unexplained", "", None, (cause().identity(),))),
        novel("flood", "novel"),
    ]
    backlog = backlog_of(*results("flood"), *jobs)
    assert [backlog.ahead_of(job) for job in jobs] == [4, 3, 2, 1, 0]
    assert len(list(backlog.in_turn("flood"))) == len(jobs)
