"""How much time may pass before Winnow's loop runs again."""

from math import inf
from types import SimpleNamespace as Fake
from typing import Any

import pytest

from winnow.testbed.pacing.strides import SHORTEST_S, Stride, Strides


@pytest.fixture
def resting() -> Any:
    """A deployment whose controller has been idle for ten seconds."""
    return Fake(
        now_s=50.0,
        supervisor=Fake(members=[Fake(logs=[])], unready=list),
        clock=Fake(opened_listeners=0, speeds={}),
        exchange=Fake(holds_any=False, conditions=Fake(is_slow=False)),
        quiet=Fake(pause_s=10.0),
        network=Fake(next_expiry_s=inf),
        policy=Fake(orders=Fake(timers=[])),
    )


def test_only_a_wait_for_a_known_deadline_takes_long_strides(resting: Any) -> None:
    lengths_s = [Strides(resting).choose(each, is_still=True).length_s for each in (inf, 9, 0.1)]
    assert lengths_s == [0.02, 0.25, 0.1]


def test_log_files_are_read_at_least_every_20_ms(resting: Any) -> None:
    resting.supervisor.members[0].logs = ["controller.log"]
    assert Strides(resting).choose(9, is_still=True).length_s == 0.02


def test_a_held_message_keeps_every_stride_short(resting: Any) -> None:
    resting.exchange.holds_any = True
    strides = {Strides(resting).choose(9, is_still) for is_still in (False, True)}
    assert strides == {Stride(SHORTEST_S, SHORTEST_S)}


def test_a_port_that_has_just_opened_is_not_left_waiting_for_its_callers(resting: Any) -> None:
    strides, resting.clock.opened_listeners = Strides(resting), 1
    assert strides.choose(9, is_still=False).length_s == SHORTEST_S
    resting.now_s += 1
    assert strides.choose(9, is_still=False).length_s > SHORTEST_S
