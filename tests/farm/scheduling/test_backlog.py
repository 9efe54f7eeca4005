import random
from typing import Any

import pytest
from msgspec.structs import replace

from tests.farm.coordinator.waiting import backlog_of, diagnosis, job_in, result
from winnow.diagnosis.record import Circumstance
from winnow.farm.bugs.known_results import KnownResults
from winnow.farm.model.jobs import Job
from winnow.farm.packs.counts import PackedClass
from winnow.farm.scheduling.admission import (
    FIRST_FEW,
    admit_duplicates,
    possible_new_bugs,
    room_for_samples,
)
from winnow.farm.scheduling.backlog import (
    REPLAYS_IN_A_TURN,
    REPLAYS_OF_MOST,
    TRIES_IN_FRONT,
    WAIT_FOR_SAMPLE_S,
    WORKER_S_OF_MOST,
)
from winnow.trace.targets.build import Build


def found(job: str, *circumstances: Circumstance, **fields: Any) -> Job:
    guess = diagnosis(*circumstances)
    return job_in("flood", job, first_guess=guess, may_be_duplicate=True, **fields)


def _in_front(*jobs: Job) -> list[str]:
    held = [job for job in jobs if job.owner]
    return [job.job for job in possible_new_bugs(held, backlog_of(*jobs), 8, 2, {})]


def _sorted(*jobs: Job, now_s: float = 0) -> tuple[list[str], list[str]]:
    samples, left_out = backlog_of(*jobs).sample([job for job in jobs if job.owner], now_s)
    return [job.job for job in samples], sorted(job.job for job in left_out)


def test_a_failure_is_new_unless_it_has_all_that_a_result_needed() -> None:
    assert _in_front(result("flood"), found("known", "takeover", "reconnection")) == []
    assert _in_front(result("flood"), found("new", "write-lost")) == ["new"]


def test_a_result_explains_nothing_in_another_build_nor_if_it_is_in_doubt() -> None:
    assert _in_front(result("flood"), found("later", "takeover", build=Build("ab"))) == ["later"]
    assert _in_front(result("flood", doubt="It may be"), found("next", "takeover")) == ["next"]


def test_a_result_that_needed_only_faults_that_were_over_explains_no_other_failure() -> None:
    after_a_takeover = replace(diagnosis(), earlier=("takeover",))
    known = result("flood", first_guess=diagnosis(), diagnosis=after_a_takeover)
    assert _in_front(known, found("another bug", "write-lost")) == ["another bug"]


def test_results_that_needed_only_faults_that_were_over_are_no_searches_in_vain() -> None:
    guess, over = diagnosis(), replace(diagnosis(), earlier=("takeover",))
    done = [result("flood", job, first_guess=guess, diagnosis=over, lane="front") for job in "abcd"]
    assert _in_front(*done, found("next")) == ["next"]


def test_a_failure_is_searched_though_three_like_it_were_searched_in_vain() -> None:
    in_vain = [found(job, state="not-certified", tenure=1, lane="front") for job in "abc"]
    assert _sorted(*in_vain, found("next")) == (["next"], [])


def test_look_alikes_wait_for_the_first_search_unless_that_takes_long() -> None:
    first, second = found("first", owner="me", tenure=1, lane="front"), found("second")
    assert (_in_front(first, second), _sorted(first, second, now_s=10**6)) == ([], ([], []))
    assert _in_front(replace(first, replays=REPLAYS_OF_MOST), second) == ["second"]


def test_new_failures_wait_for_the_searches_under_way_unless_their_violation_is_new() -> None:
    def unlike(job: str, **fields: Any) -> Job:
        return replace(found(job), first_guess=replace(diagnosis(), harm=job), **fields)

    first, second = (unlike(job, owner="me", tenure=1, lane="front") for job in "ab")
    assert _in_front(first, unlike("c"), unlike("d")) == ["c"]
    assert _in_front(first, second, unlike("c"), unlike("d", group="crash")) == ["d"]


def _of_mistake(harm: str, job: Job) -> Job:
    assert job.first_guess is not None
    return replace(job, first_guess=replace(job.first_guess, harm=harm))


def test_one_controllers_slow_searches_keep_neither_anothers_waiting_nor_its_own_for_long() -> None:
    def failing(harm: str, **fields: Any) -> Job:
        return _of_mistake(harm, found(harm, **fields))

    slow = [failing(harm, owner="me", lane="front", tenure=1) for harm in ("a", "b")]
    assert _in_front(*slow, failing("own"), failing("other", target="another")) == ["other"]
    long = replace(slow[1], worker_s=WORKER_S_OF_MOST)
    assert _in_front(slow[0], long, failing("own")) == ["own"]


@pytest.mark.parametrize(("replays", "room"), [(0, 0), (REPLAYS_OF_MOST, 1)])
def test_long_searches_in_front_keep_no_bug_from_its_second_result(replays: int, room: int) -> None:
    held = [found(str(at), owner="me", lane="front", replays=replays) for at in range(FIRST_FEW)]
    assert room_for_samples(held, workers=3) == room


@pytest.mark.parametrize(("results", "admitted"), [(1, {"next": "sample"}), (2, {})])
def test_only_a_second_result_is_sought_while_possible_new_bugs_fill_the_front(
    results: int, admitted: dict[str, str]
) -> None:
    front = [job_in("new", f"{at}", owner="me", lane="front") for at in range(FIRST_FEW)]
    backlog = backlog_of(*(result("flood", f"result {at}") for at in range(results)))
    sample = found("next", "takeover")
    assert admit_duplicates([sample], [], front, 8, backlog.sorts_others) == admitted


def test_a_violation_whose_search_came_to_nothing_goes_before_one_that_has_a_result() -> None:
    crash = _of_mistake("abort", replace(found("again"), group="crash"))
    failed = replace(crash, job="first", state="not-certified", tenure=1, lane="front")
    unlike = (_of_mistake(harm, found(harm)) for harm in ("loop", "leak"))
    assert _in_front(result("flood"), failed, *unlike, crash)[0] == "again"


def test_the_result_of_a_crash_explains_each_failure_with_its_stack() -> None:
    crash, later = (replace(it, stack=("main",)) for it in (diagnosis("takeover"), diagnosis()))
    known = result("flood", first_guess=crash, diagnosis=crash)
    assert _in_front(known, replace(found("later"), first_guess=later)) == []


def test_a_nights_searches_of_violations_that_have_results_split_one_share_of_the_workers() -> None:
    known = KnownResults()
    for group in ("loop", "leak"):
        known.take_job(result(group, target="toy", pattern=group))

    def groups(**fields: Any) -> list[str]:
        jobs = (job_in(each, "job", target="toy", **fields) for each in ("loop", "leak", "crash"))
        return [*map(known.sharing_group, jobs)]

    loop, leak, crash = groups(part_of="night")
    assert loop == leak != crash == "crash"
    assert groups() == groups(part_of="night", build=Build("ab")) == ["loop", "leak", "crash"]


def test_searches_that_a_result_has_come_to_explain_keep_no_new_failure_waiting() -> None:
    known = [found(job, "takeover", owner="me", tenure=1, lane="front") for job in "ab"]
    new = _of_mistake("loop", found("new"))
    assert (_in_front(*known, new), _in_front(result("flood"), *known, new)) == ([], ["new"])


def test_a_mistake_that_was_never_searched_goes_before_older_variants_of_a_known_one() -> None:
    variant, new = found("variant"), _of_mistake("loop", found("new", submitted_unix_s=9))
    assert _in_front(result("flood"), variant, new) == ["new", "variant"]


def test_a_failure_like_some_that_were_searched_in_vain_is_sampled_before_a_known_bug() -> None:
    in_vain = [found(f"{at}", state="not-certified", tenure=1, lane="front") for at in range(3)]
    hard = (_of_mistake("loop", job) for job in (*in_vain, found("older"), found("hard")))
    assert _sorted(result("flood"), found("known", "takeover"), *hard)[0] == ["hard", "known"]


def test_the_failure_that_is_most_unlike_those_searched_is_the_next_sample() -> None:
    same = [found(f"same{at}", "takeover", "write-lost") for at in range(3)]
    odd = found("odd", "takeover", "replica-restart")
    assert _sorted(result("flood"), *same, odd) == (["odd"], ["same0", "same1"])


def test_a_failure_that_could_confirm_an_odd_result_is_sampled_before_any_other() -> None:
    both = diagnosis("takeover", "replica-restart")
    results = result("flood"), result("flood", "odd", first_guess=both, diagnosis=both)
    unlike = found("unlike", "takeover", "report-lost", "reconnection")
    again = found("again", *both.circumstances)
    assert _sorted(*results, unlike, again)[0] == ["again"]


def test_a_search_of_a_known_bug_is_given_up_once_it_costs_far_more_than_the_others() -> None:
    backlog = backlog_of(*(result("flood", job, worker_s=100) for job in "ab"))
    known, new = found("known", "takeover", worker_s=400), found("new", worker_s=4000)
    assert backlog.is_not_worth_more(known)
    for job in (replace(known, worker_s=200), replace(known, may_be_duplicate=False), new):
        assert not backlog.is_not_worth_more(job)


def test_a_costly_search_gets_a_whole_turn_if_its_bug_lacks_a_second_result() -> None:
    backlog = backlog_of(result("flood", worker_s=100))
    second = found("second", "takeover", worker_s=400, replays=REPLAYS_IN_A_TURN)
    assert not backlog.is_not_worth_more(second)
    assert backlog.is_not_worth_more(replace(second, replays=REPLAYS_IN_A_TURN + 1))


def test_no_failure_of_a_known_bug_waits_for_long() -> None:
    jobs = result("flood", "a"), result("flood", "b"), found("known", "takeover", "write-lost")
    others = [found(f"{at}", "takeover", state="duplicate") for at in range(3)]
    assert _sorted(*jobs, *others) == (["known"], [])
    assert _sorted(*jobs, *others, now_s=WAIT_FOR_SAMPLE_S + 1) == ([], ["known"])


def test_a_failure_waits_for_its_search_while_its_bug_lacks_a_second_result() -> None:
    jobs = result("flood"), found("older", "takeover"), found("newer", "takeover")
    assert _sorted(*jobs, now_s=10**6) == (["newer"], ["older"])


def test_a_failure_waits_for_no_search_once_its_bugs_sample_is_full() -> None:
    in_vain = [found(f"{at}", state="duplicate", tenure=1, lane="sample") for at in range(3)]
    assert _sorted(result("flood"), *in_vain, found("late", "takeover")) == ([], ["late"])


def test_the_sample_goes_on_growing_but_ever_more_slowly() -> None:
    backlog, searched = backlog_of(result("flood")), []
    for number in range(1000):
        job = found(f"{number}", "takeover")
        backlog.take_job(job)
        is_sampled = bool(backlog.sample([], 0)[0])
        searched += [number] * is_sampled
        backlog.take_job(replace(job, version=2, state="duplicate", tenure=int(is_sampled)))
    assert searched[:2] == [0, 1] and searched[-1] > 900 and len(searched) < 50


def test_look_alikes_that_cannot_be_certified_stop_taking_the_front_and_say_why_they_end() -> None:
    in_vain = [
        found(f"{at}", state="not-certified", tenure=1, lane="front")
        for at in range(TRIES_IN_FRONT)
    ]
    late = found("late")
    assert _in_front(*in_vain[1:], late) == ["late"] and _in_front(*in_vain, late) == []
    assert _sorted(*in_vain, late, now_s=WAIT_FOR_SAMPLE_S + 1) == (["late"], [])
    assert _sorted(*in_vain, replace(late, set_aside="it took too long")) == ([], ["late"])
    ended = late.left_out(None, 0)
    assert ended.state == "not-certified" and "never examined" in ended.reason


def test_packed_failures_that_nothing_explains_are_searched_beyond_their_sample() -> None:
    in_vain = [found(f"{at}", state="not-certified", tenure=1, lane="front") for at in range(20)]
    classes = [PackedClass(like := found("packed"), count=10, listed=0)]
    wanted = backlog_of(*in_vain).to_unpack(classes, {"packed": 4}, room=2, may_sample=True)
    assert wanted == [(like, False)]
    excused = backlog_of(*in_vain, replace(in_vain[0], is_by_skipping=True))
    assert not excused.to_unpack(classes, {"packed": 4}, room=2, may_sample=True)


def test_samples_that_were_given_up_do_not_keep_a_new_bug_from_the_front() -> None:
    given_up = [found(f"{at}", state="duplicate", tenure=1, lane="sample") for at in range(9)]
    assert _in_front(result("flood"), *given_up, found("new", "write-lost")) == ["new"]


def test_a_found_failure_that_was_set_aside_and_is_not_explained_gets_its_turn_again() -> None:
    assert _in_front(found("aside", tenure=1, lane="sample", set_aside="for long")) == ["aside"]


def test_what_a_user_submitted_or_has_no_first_guess_is_never_left_out() -> None:
    bare = replace(found("bare"), first_guess=None)
    jobs = result("flood"), job_in("flood", "submitted"), bare
    assert _sorted(*jobs, now_s=10**6) == ([], [])
    assert [backlog_of(*jobs).ahead_of(job) for job in jobs] == [None, 0, 1]


def test_only_a_found_failure_is_told_which_kinds_of_input_the_known_bugs_need() -> None:
    done = job_in("flood", "done", state="done", pattern="p", needed_kinds=("link-down",))
    backlog = backlog_of(done, replace(done, job="same bug"))
    assert backlog.needed_kinds_for(found("next")) == ("link-down",)
    assert backlog.needed_kinds_for(job_in("flood", "submitted")) == ()


@pytest.mark.parametrize("seed", range(20))
def test_the_latest_records_alone_give_the_same_choices_as_all_of_them(seed: int) -> None:
    """A checkpoint has only those."""
    chance, harms = random.Random(seed), ("loop", "blackhole")
    extras: list[Circumstance] = ["reconnection", "write-lost"]
    records = [_of_mistake(harm, result("flood", harm)) for harm in harms if seed % 2]
    failures = [
        _of_mistake(chance.choice(harms), found(str(number), "takeover", chance.choice(extras)))
        for number in range(20)
    ]
    records += [*failures, *(replace(job, state="cancelled") for job in failures[:8])]
    latest = {job.job: job for job in records}
    whole, short = backlog_of(*records), backlog_of(*(it for it in records if latest[it.job] is it))
    assert whole.sample([], 0) == short.sample([], 0)
    assert whole.maybe_new([], 1) == short.maybe_new([], 1)


def test_of_mistakes_that_were_never_searched_the_commonest_goes_first() -> None:
    odd = _of_mistake("odd", found("a"))
    common = (_of_mistake("common", found(job)) for job in "bc")
    assert _in_front(odd, *common)[0] == "b"
