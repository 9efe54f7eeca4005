import pytest

from tests.minimize.planted import RECORDED
from winnow.cli.local.search_display import repeats_in
from winnow.minimize.entries import (
    Certificate,
    Ended,
    Finished,
    Lost,
    Original,
    Reported,
    Sealed,
    Started,
)
from winnow.minimize.ledger import LedgerError, SearchLedger
from winnow.replay.attempt import ANOTHER_BUG, Attempt, Subsequence
from winnow.trace.violation import Violation, Witness

SMALL = Subsequence((1, 2), orderings=())
LARGE = Subsequence((1, 2, 3), orderings=())
ORIGINAL = Original("original", 10, 1000, 4, RECORDED)


def run(
    ledger: SearchLedger, subsequence: Subsequence, outcomes: str, in_batch: bool = False
) -> None:
    """Each letter is an attempt: h for a hit, m for a miss, i for an inconclusive one."""
    identity = subsequence.identity()
    attempts = {
        "h": Attempt("reproduced", identity),
        "m": Attempt("missed", identity),
        "i": Attempt("inconclusive", identity),
    }
    for outcome in outcomes:
        number = ledger.next_number
        ledger.record(Started(number, subsequence, in_batch))
        ledger.record(Ended(number, attempts[outcome]))


def certify(ledger: SearchLedger, subsequence: Subsequence, orderings: int = 0) -> Reported:
    run(ledger, subsequence, "h")
    run(ledger, subsequence, "hhhhh", in_batch=True)
    ledger.record(Sealed(subsequence.identity(), "certified", 0))
    batch = tuple(ledger.standings[subsequence].batch)
    return Reported(Certificate(subsequence, orderings, batch, (), ORIGINAL))


def test_the_progress_says_why_the_replays_of_a_certificate_did_not_count() -> None:
    ledger = SearchLedger()
    run(ledger, SMALL, "hi")
    run(ledger, SMALL, "hi", in_batch=True)
    ledger.record(Started(4, SMALL, True))
    ledger.record(Ended(4, Attempt("inconclusive", SMALL.identity(), reason="it was frozen")))
    assert repeats_in(ledger) == "; 2 of a certificate's did not count (it was frozen)"
    assert repeats_in(SearchLedger()) == ""


def test_a_number_is_never_used_again_even_if_its_attempt_was_lost() -> None:
    ledger = SearchLedger()
    ledger.record(Started(7, SMALL))
    ledger.record(Lost(7, "its worker died"))
    with pytest.raises(LedgerError):
        ledger.record(Started(7, LARGE))


def test_the_late_answer_of_a_lost_attempt_counts_for_nothing() -> None:
    ledger = SearchLedger()
    ledger.record(Started(0, SMALL))
    ledger.record(Lost(0, "its worker froze"))
    with pytest.raises(LedgerError):
        ledger.record(Ended(0, Attempt("reproduced", SMALL.identity())))
    assert ledger.standings[SMALL].hits == 0


def test_an_answer_for_another_subsequence_is_refused_and_changes_nothing() -> None:
    ledger = SearchLedger()
    ledger.record(Started(0, SMALL))
    with pytest.raises(LedgerError):
        ledger.record(Ended(0, Attempt("reproduced", LARGE.identity())))
    assert list(ledger.running) == [0]


def test_a_verdict_waits_for_running_attempts_and_is_then_final() -> None:
    ledger = SearchLedger()
    run(ledger, SMALL, "mm")
    ledger.record(Started(9, SMALL))
    verdict = Sealed(SMALL.identity(), "does-not-reproduce", 2)
    with pytest.raises(LedgerError):
        ledger.record(verdict)
    ledger.record(Lost(9, "written off"))
    ledger.record(verdict)
    for entry in (verdict, Started(10, SMALL)):
        with pytest.raises(LedgerError):
            ledger.record(entry)


def test_inconclusive_attempts_allow_no_verdict() -> None:
    ledger = SearchLedger()
    run(ledger, SMALL, "iiiiiiii")
    assert ledger.standings[SMALL].seal() is None


def test_only_a_lead_gets_a_batch() -> None:
    ledger = SearchLedger()
    run(ledger, SMALL, "m")
    assert not ledger.may_start(SMALL, in_batch=True)


@pytest.mark.parametrize(
    ("batch", "verdict"), [("hmhmh", "certified"), ("hhmmm", "flaky"), ("hihimmih", "certified")]
)
def test_a_batch_is_five_conclusive_attempts_and_earlier_hits_are_not_among_them(
    batch: str, verdict: str
) -> None:
    ledger = SearchLedger()
    run(ledger, SMALL, "hhh")
    run(ledger, SMALL, batch[:-1], in_batch=True)
    assert ledger.standings[SMALL].seal() is None
    run(ledger, SMALL, batch[-1], in_batch=True)
    sealed = ledger.standings[SMALL].seal()
    assert sealed is not None
    assert sealed.verdict == verdict
    assert not ledger.may_start(SMALL, in_batch=True)


def test_a_flaky_subsequence_is_neither_certified_nor_reported() -> None:
    ledger = SearchLedger()
    run(ledger, SMALL, "h")
    run(ledger, SMALL, "hhmmm", in_batch=True)
    with pytest.raises(LedgerError):
        ledger.record(Sealed(SMALL.identity(), "certified", 3))
    ledger.record(Sealed(SMALL.identity(), "flaky", 3))
    batch = tuple(ledger.standings[SMALL].batch)
    with pytest.raises(LedgerError):
        ledger.record(Reported(Certificate(SMALL, 0, batch, (), ORIGINAL)))
    with pytest.raises(LedgerError):
        ledger.record(Finished(certified=True, reason=""))


def test_neither_inputs_nor_orderings_rise_between_reports() -> None:
    ledger = SearchLedger()
    ledger.record(certify(ledger, SMALL, orderings=2))
    for larger in (certify(ledger, LARGE), certify(ledger, Subsequence((1,)), 3)):
        with pytest.raises(LedgerError, match="never grows"):
            ledger.record(larger)


def test_a_batch_is_in_real_time_and_so_is_all_after_one_that_skipping_misled() -> None:
    ledger = SearchLedger()
    for subsequence, skipped_s in ((LARGE, 0.0), (SMALL, 2.0)):
        assert ledger.needs_real_time(in_batch=True) and not ledger.needs_real_time(in_batch=False)
        number, identity = ledger.next_number, subsequence.identity()
        ledger.record(Started(number, subsequence))
        ledger.record(Ended(number, Attempt("reproduced", identity, skipped_s=skipped_s)))
        run(ledger, subsequence, "hmmmm", in_batch=True)
        ledger.record(Sealed(identity, "flaky", 4))
    assert ledger.needs_real_time(in_batch=False)
    assert not ledger.may_start(SMALL, in_batch=False)


def findings_among(*ends: tuple[Violation, str]) -> list[Violation]:
    ledger = SearchLedger()
    for number, (violation, reason) in enumerate(ends):
        ledger.record(Started(number, SMALL))
        ledger.record(Ended(number, Attempt("missed", SMALL.identity(), "", reason, violation)))
    return [each.violation for each in ledger.findings.values()]


@pytest.mark.parametrize(
    ("invariant", "kind"), [("crash", "status 1"), ("never", "forbidden-line")]
)
def test_each_crash_or_forbidden_line_is_a_finding_once(invariant: str, kind: str) -> None:
    one, other = (Violation(invariant, (Witness(kind, it, it),)) for it in ("KeyError", "OSError"))
    assert findings_among((one, ""), (other, ""), (one, "")) == [one, other]


def test_a_look_alike_is_kept_beside_another_violation_of_its_kind_at_any_place() -> None:
    here, there = (Violation("loop", (Witness("loop", it, it),)) for it in ("link 2-3", "link 3-4"))
    ends = (here, ""), (there, ""), (RECORDED, ANOTHER_BUG), (RECORDED, ANOTHER_BUG)
    assert findings_among(*ends) == [here, RECORDED]
