"""A local search on a machine that has fewer cores than it was told of."""

import random
import secrets
import time
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from tests.minimize.logs import log_of
from tests.minimize.test_driver import BUG, CAUSE, minimize, result_inputs
from winnow.minimize.local.crowding import Crowding
from winnow.replay.attempt import Attempt, Subsequence, for_a_batch
from winnow.trace.file import encode_trace

STARVED = Attempt("inconclusive", "", reason="the machine is overloaded", was_starved=True)


def replay_with_room_for(
    cores: int, running: Path, subsequence: Subsequence, log: Path, *_: object
) -> Attempt:
    """A starved replay may hit, and cannot miss."""
    run_id = secrets.token_hex(16)
    (running / run_id).touch()
    time.sleep(0.02)
    # One that was stopped leaves its file behind.
    is_crowded = (
        sum(path.stat().st_mtime > time.time() - 0.03 for path in running.iterdir()) > cores
    )
    attempt = replace(BUG.attempt(subsequence, random.Random()), run_id=run_id)
    if is_crowded:
        outcome = "reproduced" if attempt.outcome == "reproduced" else "inconclusive"
        attempt = replace(attempt, outcome=outcome, reason=STARVED.reason, was_starved=True)
    log.write_bytes(encode_trace(log_of(BUG, subsequence, attempt)))
    return attempt


def test_a_search_with_too_many_jobs_still_finds_the_cause(tmp_path: Path) -> None:
    (tmp_path / "running").mkdir()
    minimize(tmp_path, partial(replay_with_room_for, 1, tmp_path / "running"))
    assert result_inputs(tmp_path) == CAUSE


def test_a_search_on_a_machine_that_never_has_room_ends(tmp_path: Path) -> None:
    (tmp_path / "running").mkdir()
    ledger = minimize(tmp_path, partial(replay_with_room_for, -1, tmp_path / "running"))
    assert ledger.finished is not None
    assert ledger.finished.reason == "this machine is too busy to judge a replay"
    assert ledger.best is None
    assert ledger.replays < 1000


def test_starved_replays_cost_slots_and_sound_ones_bring_them_back() -> None:
    crowding = Crowding()
    for _ in range(20):
        crowding.learn(True, crowding.slots(8))
    assert crowding.slots(8) == 1
    for _ in range(120):
        crowding.learn(False, crowding.slots(8))
    assert crowding.slots(8) == 8


def test_a_starved_hit_takes_no_place_in_a_batch() -> None:
    hit = Attempt("reproduced", "", was_starved=True)
    assert for_a_batch(hit).outcome == "inconclusive"
    assert for_a_batch(replace(hit, was_starved=False)).outcome == "reproduced"
