"""A violation that a timer brings after the network has gone quiet, but within `grace`."""

import pytest
from msgspec.structs import replace

from tests.testbed.toys import LINK_DOWN, toy
from winnow import api
from winnow.replay.attempt import Subsequence
from winnow.replay.driver import Replayer
from winnow.testbed.settling.strain import Strain
from winnow.trace.targets.target import Target


def _resigning_after(seconds: float) -> Target:
    return toy(grace_s=1.0, MODE="resign", DELAY=str(seconds))


def test_a_late_violation_is_recorded_and_comes_back_in_a_replay() -> None:
    trace = api.record(_resigning_after(0.6), "ring:4", [LINK_DOWN])
    assert trace.summary.violation is not None
    assert Replayer(trace).attempt().outcome == "reproduced"
    # A search's replays do not watch out the grace, so they must know how long to wait.
    assert Replayer(trace).attempt(Subsequence((0,))).outcome == "reproduced"


def test_a_build_that_only_puts_the_violation_off_has_not_fixed_it(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    # On a busy machine a replay with no violation is rightly inconclusive, whatever the build.
    monkeypatch.setattr(Strain, "trouble", None)
    trace = api.record(_resigning_after(0.0), "ring:4", [LINK_DOWN])
    assert Replayer(trace, _resigning_after(0.6)).attempt().outcome == "reproduced"
    mended = replace(trace.header.target, env={})
    assert Replayer(trace, mended).attempt().outcome == "missed"
