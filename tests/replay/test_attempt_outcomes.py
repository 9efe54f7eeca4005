"""How a replay's report gives the outcome of its run."""

import errno
import time
from collections.abc import Callable

import msgspec
import pytest

from winnow import api
from winnow.fixes.counts import count
from winnow.fixes.replaying import side_by_side
from winnow.replay.attempt import Attempt
from winnow.trace.outcome import PASSED, Reason, verdict_of
from winnow.trace.violation import Violation, Witness


@pytest.mark.parametrize(
    ("is_controllers_doing", "has_run", "has_flooded", "cause", "is_spoilt"),
    [
        (False, True, False, None, True),
        (True, True, False, Reason.UNEXPLAINED, False),
        (True, False, False, Reason.FAILED_START, True),
        (True, False, True, Reason.FLOOD, False),
    ],
)
def test_a_replay_that_an_earlier_release_stored_counts_as_it_did_then(
    is_controllers_doing: bool, has_run: bool, has_flooded: bool, cause: Reason, is_spoilt: bool
) -> None:
    stored = {"outcome": "inconclusive", "subsequence": "", "has_run": has_run}
    stored |= {"is_controllers_doing": is_controllers_doing, "has_flooded": has_flooded}
    attempt = msgspec.msgpack.decode(msgspec.msgpack.encode(stored), type=Attempt)
    assert (attempt.cause, attempt.is_spoilt) == (cause, is_spoilt)
    assert msgspec.json.decode(msgspec.json.encode(attempt), type=Attempt) == attempt


def test_a_violation_in_a_frozen_replay_is_no_hit_and_no_pass() -> None:
    seen = Violation("loop", (Witness("loop", "switch 1", "a frame loops"),), 0)
    attempt = Attempt("inconclusive", "", cause=Reason.FROZEN, doubted_violation=seen)
    assert attempt.is_spoilt and attempt.run_outcome.reason is Reason.UNCONFIRMED
    assert verdict_of(attempt.run_outcome) != PASSED
    attempts = [attempt, Attempt("missed", "")]
    replays = api.ReplaySummary(attempts, count(attempts))
    with pytest.raises(api.BadInputError, match="could not be judged"):
        _ = replays.reproduced


def _fill_the_disk() -> Attempt:
    raise OSError(errno.ENOSPC, "No space left on device")


def _hang() -> Attempt:
    time.sleep(3600)
    return Attempt("missed", "")


@pytest.mark.parametrize(
    ("replay", "limit_s", "reason"),
    [(_fill_the_disk, 600, Reason.DISK_FULL), (_hang, 0, Reason.OVER_LIMIT)],
)
def test_a_replay_that_hangs_or_cannot_write_its_log_is_unknown_and_no_miss_of_a_search(
    replay: Callable[[], Attempt], limit_s: float, reason: Reason
) -> None:
    ((_, attempt),) = side_by_side([(replay, limit_s)], 1)
    assert attempt.run_outcome.reason is reason and attempt.is_spoilt


def test_replays_that_starve_each_other_go_on_one_at_a_time() -> None:
    def replay() -> Attempt:
        began_s = time.monotonic()
        time.sleep(0.05)
        return Attempt("inconclusive", "", seconds=began_s, was_starved=True)

    ended = dict(side_by_side([(replay, 600)] * 12, 4))
    assert ended[11].seconds - ended[9].seconds >= 0.1
