"""A failure that only the skipping of idle time brings about is not passed off as a flaky bug."""

from msgspec.structs import replace

from tests.minimize.planted import Bug, Run
from winnow.minimize.entries import Started
from winnow.replay.attempt import Attempt


class FailingOnlyWhileSkipping(Run):
    def attempt(self, started: Started) -> Attempt:
        if self.search.ledger.needs_real_time(started.in_batch):
            return Attempt("missed", started.subsequence.identity(), seconds=1.0)
        return replace(super().attempt(started), skipped_s=2.0)


def test_a_search_that_never_hit_in_real_time_says_so() -> None:
    finished = FailingOnlyWhileSkipping(Bug(20, (frozenset([3, 9]),)), 1).until().ledger.finished
    assert finished and "only while idle time was skipped" in finished.reason
    assert finished.is_by_skipping


def test_a_search_that_only_hit_too_seldom_does_not_blame_skipping() -> None:
    finished = Run(Bug(20, (frozenset([3, 9]),), rate=0.1), 1).until().ledger.finished
    assert finished and "skipped" not in finished.reason


def test_a_search_with_only_two_hits_when_its_time_ran_out_does_not_blame_skipping() -> None:
    run = FailingOnlyWhileSkipping(Bug(20, (frozenset([3, 9]),)), 1, slots=1)
    search = run.until(lambda search: search.progress().lead_rate.hits == 2)
    search.wrap_up("its time ran out", left_s=7.0, slots=5)
    finished = run.until(lambda search: search.ledger.replays > 30).ledger.finished
    if finished is None:
        search.wrap_up("its time ran out", left_s=0.0)
        finished = run.until().ledger.finished
    assert any(each.verdict == "flaky" for each in search.ledger.standings.values())
    assert finished and "skipped" not in finished.reason
