"""All clocks slow down while a large network overloads the controller."""

import sys
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace as Fake
from typing import Any

import pytest

from tests.minimize.toy import failure, make_target
from tests.testbed.clock.bench import Bench
from winnow.replay.attempt import Subsequence
from winnow.replay.driver import Replayer
from winnow.testbed.options import Options
from winnow.testbed.pacing.overload import SLOW_SPEED, OverloadRelief
from winnow.testbed.system.poller import Poller
from winnow.trace.file import read_trace


@pytest.fixture
def large() -> Any:
    clock = Fake(speeds={})
    clock.set_common_speed = lambda speed: setattr(clock, "speed", speed)
    clock.speed = 1
    return Fake(
        topology=Fake(switches=range(400)),
        options=Options(slows_when_overloaded=True),
        target=Fake(check=Fake(grace_s=2.0)),
        poller=Fake(now_s=0.0, is_starting_up=True),
        policy=Fake(orders=Fake(timers=[])),
        clock=clock,
    )


def speed_after(deployment: Any, awake_s: float, is_still: bool = False) -> float:
    deployment.poller.now_s = 10 + awake_s
    OverloadRelief(deployment).look(is_still, asleep_at_s=10)
    return float(deployment.clock.speed)


def test_only_a_long_spell_is_slowed_and_none_for_longer_than_twice_grace(large: Any) -> None:
    assert [speed_after(large, each) for each in (0.01, 0.5, 4.5)] == [1, SLOW_SPEED, 1]


def test_the_work_that_an_input_brings_keeps_its_pace_so_that_a_timeout_fires(large: Any) -> None:
    assert speed_after(large, 0.5) == SLOW_SPEED
    large.poller.is_starting_up = False
    assert speed_after(large, 0.5) == 1


def test_the_work_of_inputs_that_were_moved_to_go_in_together_is_slowed(large: Any) -> None:
    relief, large.poller.now_s, large.poller.is_starting_up = OverloadRelief(large), 10.5, False
    relief.is_amid_layers = True
    relief.look(is_still=False, asleep_at_s=10)
    assert large.clock.speed == SLOW_SPEED


def test_a_timeout_under_load_comes_back_in_a_searchs_replay(tmp_path: Path) -> None:
    code = """
        import time

        def react(switch):
            began_s, until_s = time.monotonic(), time.thread_time() + 0.6
            while switch == 7 and time.thread_time() < until_s:
                if time.monotonic() - began_s > 0.5:
                    sys.exit("the audit has outlasted its lease")
    """
    target = make_target(tmp_path / "toy", code) / "target.toml"
    target.write_text(target.read_text().replace("grace = 0.5", "grace = 5"))
    replayer = Replayer(read_trace(failure(tmp_path, target, 4, "ring:80")))
    attempt = replayer.attempt(Subsequence(replayer.planner.numbers))
    assert attempt.violation or attempt.doubted_violation


def test_a_controller_that_only_spins_is_not_slowed(large: Any) -> None:
    assert speed_after(large, 0.5, is_still=True) == 1


def test_a_pause_of_winnows_is_a_freeze_only_if_it_is_long_on_the_slowed_clock(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    real = Fake(now_s=0.0)
    monkeypatch.setattr("winnow.testbed.system.poller.time", Fake(monotonic=lambda: real.now_s))
    with closing(Poller()) as poller:
        poller.core_waits = Fake(within=lambda *_: 0.0)  # type: ignore[assignment]
        poller.set_speed(SLOW_SPEED)
        frozen_s = []
        for pause_s in (1.0, 3.0):
            real.now_s += pause_s
            poller.keep_up()
            frozen_s.append(poller.stalls.frozen_s)
        assert frozen_s == [0, 3] and poller.now_s == pytest.approx(4 * SLOW_SPEED)


def test_the_clocks_of_an_election_that_is_being_decided_are_left_alone(large: Any) -> None:
    large.policy.orders.timers = ["an order"]
    assert speed_after(large, 0.5) == 1


def test_a_small_network_is_never_slowed(large: Any) -> None:
    large.topology.switches = range(16)
    assert speed_after(large, 0.5) == 1


def test_no_run_is_slowed_unless_it_asks(large: Any) -> None:
    large.options = Options()
    assert speed_after(large, 0.5) == 1


@pytest.fixture
def bench() -> Iterator[Bench]:
    with closing(Bench()) as bench:
        yield bench


_WORK = """import time
began = time.monotonic(), time.time()
until_s = time.thread_time() + 0.3
while time.thread_time() < until_s: pass
print(max(time.monotonic() - began[0], time.time() - began[1]))
"""


def test_a_program_and_winnow_lose_the_same_time_and_the_run_is_not_in_real_time(
    bench: Bench,
) -> None:
    bench.clock.start()
    process, poller = bench.start(sys.executable, "-c", _WORK), bench.poller
    bench.clock.set_common_speed(SLOW_SPEED)
    assert poller.skipped_s > 0
    began_s, began_real_s = poller.tick(), poller.real_s
    its_s, skipped_s = float(bench.finish(process)), poller.skipped_s
    winnows_s, real_s = poller.tick() - began_s, poller.real_s - began_real_s
    assert 0.3 * SLOW_SPEED * 0.9 < its_s < winnows_s < real_s / 2 + skipped_s


def test_a_run_in_real_time_is_not_slowed(bench: Bench) -> None:
    bench.clock.start(real_time=True, sets_speeds=True)
    process = bench.start(sys.executable, "-c", _WORK)
    bench.clock.set_common_speed(SLOW_SPEED)
    assert float(bench.finish(process)) >= 0.3 and bench.poller.skipped_s == 0
