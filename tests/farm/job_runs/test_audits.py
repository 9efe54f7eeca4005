"""Who may check whose work, and what comes of a disagreement."""

from winnow.farm.job_runs.audits import MOST_DISPUTES, Audits
from winnow.farm.messages import Audit, Place, Replay, Replayed
from winnow.farm.scheduling.census import Census
from winnow.replay.attempt import Attempt, Subsequence

LIAR, FIRST, SECOND = (Place(f"machine-{name}", name) for name in ("liar", "first", "second"))


def audits_of(files: int, *present: Place) -> Audits:
    census = Census()
    census.note(present, now_s=0)
    audits = Audits(census)
    for number in range(files):
        answer = Replay("trace", number, Subsequence(()), True), Replayed(Attempt("missed", ""))
        audits.add(answer, Audit("trace", "log"), LIAR)
    return audits


def rejects(audits: Audits, auditor: Place) -> bool:
    audit = audits.hand_out(auditor)
    if audit is not None:
        audits.conclude(audit, is_sound=False)
    return audit is not None


def test_a_third_settles_a_disagreement_however_many_bad_files_there_are() -> None:
    audits = audits_of(3 * MOST_DISPUTES, LIAR, FIRST, SECOND)
    tries = [rejects(audits, auditor) for auditor in (LIAR, FIRST, FIRST, SECOND)]
    assert (tries, audits.newly_at_fault) == ([False, True, False, True], ["liar", "machine-liar"])
    while audits.waiting:
        assert rejects(audits, FIRST)
    assert audits.disputes_in_a_row < MOST_DISPUTES


def test_one_machine_does_not_outvote_an_honest_worker_under_two_names() -> None:
    alias = Place(FIRST.machine, "alias")
    audits = audits_of(2, LIAR, FIRST, alias)
    assert rejects(audits, FIRST) and rejects(audits, alias)
    assert audits.newly_at_fault == []


def test_of_two_that_always_disagree_neither_is_believed() -> None:
    audits = audits_of(MOST_DISPUTES, LIAR, FIRST)
    while audits.waiting:
        assert rejects(audits, FIRST)
    assert (audits.disputes_in_a_row, audits.newly_at_fault) == (MOST_DISPUTES, [])
