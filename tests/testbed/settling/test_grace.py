"""The clock of `grace`, with a real clock that the test moves."""

import time
from contextlib import closing
from types import SimpleNamespace
from typing import Any

import pytest

from winnow.testbed.settling.grace import GraceClock
from winnow.testbed.system.idleness import IdleProbe
from winnow.testbed.system.poller import Poller


class _CrowdedProbe(IdleProbe):
    """Takes a tenth of a second for each look at its threads."""

    def __init__(self) -> None:
        self.now_s = 0.0

    def descendants(self) -> list[int]:
        self.now_s += 0.1
        return []

    def cpu_waits_s(self) -> dict[int, float]:
        self.now_s += 0.1
        return {}


def test_a_look_at_many_threads_does_not_hold_the_heartbeats_up(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    probe = _CrowdedProbe()
    with monkeypatch.context() as patch:
        patch.setattr(time, "monotonic", lambda: probe.now_s)
        with closing(Poller()) as poller:
            member = SimpleNamespace(process=SimpleNamespace(probe=probe))
            testbed: Any = SimpleNamespace(
                poller=poller,
                now_s=1.0,
                command=None,
                target=SimpleNamespace(check=SimpleNamespace(grace_s=2.0)),
                steering=SimpleNamespace(slowed_s=0.0),
                health=SimpleNamespace(loading_s=0.0, is_loading=False),
                clock=SimpleNamespace(pids=[]),
                supervisor=SimpleNamespace(members=[member] * 3),
            )
            GraceClock(testbed, longest_s=8.0).elapsed_s()
            poller.wait(0)
    assert probe.now_s == pytest.approx(0.6)
    assert poller.stalls.frozen_s == 0
