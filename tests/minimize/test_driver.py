"""The local executor, with real processes and files, and a planted bug in place of a controller."""

import multiprocessing
import os
import random
import signal
import time
from collections.abc import Callable
from contextlib import closing
from dataclasses import replace
from functools import partial
from pathlib import Path

import pytest
from msgspec import json, structs

from tests.minimize.logs import log_of, replay_with_log
from tests.minimize.planted import ANOTHER, RECORDED, Bug
from tests.minimize.toy import winnow
from winnow.minimize.certificate import read_certificate, verify
from winnow.minimize.entries import Entry, Finished, Sealed, Started
from winnow.minimize.ledger import SearchLedger
from winnow.minimize.local.driver import Driver, finding_path, uncertified_path
from winnow.minimize.local.pool import Pool, Replay
from winnow.minimize.local.work_folder import WorkFolder
from winnow.minimize.search import Limits, Search
from winnow.replay.attempt import ON_THE_WAY, Attempt, Subsequence
from winnow.trace.errors import BadInputError
from winnow.trace.file import encode_trace, parse_trace, read_trace
from winnow.trace.violation import LastWords, Violation, Witness

CAUSE = (7, 30, 58)
BUG = Bug(60, (frozenset(CAUSE),))
NO_TOPOLOGY = Limits(topology=False)


def minimize(
    folder: Path,
    replay: Replay = partial(replay_with_log, BUG),  # noqa: B008
    limits: Limits = NO_TOPOLOGY,
    watch: Callable[[SearchLedger], None] = lambda _: None,
) -> SearchLedger:
    search = Search(BUG.outline(), limits)
    with closing(WorkFolder(folder / "work", "planted")) as work:
        driver = Driver(search, work, replay, folder / "out.trace")
        driver.run(4, None, lambda: watch(search.ledger))
    return search.ledger


def result_inputs(folder: Path) -> tuple[int, ...]:
    return verify((folder / "out.trace").read_bytes()).subsequence.inputs


def entries_in(folder: Path) -> list[Entry]:
    _, *lines, _ = (folder / "work" / "entries.jsonl").read_bytes().split(b"\n")
    return json.Decoder(Entry).decode_lines(b"\n".join(lines))


def test_the_result_verifies_and_has_the_runs_that_nearly_failed(tmp_path: Path) -> None:
    minimize(tmp_path, limits=Limits())
    certificate = verify((tmp_path / "out.trace").read_bytes())
    assert (certificate.subsequence.inputs, certificate.subsequence.switches) == (CAUSE, (1, 2))
    assert certificate.rate.hits == certificate.rate.replays >= 12
    passing = parse_trace(read_trace(tmp_path / "out.trace").attachments["log/passing/0"])
    assert passing.summary.violation is None


def test_what_cannot_be_certified_is_handed_over_under_another_name(tmp_path: Path) -> None:
    def replay(subsequence: Subsequence, log: Path, *_: object) -> Attempt:
        """Every fourth replay may hit, so no batch can pass."""
        is_due = int(log.stem.removeprefix("attempt-")) % 4 == 0
        return replay_with_log(replace(BUG, rate=float(is_due)), subsequence, log)

    assert minimize(tmp_path, replay).best is None
    assert not (tmp_path / "out.trace").exists()
    best = read_trace(uncertified_path(tmp_path / "out.trace"))
    assert best.summary.violation == RECORDED
    assert read_certificate(best.attachments) is None


def hitting_once(tmp_path: Path) -> Replay:
    def replay(subsequence: Subsequence, log: Path, *_: object) -> Attempt:
        bug = replace(BUG, rate=0.0 if (tmp_path / "has-hit").exists() else 1.0)
        attempt = replay_with_log(bug, subsequence, log)
        if attempt.outcome == "reproduced":
            (tmp_path / "has-hit").touch()
        return attempt

    return replay


def test_a_resumed_search_hands_over_its_only_hit(tmp_path: Path) -> None:
    def interrupt(ledger: SearchLedger) -> None:
        if any(each.hits for each in ledger.standings.values()):
            raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        minimize(tmp_path, hitting_once(tmp_path), watch=interrupt)
    assert minimize(tmp_path, hitting_once(tmp_path)).best is None
    assert uncertified_path(tmp_path / "out.trace").exists()


def test_a_search_whose_time_runs_out_hands_over_its_smallest_hit(tmp_path: Path) -> None:
    search = Search(BUG.outline(), NO_TOPOLOGY)

    def sizes_of_hits() -> list[int]:
        return [len(it.subsequence.inputs) for it in search.ledger.standings.values() if it.hits]

    def end_after_a_few_cuts() -> None:
        if len(set(sizes_of_hits())) > 3:
            search.wrap_up("its time ran out", left_s=0)

    with closing(WorkFolder(tmp_path / "work", "planted")) as work:
        driver = Driver(search, work, partial(replay_with_log, BUG), tmp_path / "out.trace")
        driver.run(1, None, end_after_a_few_cuts)
    finished = search.ledger.finished
    assert finished and finished.uncertified and uncertified_path(tmp_path / "out.trace").exists()
    assert finished.uncertified.inputs == min(sizes_of_hits())


def test_the_only_hit_that_a_search_ever_had_is_handed_over(tmp_path: Path) -> None:
    assert minimize(tmp_path, hitting_once(tmp_path)).best is None
    assert read_trace(uncertified_path(tmp_path / "out.trace")).summary.violation == RECORDED


def test_a_smaller_result_is_kept_though_its_crash_is_now_read_otherwise(tmp_path: Path) -> None:
    """An earlier version wrote the result, and this one finds last words in the same trace."""
    minimize(tmp_path)
    outline = BUG.outline()
    witness = structs.replace(RECORDED.witnesses[0], last_words=LastWords("KeyError in route"))
    violation = structs.replace(RECORDED, witnesses=(witness, *RECORDED.witnesses[1:]))
    original = structs.replace(outline.original, violation=violation)
    search = Search(structs.replace(outline, original=original))
    with closing(WorkFolder(tmp_path / "again", "planted")) as work:
        driver = Driver(search, work, partial(replay_with_log, BUG), tmp_path / "out.trace")
    assert driver.result and driver.result.subsequence.inputs == CAUSE


def test_an_earlier_result_is_not_kept_if_its_crash_is_now_known_to_be_another(
    tmp_path: Path,
) -> None:
    """The version that wrote the result knew both crashes only by their task group's line."""

    def crash(error: str | None) -> Violation:
        words = None if error is None else LastWords(error)
        return Violation("crash", (Witness("status 1", "ExceptionGroup", "", last_words=words),), 0)

    def replay(subsequence: Subsequence, log: Path, *_: object) -> Attempt:
        attempt = replay_with_log(BUG, subsequence, log)
        if attempt.violation:
            attempt = structs.replace(attempt, violation=crash("ZeroDivisionError"))
        log.write_bytes(encode_trace(log_of(BUG, subsequence, attempt)))
        return attempt

    def driver_for(error: str | None, work: WorkFolder) -> Driver:
        outline = BUG.outline()
        original = structs.replace(outline.original, violation=crash(error))
        search = Search(structs.replace(outline, original=original), NO_TOPOLOGY)
        return Driver(search, work, replay, tmp_path / "out.trace")

    with closing(WorkFolder(tmp_path / "work", "planted")) as work:
        driver_for(None, work).run(2, None, lambda: None)
        assert driver_for("ZeroDivisionError", work).result
        assert driver_for("KeyError", work).result is None
    status, answer, _ = winnow("verify", tmp_path / "out.trace")
    assert status == 2 and "too little of the recorded crash" in answer["error"]


def test_a_budget_of_time_ends_even_a_search_whose_replays_never_do(tmp_path: Path) -> None:
    def hang(subsequence: Subsequence, log: Path, *_: object) -> Attempt:
        while True:
            time.sleep(1)

    search = Search(BUG.outline())
    with closing(WorkFolder(tmp_path / "work", "planted")) as work:
        Driver(search, work, hang, tmp_path / "out.trace").run(2, 1.5, lambda: None)
    assert search.ledger.finished == Finished(certified=False, reason="its time ran out")


def test_sigkill_again_and_again_loses_no_verdict_and_repeats_no_attempt(tmp_path: Path) -> None:
    def die_at(replays: int, ledger: SearchLedger) -> None:
        if ledger.replays >= replays:
            os.kill(os.getpid(), signal.SIGKILL)

    before: list[Entry] = []
    for replays in range(3, 1000, 7):
        process = multiprocessing.get_context("fork").Process(
            target=minimize, args=(tmp_path,), kwargs={"watch": partial(die_at, replays)}
        )
        process.start()
        process.join()
        entries = entries_in(tmp_path)
        assert entries[: len(before)] == before
        before = entries
        if process.exitcode == 0:
            break
        assert process.exitcode == -signal.SIGKILL
    assert replays > 50
    assert result_inputs(tmp_path) == CAUSE
    numbers = [entry.number for entry in before if isinstance(entry, Started)]
    assert len(numbers) == len(set(numbers))
    sealed = set()
    for entry in before:
        if isinstance(entry, Sealed):
            sealed.add(entry.subsequence)
        elif isinstance(entry, Started):
            assert entry.subsequence.identity() not in sealed


def test_a_line_that_a_crash_cut_short_is_dropped(tmp_path: Path) -> None:
    minimize(tmp_path, limits=Limits(replays=20))
    with (tmp_path / "work" / "entries.jsonl").open("ab") as entries:
        entries.write(b'{"entry":"started","num')
    minimize(tmp_path)
    assert result_inputs(tmp_path) == CAUSE
    assert entries_in(tmp_path)


def test_a_larger_budget_carries_on_where_a_smaller_one_stopped(tmp_path: Path) -> None:
    assert minimize(tmp_path, limits=Limits(replays=30)).replays <= 30
    before = entries_in(tmp_path)
    minimize(tmp_path)
    assert entries_in(tmp_path)[: len(before)] == before
    assert result_inputs(tmp_path) == CAUSE


def test_a_result_that_was_deleted_is_written_again_with_no_replay(tmp_path: Path) -> None:
    replays = minimize(tmp_path).replays
    (tmp_path / "out.trace").unlink()
    assert minimize(tmp_path).replays == replays
    assert result_inputs(tmp_path) == CAUSE


def test_a_damaged_log_of_entries_is_refused_and_not_taken_for_an_empty_one(tmp_path: Path) -> None:
    minimize(tmp_path, limits=Limits(replays=20))
    path = tmp_path / "work" / "entries.jsonl"
    path.write_bytes(path.read_bytes().replace(b'"ended"', b'"endxd"', 1))
    with pytest.raises(BadInputError, match="delete the folder"):
        minimize(tmp_path)


def test_what_another_trace_left_in_the_folder_is_not_used(tmp_path: Path) -> None:
    minimize(tmp_path, limits=Limits(replays=20))
    with closing(WorkFolder(tmp_path / "work", "another trace")) as folder:
        assert folder.entries == []


def test_a_file_of_the_users_that_is_named_like_the_log_is_left_alone(tmp_path: Path) -> None:
    (tmp_path / "entries.jsonl").write_bytes(b'{"name": "Ada"}\n')
    with pytest.raises(BadInputError, match="not the log of a search"):
        WorkFolder(tmp_path, "planted")
    assert (tmp_path / "entries.jsonl").read_bytes() == b'{"name": "Ada"}\n'


def test_a_folder_with_its_logs_where_earlier_versions_kept_them_carries_on(tmp_path: Path) -> None:
    replays, logs = minimize(tmp_path).replays, tmp_path / "work" / "search-logs"
    for log in logs.iterdir():
        log.rename(logs.parent / log.name)
    logs.rmdir()
    (tmp_path / "out.trace").unlink()
    assert minimize(tmp_path).replays == replays
    assert result_inputs(tmp_path) == CAUSE


def test_a_second_search_in_the_same_folder_is_refused(tmp_path: Path) -> None:
    def is_refused() -> None:
        with pytest.raises(BadInputError, match="another `winnow minimize`"):
            WorkFolder(tmp_path, "planted")

    with closing(WorkFolder(tmp_path, "planted")):
        process = multiprocessing.get_context("fork").Process(target=is_refused)
        process.start()
        process.join()
    assert process.exitcode == 0


def test_replays_whose_process_dies_cost_only_time(tmp_path: Path) -> None:
    def replay(subsequence: Subsequence, log: Path, *_: object) -> Attempt:
        if random.Random().random() < 0.2:
            os.kill(os.getpid(), signal.SIGKILL)
        return replay_with_log(BUG, subsequence, log)

    minimize(tmp_path, replay)
    assert result_inputs(tmp_path) == CAUSE


def test_a_replay_that_cannot_run_ends_the_search_with_its_reason(tmp_path: Path) -> None:
    def refuse(subsequence: Subsequence, log: Path, *_: object) -> Attempt:
        raise BadInputError("the invariant cannot be loaded")

    finished = minimize(tmp_path, refuse).finished
    assert finished is not None
    assert finished.reason == "its replays are inconclusive: the invariant cannot be loaded"


def test_a_replay_that_hangs_is_inconclusive(tmp_path: Path) -> None:
    def hang(subsequence: Subsequence, log: Path, *_: object) -> Attempt:
        while True:
            time.sleep(1)

    with closing(Pool(hang)) as pool:
        pool.start(0, Subsequence(CAUSE), tmp_path / "log", patience_s=0.0)
        assert pool.collect(0.01)[0].outcome == "inconclusive"


def test_another_violation_is_saved_as_a_trace_of_its_own(tmp_path: Path) -> None:
    bug = replace(BUG, another_bug=frozenset([58]))
    [finding] = minimize(tmp_path, partial(replay_with_log, bug)).findings.values()
    path = finding_path(tmp_path / "out.trace", finding.attempt_number)
    assert read_trace(path).summary.violation == ANOTHER
    assert result_inputs(tmp_path) == CAUSE


def test_a_result_keeps_the_input_without_which_another_violation_comes_first(
    tmp_path: Path,
) -> None:
    def replay(subsequence: Subsequence, log: Path, *_: object) -> Attempt:
        attempt = replay_with_log(BUG, subsequence, log)
        if attempt.violation and 3 not in subsequence.inputs:
            attempt = structs.replace(attempt, reason=f"{ON_THE_WAY}: a forbidden line")
        log.write_bytes(encode_trace(log_of(BUG, subsequence, attempt)))
        return attempt

    minimize(tmp_path, replay)
    assert result_inputs(tmp_path) == (3, *CAUSE)
