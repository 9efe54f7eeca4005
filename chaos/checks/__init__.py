"""Each check reads a history, and yields a sentence for every way in which its promise was broken.

An unknown outcome is never held against the farm: a check speaks only of what is certain.
"""

from collections.abc import Callable, Iterator

from chaos.checks import (
    admission,
    attempts,
    bugs,
    deadlines,
    endings,
    nights,
    results,
    status,
    storage,
    traces,
    trust,
)
from chaos.history import History

Check = Callable[[History], Iterator[str]]

PROMISES: dict[str, Check] = {
    "traces-survive": traces.acknowledged_traces_come_back,
    "stores-have-no-holes": traces.a_store_that_serves_has_every_trace,
    "whole-stores-agree": storage.whole_stores_have_the_same_ledger_and_three_copies,
    "backups-are-complete": storage.a_backup_has_all_that_came_before_it,
    "results-are-certified": results.results_have_five_fresh_logs,
    "results-never-grow": results.results_never_grow,
    "no-replay-after-verdict": attempts.nothing_starts_after_its_verdict,
    "no-attempt-twice": attempts.no_attempt_runs_twice,
    "records-never-change": attempts.records_never_change,
    "status-moves-forward": status.status_moves_only_forward,
    "no-status-without-quorum": status.no_status_is_given_without_a_quorum,
    "no-work-without-quorum": admission.nothing_is_accepted_without_a_quorum,
    "accepted-work-is-kept": admission.accepted_work_is_kept,
    "requests-act-once": admission.a_request_acts_once_and_a_refused_one_never,
    "keys-fit-one-request": admission.a_key_is_refused_for_other_content,
    "merges-are-kept": bugs.a_bug_leads_where_it_was_last_put,
    "splits-are-kept": bugs.a_failure_that_was_split_off_stays_apart,
    "edits-are-kept": bugs.a_bug_has_the_notes_that_it_was_last_given,
    "fixed-bugs-stay-fixed": bugs.a_fixed_bug_stays_fixed,
    "builds-are-kept": bugs.a_build_that_was_stored_stays_listed,
    "bugs-keep-their-ids": bugs.a_bug_that_was_listed_stays_listed,
    "bugs-are-announced": bugs.every_bug_is_announced,
    "jobs-end-right": endings.every_job_ends_with_the_right_answer,
    "nights-add-up": nights.a_night_books_everything_once,
    "nights-get-the-farm": nights.a_night_has_a_campaign_for_each_of_its_workers,
    "replays-add-up": nights.replays_are_counted_truly,
    "nights-last-their-time": trust.a_night_lasts_its_time,
    "one-machine-certifies-nothing": trust.one_machine_certifies_nothing,
    "batches-are-spread": trust.no_machine_makes_three_of_a_batch,
    "no-machine-checks-itself": trust.no_machine_checks_its_own_work,
    "users-keep-their-room": trust.users_can_submit_whatever_a_worker_uploads,
    "revoked-stays-revoked": trust.what_was_revoked_opens_nothing,
    "hostile-input-stops-nothing": trust.hostile_input_stops_no_node_and_no_user,
    "farm-recovers": endings.the_farm_recovers,
    "answers-are-documented": endings.every_answer_is_a_documented_one,
}

# These depend on the speed of the machine, so the test suite leaves them out.
DEADLINES: dict[str, Check] = {
    "refusal-within-5-s": deadlines.refusals_come_within_five_seconds,
    "resumption-within-30-s": deadlines.work_resumes_within_thirty_seconds,
    "workers-keep-working": deadlines.sound_workers_keep_working,
}


def broken(history: History, checks: dict[str, Check]) -> dict[str, list[str]]:
    findings = {name: list(check(history)) for name, check in checks.items()}
    return {name: sentences for name, sentences in findings.items() if sentences}
