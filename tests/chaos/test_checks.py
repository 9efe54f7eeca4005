"""Each check passes a good history, and fails it once it is doctored in the matching way."""

from collections.abc import Callable

import pytest
from msgspec.structs import replace

from chaos import checks
from chaos.answers import (
    AttemptRow,
    JobLog,
    Ranking,
    ReplayLog,
    ReportRow,
    Result,
    Status,
    VerdictRow,
)
from chaos.history import (
    AUDITOR,
    FLOOD_TARGET,
    PROBER,
    SKEW_STEP_S,
    Announced,
    BugsListed,
    Call,
    ControllerStarts,
    Event,
    Examined,
    Fetched,
    Followed,
    History,
    Inspected,
    Launched,
    Listed,
    Outcome,
    Planted,
    Polled,
    Regrouped,
    ReplayStarted,
    Spell,
    SplitOff,
    Struck,
    Stuck,
    Submitted,
)

Events = dict[str, Event]

RUNNING = Status("job", "minimize", "running", 2, "label", "someone", trace="trace", replays=1)
DONE = replace(RUNNING, state="done", version=9, inputs=2, orderings=0, result="result", replays=5)
LOGS = tuple(ReplayLog(number, f"run{number}", (3, 7), number < 3) for number in range(5))
RESULT = Result("hash", (3, 7), LOGS, "original")
ATTEMPTS = tuple(
    AttemptRow(number, "kept", number, True, "reproduced", f"run{number}", ended_unix_s=12)
    for number in range(5)
)
VERDICT = VerdictRow("kept", "certified", position=10, unix_s=13)
REPORT = ReportRow("kept", 2, 0, (0, 1, 2, 3, 4), position=11, result="result")
LOG = JobLog(ATTEMPTS, (VERDICT,), (REPORT,))
START = ReplayStarted("worker", "job", 0, "kept", unix_s=11)
NO_QUORUM = Spell("no-quorum", 20, 40)


def call(sent_s: float, outcome: Outcome = "ok", took_s: float = 1) -> Call:
    code = "" if outcome == "ok" else outcome
    return Call("client", "coordinator", sent_s, sent_s + took_s, outcome, code)


AUDIT = replace(call(100), client=AUDITOR)


def probe(outcome: Outcome, prober: int = 1) -> Fetched:
    return Fetched(replace(call(50, outcome), client=f"{PROBER}{prober}"), "trace", "bytes")


GOOD: Events = {
    "planted": Planted("label", (3, 7), is_certain=True),
    "submitted": Submitted(call(1), "key", "bytes", "label", "trace", "job"),
    "running": Polled(call(5), "job", RUNNING),
    "start": START,
    "counted": ControllerStarts("label", 5),
    "inspected": Inspected(call(14), "job", LOG),
    "done": Polled(call(15), "job", DONE),
    "spell": NO_QUORUM,
    "refused": Launched(call(30, "refused"), "other key", "campaign", 1),
    "merged": Regrouped(call(50), "bug", should_lead_to="other"),
    "followed": Followed(AUDIT, "bug", leads_to="other"),
    "bugs": BugsListed(call(45), ("bug", "other", "third")),
    "split": SplitOff(call(70), "job", "new"),
    "apart": Followed(AUDIT, "new", "new", ("job",)),
    "announced": Announced("other", 45, is_taken=True),
    "third announced": Announced("third", 45, is_taken=True),
    "last bugs": BugsListed(AUDIT, ("other", "third", "new")),
    "listed": Listed(AUDIT, (DONE,), is_complete=True),
    "fetched": Fetched(AUDIT, "trace", "bytes"),
    "examined": Examined(AUDIT, "job", "result", RESULT),
    "log": Inspected(AUDIT, "job", LOG),
}


def broken_by(changes: Events) -> set[str]:
    history = History((GOOD | changes).values())
    return set(checks.broken(history, checks.PROMISES | checks.DEADLINES))


def result_with(*logs: ReplayLog) -> Events:
    return {"examined": Examined(AUDIT, "job", "result", replace(RESULT, logs=logs))}


def log_with(change: Callable[[JobLog], JobLog]) -> Events:
    return {"log": Inspected(AUDIT, "job", change(LOG))}


def one_more_attempt(log: JobLog, position: int, number: int = 5) -> JobLog:
    row = AttemptRow(number, "kept", position, True, "missed", "run5")
    return replace(log, attempts=(*log.attempts, row))


def ending(*statuses: Status) -> Events:
    return {"listed": Listed(AUDIT, statuses, is_complete=True)}


def seen(status: Status, sent_s: float = 50) -> Events:
    return {"seen": Polled(call(sent_s), "job", status)}


DOCTORED: dict[str, list[Events]] = {
    "traces-survive": [
        {"fetched": Fetched(AUDIT, "trace", "other bytes")},
        {"fetched": Fetched(replace(AUDIT, outcome="refused"), "trace")},
        {"for a while": Fetched(call(3, "not-found"), "trace")},
    ],
    "stores-have-no-holes": [
        {"probed": probe("refused")},
        {"probed": probe("unknown"), "in a later round": probe("ok", prober=2)},
    ],
    "results-are-certified": [
        result_with(*LOGS[:4]),
        result_with(*LOGS[:4], LOGS[0]),
        result_with(replace(LOGS[0], shows_the_violation=False), *LOGS[1:]),
        result_with(replace(LOGS[0], inputs=(3, 4, 7)), *LOGS[1:]),
        log_with(lambda log: one_more_attempt(log, position=5)),
        log_with(
            lambda log: replace(log, attempts=(replace(ATTEMPTS[0], is_probe=True), *ATTEMPTS[1:]))
        ),
        {"examined": Examined(AUDIT, "job", "result", replace(RESULT, original_run_id="run0"))},
        {"examined": Examined(replace(AUDIT, outcome="not-found"), "job", "result")},
    ],
    "results-never-grow": [
        seen(replace(RUNNING, version=5, inputs=1), sent_s=8),
        log_with(lambda log: replace(log, reports=(replace(REPORT, inputs=1), REPORT))),
        {
            "first": Examined(call(16), "job", None, RESULT),
            "second": Examined(call(18), "job", None, replace(RESULT, inputs=(3, 4, 7))),
        },
    ],
    "no-replay-after-verdict": [
        {"start": replace(START, unix_s=14)},
        {"start": replace(START, unix_s=14 - SKEW_STEP_S)},
        {"start": replace(START, unix_s=12.5)},
        log_with(lambda log: one_more_attempt(log, position=20)),
    ],
    "no-attempt-twice": [
        {"again": replace(START, worker="another")},
        {"unrecorded": replace(START, attempt=9)},
        {"counted": ControllerStarts("label", 6)},
        log_with(lambda log: one_more_attempt(log, position=5, number=0)),
    ],
    "records-never-change": [
        log_with(lambda log: replace(log, verdicts=(replace(VERDICT, verdict="flaky"),))),
        log_with(lambda log: replace(log, verdicts=(VERDICT, VERDICT))),
        {"forgetful": Inspected(call(50), "job", replace(LOG, attempts=ATTEMPTS[1:]))},
    ],
    "status-moves-forward": [
        seen(RUNNING),
        seen(replace(DONE, digest="different")),
        seen(replace(RUNNING, version=10), sent_s=200),
        seen(replace(RUNNING, version=3, state="queued"), sent_s=8),
        {"gone": Polled(call(3, "not-found"), "job")},
        {"left out": Listed(call(3), (), is_complete=True)},
    ],
    "no-work-without-quorum": [{"refused": Launched(call(21), "other key", "campaign", 0)}],
    "accepted-work-is-kept": [{"lost": Launched(call(50), "third", "lost", 1, ("lost job",))}],
    "requests-act-once": [
        ending(DONE, replace(DONE, job="twin")),
        ending(DONE, replace(DONE, job="ghost", target="campaign")),
        {"repeat": Submitted(call(3), "key", "bytes", "label", "trace", "another job")},
    ],
    "merges-are-kept": [
        {"followed": Followed(AUDIT, "bug", leads_to="bug")},
        {"followed": Followed(call(60, "not-found"), "bug")},
        {"undone": Regrouped(call(60), "bug", should_lead_to="bug")},
        {
            "undone": Regrouped(call(60, "refused"), "bug", "bug"),
            "followed": Followed(AUDIT, "bug", "bug"),
        },
    ],
    "splits-are-kept": [
        {"apart": Followed(call(80, "not-found"), "new")},
        {"apart": Followed(AUDIT, "new", "new", ("job", "another"))},
        {"back": Followed(call(80), "third", "third", ("job", "another"))},
        {"repeat": SplitOff(call(72), "job", "newer")},
        {"split": SplitOff(call(70, "refused"), "job")},
    ],
    "bugs-keep-their-ids": [
        {"last bugs": BugsListed(AUDIT, ("other", "new"))},
        {"for a while": BugsListed(call(47), ("bug", "other"))},
    ],
    "bugs-are-announced": [
        {"announced": Announced("other", 45, is_taken=False)},
        {"third announced": Announced("fourth", 45, is_taken=True)},
        {"again": Announced("bug", 46, is_taken=True, flaw="its signature is wrong")},
    ],
    "jobs-end-right": [
        ending(replace(DONE, target=FLOOD_TARGET)) | {"planted": Planted("label", (3,), True)},
        ending(RUNNING),
        ending(replace(DONE, state="failed")),
        ending(replace(DONE, state="duplicate", result=None, duplicate_of="job")),
        ending(replace(DONE, state="duplicate", result=None, submitted_by="campaign 1")),
        ending(replace(DONE, state="cancelled")),
        {"planted": Planted("label", (3,), is_certain=True)},
        {"planted": Planted("label", (3, 4), is_certain=False)},
    ],
    "farm-recovers": [{"stuck": Stuck("a store is down", 90)}],
    "answers-are-documented": [{"crash": Polled(call(50, "broken"), "job")}],
    "refusal-within-5-s": [
        {"refused": Launched(call(30, "refused", took_s=6), "other key", "campaign", 1)},
        {"refused": Launched(call(30, "unknown"), "other key", "campaign", 1)},
    ],
    "resumption-within-30-s": [{"lost": Spell("two-lost", 50, 86)}],
}

HARMLESS: list[Events] = [
    {"fault": Struck("kill", ("store1",), 3)},
    {"overlapping": Polled(call(14.5), "job", RUNNING)},
    {"before the receipt": Fetched(call(1.5, "not-found"), "trace")},
    {"start": replace(START, unix_s=11 + SKEW_STEP_S)},
    {
        "maybe undone": Regrouped(call(60, "unknown"), "bug", "bug"),
        "followed": Followed(AUDIT, "bug", "bug"),
    },
    {"probed": probe("refused"), "again": probe("ok")},
    {"maybe split": SplitOff(call(70, "unknown"), "job"), "split": Struck("kill", (), 70)},
    {"as it is split": Followed(call(70.5), "third", "third", ("job", "another"))},
    {"as it is listed": BugsListed(call(45.5), ())},
    {"announced twice": Announced("other", 46, is_taken=True)},
    {"announced": Announced("bug", 45, is_taken=True)},  # which was merged into it
    {"in doubt": Launched(call(50, "unknown"), "third", "maybe", 1)},
    {"repeat": Submitted(call(21), "key", "bytes", "label", "trace", "job")},
]


@pytest.mark.parametrize("changes", HARMLESS, ids=lambda changes: next(iter(changes)))
def test_what_the_promises_allow_is_not_held_against_the_farm(changes: Events) -> None:
    assert broken_by(changes) == set()


@pytest.mark.parametrize("promise", [*checks.PROMISES, *checks.DEADLINES])
def test_each_way_of_breaking_a_promise_is_caught(promise: str) -> None:
    for changes in DOCTORED[promise]:
        assert promise in broken_by(changes), changes


@pytest.mark.parametrize(("owner", "is_late"), [(None, False), ("coordinator", True)])
def test_a_job_that_was_set_aside_may_wait_only_until_it_is_taken_up(
    owner: str | None, is_late: bool
) -> None:
    status = replace(RUNNING, owner=owner, ranking=Ranking("set-aside"))
    events: list[Event] = [Spell("two-lost", 50, 86)]
    for at_s in range(45, 95, 5):
        events += [Polled(call(at_s), "job", status), Launched(call(at_s), f"{at_s}", "other", 1)]
        events.append(replace(START, job="other", unix_s=at_s))
    assert ("resumption-within-30-s" in checks.broken(History(events), checks.DEADLINES)) is is_late


@pytest.mark.parametrize(("later_version", "is_late"), [(2, False), (4, True)])
def test_a_job_that_nobody_saw_for_a_while_was_set_aside_only_if_its_version_is_the_same(
    later_version: int, is_late: bool
) -> None:
    status = replace(RUNNING, version=2, ranking=Ranking("set-aside"))
    events: list[Event] = [Spell("two-lost", 50, 86), Polled(call(49), "job", status)]
    events.append(Polled(call(87), "job", replace(status, version=later_version)))
    for at_s in range(45, 95, 5):
        events += [Polled(call(at_s), "other", replace(DONE, job="other"))]
        events += [Launched(call(at_s), f"{at_s}", "other", 1)]
        events.append(replace(START, job="other", unix_s=at_s))
    assert ("resumption-within-30-s" in checks.broken(History(events), checks.DEADLINES)) is is_late


@pytest.mark.parametrize(("took_s", "is_late"), [(0.5, False), (20, True)])
def test_a_request_that_hung_does_not_prove_when_a_job_was_set_aside(
    took_s: float, is_late: bool
) -> None:
    set_aside = replace(RUNNING, version=3, ranking=Ranking("set-aside"))
    events: list[Event] = [Spell("two-lost", 50, 86), Polled(call(49), "job", RUNNING)]
    events.append(Polled(call(65, took_s=took_s), "job", set_aside))
    events.append(Polled(call(87), "job", replace(RUNNING, version=4)))
    for at_s in range(45, 95, 5):
        events += [Polled(call(at_s), "other", replace(DONE, job="other"))]
        events += [Launched(call(at_s), f"{at_s}", "other", 1)]
        events.append(replace(START, job="other", unix_s=at_s))
    assert ("resumption-within-30-s" in checks.broken(History(events), checks.DEADLINES)) is is_late
