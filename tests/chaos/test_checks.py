"""Each check passes a good history, and fails it once it is doctored in the matching way."""

from collections.abc import Callable
from typing import Literal

import pytest
from msgspec.structs import replace

from chaos import checks
from chaos.answers import (
    AttemptRow,
    JobLog,
    Night,
    Replayed,
    Replaying,
    ReplayLog,
    ReportRow,
    Result,
    Status,
    VerdictRow,
)
from chaos.history import (
    AUDITOR,
    ENDLESS,
    FLOOD_TARGET,
    HOSTILE,
    PROBER,
    SKEW_STEP_S,
    Announced,
    AttemptsListed,
    BackedUp,
    BugsListed,
    BuildsListed,
    BuildStored,
    Call,
    ControllerStarts,
    Counted,
    Edited,
    Event,
    Examined,
    Exited,
    Fetched,
    Followed,
    History,
    Inspected,
    KeyReused,
    Launched,
    LedgerHead,
    Listed,
    NightMeasured,
    Outcome,
    PackedListed,
    Planted,
    Polled,
    Regrouped,
    ReplayStarted,
    Restored,
    Spell,
    SplitOff,
    Struck,
    Stuck,
    Submitted,
    Trespassed,
)
from chaos.verdict import untried_checks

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


NIGHT = Night(most_campaigns=1, runs=1, faults=9, situations=3, failures=0)
SHIFT = Status("shift", "campaign", "done", 3, "owl", "night dusk", part_of="dusk")


def night_at(night: Night, *parts: Status) -> Events:
    return ending(DONE, Status("dusk", "night", "done", 5, "owl", "someone", night=night), *parts)


HIT, MISS = Replayed("reproduced", "first"), Replayed("missed", "second")


def two_packed(*contents: str) -> Events:
    """A night counts two packed failures, and the packs hold traces of these contents."""
    fetched = {f"packed{at}": Fetched(AUDIT, f"packed{at}", it) for at, it in enumerate(contents)}
    night = night_at(replace(NIGHT, failures=2, packed=2), SHIFT)
    return {**night, **fetched, "packs": PackedListed(AUDIT, tuple(fetched))}


def replayed(
    *attempts: Replayed, hits: int, cause: tuple[int, ...] = (3,), by: str = "someone"
) -> Events:
    target = "a night's build" if by.startswith("night ") else "build"
    status = Status("replays", "replay", "done", 4, target, by, replaying=Replaying(2))
    return ending(DONE, replace(status, reason=f"reproduced in {hits} of 2 replays")) | {
        "build": Planted("build", cause, is_certain=True),
        "attempts": AttemptsListed(AUDIT, "replays", attempts),
    }


def found_fixed(state: str = "fixed", is_told: bool = True) -> Events:
    return {
        "checked": Edited(call(50), "third", "check", "why"),
        "looked at": Followed(AUDIT, "third", "third", (), {"check": "why"}, state),
        "told of the fix": Announced("third", 51, is_taken=is_told, news="fixed"),
    }


def wrong_clocks(stores: int) -> Events:
    return {f"skew{each}": Struck("clock-skew", (f"store{each}",), 3) for each in range(stores)}


def alone_for(replays: int) -> Events:
    starts: Events = {f"start{each}": replace(START, attempt=each) for each in range(1, replays)}
    return starts | {"alone": Spell("one-machine", 10, 12)}


def made_by(*sessions: str) -> Events:
    starts = (replace(START, attempt=number, worker=each) for number, each in enumerate(sessions))
    return {f"start{start.attempt or ''}": start for start in starts}


def besieged(traces_come_at_s: float) -> Events:
    return {
        "siege": Spell("besieged", 60, 90),
        "beside it": Submitted(call(traces_come_at_s), "bulk", "bytes", None, "trace"),
    }


def lost_for_long(*working: str) -> Events:
    starts: Events = {
        f"start on {each}": replace(START, job=each, worker=each, unix_s=190 * (each in working))
        for each in "abc"
    }
    return starts | {"lost": Spell("two-lost", 100, 200)}


IN_USE = replace(call(60, "rejected"), code="key-in-use")
STORED = BuildStored(call(5), "builder", "blob")
HEADS = {"store1": LedgerHead(1, 7, "a"), "store2": LedgerHead(1, 8, "b")}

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
    "whole-stores-agree": [
        {"count": Counted(50, 1, {"trace": 2}, HEADS)},
        {"count": Counted(50, 1, {}, HEADS | {"store3": LedgerHead(1, 7, "b")})},
    ],
    "backups-are-complete": [
        {"backup": BackedUp(50, lacking=("trace",))},
        {"backup": BackedUp(50), "restored": Restored(())},
        {"backup": BackedUp(50), "restored": Restored((replace(DONE, version=8),))},
        {"backup": BackedUp(8), "restored": Restored((RUNNING,))},
        {"backup": BackedUp(50), "restored": Restored((DONE,), unreadable=("trace",))},
    ],
    "edits-are-kept": [
        {"edited": Edited(call(50), "new", "title", "a title")},
        found_fixed() | {"checked": Edited(call(50, "refused"), "third", "check", "why")},
        found_fixed() | {"again": Edited(call(60), "third", "check", "a later one")},
    ],
    "fixed-bugs-stay-fixed": [
        found_fixed("came-back"),
        found_fixed("came-back") | {"skew": Struck("clock-skew", ("store1",), 3)},
        found_fixed("came-back") | {"skew": Struck("clock-skew", ("coordinator1",), 3)},
        found_fixed("came-back") | {"skew": Struck("clock-skew", ("worker1",), 3)},
        found_fixed("came-back") | wrong_clocks(2),
    ],
    "nights-last-their-time": [
        {"listed": Listed(AUDIT, (replace(DONE, target=ENDLESS, night=NIGHT),), is_complete=True)}
    ],
    "one-machine-certifies-nothing": [alone_for(3)],
    "batches-are-spread": [made_by("a.one.1", "a.two.1", "a.one.2", "b.one.1")],
    "no-machine-checks-itself": [{"alone": Spell("one-machine", 10, 16)}],
    "users-keep-their-room": [{"hogged": Spell("hogged", 60, 70)}],
    "revoked-stays-revoked": [{"tried": Trespassed("a revoked token read", 60, was_let_in=True)}],
    "builds-are-kept": [
        {"stored": STORED},
        {"stored": STORED, "builds": BuildsListed(AUDIT)},
        {
            "stored": BuildStored(call(5, "refused"), "builder"),
            "builds": BuildsListed(AUDIT, ("builder",)),
        },
    ],
    "nights-add-up": [
        night_at(NIGHT),
        night_at(replace(NIGHT, runs=2), SHIFT),
        two_packed("one"),
        two_packed("one", "one"),
        two_packed("one", "other", "third"),
        night_at(replace(NIGHT, failures=1), SHIFT),
        night_at(NIGHT, SHIFT, replace(DONE, job="found", part_of="dusk")),
        night_at(NIGHT, SHIFT, replace(SHIFT, job="one too many")),
        night_at(NIGHT, SHIFT)
        | {"earlier": Polled(call(5), "dusk", replace(RUNNING, night=replace(NIGHT, faults=10)))},
    ],
    "replays-add-up": [
        replayed(HIT, hits=1),
        replayed(HIT, HIT, hits=2),
        replayed(HIT, MISS, hits=1),
        replayed(HIT, MISS, hits=1, cause=()),
        replayed(HIT, MISS, hits=1, by="night dusk"),
        replayed(HIT, replace(HIT, run_id="second"), hits=1),
        {
            "earlier": AttemptsListed(call(5), "replays", (HIT,)),
            "later": AttemptsListed(call(9), "replays", (MISS,)),
        },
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
    "no-status-without-quorum": [seen(DONE, sent_s=25) | {"lost": Spell("no-ledger", 20, 40)}],
    "keys-fit-one-request": [
        {"reused": KeyReused(call(60), "key")},
        {"reused": KeyReused(call(60, "broken"), "key")},
    ],
    "nights-get-the-farm": [{"counted night": NightMeasured("dusk", 60, campaigns=3, due=12)}],
    "hostile-input-stops-nothing": [
        besieged(traces_come_at_s=65),
        besieged(traces_come_at_s=80) | {"died": Exited("worker1", 1, at_s=70)},
    ],
    "workers-keep-working": [lost_for_long("a")],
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
        found_fixed(is_told=False),
        {"announced": Announced("other", 45, is_taken=False)},
        {"third announced": Announced("fourth", 45, is_taken=True)},
        {"again": Announced("bug", 46, is_taken=True, flaw="its signature is wrong")},
    ],
    "jobs-end-right": [
        ending(replace(DONE, target=FLOOD_TARGET)) | {"planted": Planted("label", (3,), True)},
        ending(RUNNING),
        ending(DONE, replace(RUNNING, job="harmful", target=HOSTILE)),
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
    besieged(traces_come_at_s=80) | {"died before": Exited("worker1", 1, at_s=50)},
    ending(DONE, Status("harmful", "minimize", "failed", 3, HOSTILE, "someone")),
    {"reused": KeyReused(IN_USE, "key"), "amid faults": KeyReused(call(30, "refused"), "key")},
    {"counted night": NightMeasured("dusk", 60, campaigns=14, due=12)},
    seen(DONE, sent_s=39.5) | {"lost": Spell("no-ledger", 20, 40)},
    {"count": Counted(50, 1, {}, HEADS)},
    {"backup": BackedUp(50), "restored": Restored((DONE,))},
    {"stored": STORED, "builds": BuildsListed(AUDIT, ("builder",))},
    {"maybe edited": Edited(call(50, "unknown"), "new", "title", "a title")},
    found_fixed(),
    {
        "muted": Edited(call(46), "third", "muted", "why"),
        "looked at": Followed(AUDIT, "third", "third", (), {"muted": "why"}),
        "third announced": Announced("third", 45, is_taken=False),
    },
    found_fixed("came-back") | wrong_clocks(3),
    found_fixed("came-back") | wrong_clocks(2) | {"lost": Struck("kill", ("store5",), 4)},
    night_at(NIGHT, SHIFT),
    two_packed("one", "other"),
    alone_for(2),
    made_by("a.one.1", "a.two.1", "b.one.1", "b.one.1", "c.one.1"),
    {"hogged": Spell("hogged", 0, 10)},
    {"hogged for long": Spell("hogged", -10, 20), "alone": Spell("one-machine", -10, 10)},
    {"tried": Trespassed("a revoked token read", 60, was_let_in=False)},
    replayed(HIT, replace(HIT, run_id="second"), hits=2),
    replayed(MISS, Replayed("inconclusive", ""), hits=0, cause=()),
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


def test_a_run_in_which_no_job_reported_twice_says_that_it_shows_nothing_about_growth() -> None:
    assert "results-never-grow" in untried_checks(History(GOOD.values()))
    twice = Inspected(AUDIT, "job", replace(LOG, reports=(REPORT, replace(REPORT, position=20))))
    assert "results-never-grow" not in untried_checks(History([*GOOD.values(), twice]))


@pytest.mark.parametrize(
    ("check", "spell"),
    [("resumption-within-30-s", "two-lost"), ("no-work-without-quorum", "no-quorum")],
)
def test_a_run_without_the_fault_that_a_promise_is_about_does_not_call_it_kept(
    check: str, spell: Literal["two-lost", "no-quorum"]
) -> None:
    calm = [event for event in GOOD.values() if not isinstance(event, Spell)]
    assert check in untried_checks(History(calm))
    assert check not in untried_checks(History([*calm, Spell(spell, 50, 86)]))


@pytest.mark.parametrize(("owner", "is_late"), [(None, False), ("coordinator", True)])
def test_a_job_that_was_set_aside_may_wait_only_until_it_is_taken_up(
    owner: str | None, is_late: bool
) -> None:
    status = replace(RUNNING, owner=owner, set_aside="it had its turn")
    events: list[Event] = [Spell("two-lost", 50, 86)]
    for at_s in range(45, 95, 5):
        events += [Polled(call(at_s), "job", status), Launched(call(at_s), f"{at_s}", "other", 1)]
        events.append(replace(START, job="other", unix_s=at_s))
    assert ("resumption-within-30-s" in checks.broken(History(events), checks.DEADLINES)) is is_late


@pytest.mark.parametrize(("later_version", "is_late"), [(2, False), (4, True)])
def test_a_job_that_nobody_saw_for_a_while_was_set_aside_only_if_its_version_is_the_same(
    later_version: int, is_late: bool
) -> None:
    status = replace(RUNNING, version=2, set_aside="it had its turn")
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
    set_aside = replace(RUNNING, version=3, set_aside="it had its turn")
    events: list[Event] = [Spell("two-lost", 50, 86), Polled(call(49), "job", RUNNING)]
    events.append(Polled(call(65, took_s=took_s), "job", set_aside))
    events.append(Polled(call(87), "job", replace(RUNNING, version=4)))
    for at_s in range(45, 95, 5):
        events += [Polled(call(at_s), "other", replace(DONE, job="other"))]
        events += [Launched(call(at_s), f"{at_s}", "other", 1)]
        events.append(replace(START, job="other", unix_s=at_s))
    assert ("resumption-within-30-s" in checks.broken(History(events), checks.DEADLINES)) is is_late


def test_workers_that_go_on_beside_a_long_loss_are_not_held_against_the_farm() -> None:
    assert "workers-keep-working" not in broken_by(lost_for_long("a", "b"))


@pytest.mark.parametrize(
    ("first_seen_s", "last_start_s", "next_fault_s", "is_late"),
    [(45, 70, 200, True), (60, 70, 200, True), (45, 70, 90, False), (45, 87, 200, False)],
)
def test_a_standstill_that_begins_during_a_loss_counts_until_its_end_or_the_next_fault(
    first_seen_s: int, last_start_s: int, next_fault_s: int, is_late: bool
) -> None:
    events: list[Event] = [Spell("two-lost", 50, 86), Struck("kill", ("store1",), next_fault_s)]
    events += [Polled(call(at_s), "job", RUNNING) for at_s in (first_seen_s, 125)]
    events += [replace(START, unix_s=at_s) for at_s in (65, last_start_s)]
    for at_s in range(45, 130, 5):
        events += [Polled(call(at_s), "other", replace(DONE, job="other"))]
        events += [Launched(call(at_s), f"{at_s}", "other", 1)]
        events.append(replace(START, job="other", unix_s=at_s))
    assert ("resumption-within-30-s" in checks.broken(History(events), checks.DEADLINES)) is is_late
