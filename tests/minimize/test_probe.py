from collections.abc import Callable
from typing import Literal

from tests.minimize.test_causes import FLAP, cause_made_of, outline_with
from winnow.minimize.causes import Cause
from winnow.minimize.entries import Ended, Started
from winnow.minimize.probe import Conclusion, Probe
from winnow.replay.attempt import Attempt, Subsequence

Outcome = Literal["reproduced", "missed", "inconclusive"]

TRACE = outline_with("link-down link 1-2", "host-move host h1", "link-up link 1-2")


def _probe(causes: list[Cause], replay: Callable[[set[int]], Outcome]) -> tuple[Conclusion, int]:
    """With the count of replays. Each step is taken by a new probe, from the entries alone."""
    entries: list[Started | Ended] = []
    while True:
        probe = Probe(TRACE)
        for entry in entries:
            probe.record(entry)
        step, number = probe.next_step(causes), probe.ledger.next_number
        if not isinstance(step, Subsequence):
            return step, number
        attempt = Attempt(replay(set(step.inputs)), step.identity())
        entries += [Started(number, step), Ended(number, attempt)]


def _needing(*cause: int) -> Callable[[set[int]], Outcome]:
    return lambda kept: "reproduced" if kept.issuperset(cause) else "missed"


def test_a_duplicate_costs_one_hit_and_two_misses() -> None:
    assert _probe([FLAP], _needing(0, 2)) == (Conclusion("duplicate", 0), 3)


def test_a_bug_that_needs_more_than_the_known_cause_is_no_duplicate() -> None:
    assert _probe([FLAP], _needing(0, 1, 2))[0] == Conclusion("unexplained")


def test_a_bug_that_needs_less_than_the_known_cause_is_no_duplicate() -> None:
    assert _probe([FLAP], _needing(2))[0] == Conclusion("fails-with-less", 0)


def test_a_trace_that_fails_without_a_kind_that_the_known_cause_needs_is_novel() -> None:
    assert _probe([FLAP], _needing(0, 1))[0] == Conclusion("fails-without")


def test_failing_without_one_known_cause_is_not_enough_if_it_may_be_another() -> None:
    causes = [FLAP, cause_made_of("host-move host h9")]
    assert _probe(causes, _needing(0, 1))[0] == Conclusion("unexplained")


def test_every_known_cause_has_a_try_before_any_has_a_second() -> None:
    causes = [FLAP, cause_made_of("host-move host h9")]
    assert _probe(causes, _needing(1)) == (Conclusion("duplicate", 1), 2)


def test_a_flaky_duplicate_is_known_after_two_misses() -> None:
    outcomes: list[Outcome] = ["missed", "missed", "reproduced"]
    assert (
        _probe([FLAP], lambda kept: outcomes.pop(0) if kept == {0, 2} else "missed")[0].finding
        == "duplicate"
    )


def test_a_trace_that_never_fails_in_a_probe_but_ends_as_a_known_cause_does_is_alike() -> None:
    at_the_witness = cause_made_of("link-down link 1-2", "link-up link 1-2")
    assert _probe([FLAP, at_the_witness], lambda _: "missed")[0] == Conclusion("alike", 1)


def test_a_probe_ends_though_every_replay_is_inconclusive() -> None:
    assert _probe([FLAP], lambda _: "inconclusive") == (Conclusion("unexplained"), 5)


def test_a_trace_that_has_the_known_cause_and_also_fails_without_it_is_no_duplicate() -> None:
    def by_either(kept: set[int]) -> Outcome:
        return "reproduced" if kept >= {0, 2} or kept >= {0, 1} else "missed"

    assert _probe([FLAP], by_either)[0].finding == "fails-with-less"


def test_an_inconclusive_replay_does_not_show_that_it_needs_the_cause() -> None:
    found = _probe([FLAP], lambda kept: "reproduced" if kept == {0, 2} else "inconclusive")
    assert found[0].finding == "alike"
