"""How a replay's report gives the outcome of its run."""

import msgspec
import pytest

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
