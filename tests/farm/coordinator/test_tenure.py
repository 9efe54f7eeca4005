from winnow.farm.coordinator.tenure import advance
from winnow.farm.job_runs.base import JobProgress
from winnow.farm.messages import in_batches
from winnow.farm.model.jobs import Job
from winnow.farm.storage.access.interface import MAX_APPEND_BYTES


def test_a_log_that_was_cut_short_cannot_make_a_result_grow() -> None:
    seen = Job(
        job="job",
        kind="minimize",
        state="running",
        target="t",
        group="g",
        inputs=5,
        orderings=2,
        result="small",
        replays=90,
        submitted_by="me",
        submitted_unix_s=0,
    )
    later = advance(
        seen, JobProgress("running", inputs=9, orderings=2, result="large", replays=40), 0, 0
    )
    assert (later.inputs, later.result, later.replays) == (5, "small", 90)
    assert advance(later, JobProgress("not-certified"), 0, 0).state == "done"
    assert (
        advance(later, JobProgress("done", inputs=3, orderings=2, result="best"), 0, 0).inputs == 3
    )


def test_entries_share_a_write_as_far_as_they_fit() -> None:
    entries = [bytes([number]) * (MAX_APPEND_BYTES // 3) for number in range(5)]
    assert list(in_batches(entries)) == [entries[:3], entries[3:]]
