"""A run in which the controller hung must not be made again until it passes."""

import asyncio
import dataclasses
import os
import signal
import sys
from pathlib import Path
from typing import Any

import pytest

from tests.fixes import scripted
from tests.minimize.toy import make_target
from tests.night.hanging import never_restarted
from winnow.farm.model.jobs import CampaignPlan
from winnow.farm.worker import child, child_requests
from winnow.farm.worker.child_handle import CHILD, ChildFailedError, ChildHandle
from winnow.farm.worker.sandbox import Sandbox
from winnow.testbed.health.spinning import SpinWatch
from winnow.testbed.run import Run
from winnow.testbed.settling.strain import Strain
from winnow.testbed.system.idleness import are_stopped
from winnow.trace.file import parse_trace
from winnow.trace.outcome import Reason
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology


def test_an_endless_loop_that_a_restart_has_ended_is_not_put_down_to_the_machine(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    code = """
    def react(switch):
        if not os.path.exists("spun"):
            open("spun", "w").close()
            while True:
                pass
    """
    weights = "[fuzz]\nweights = { drop = 0, hold = 0, controller-pause = 0, partition = 0 }\n"
    settings = make_target(tmp_path / "toy", code) / "target.toml"
    settings.write_text(settings.read_text() + weights)
    monkeypatch.setattr(Strain, "trouble", None)  # however busy this machine is
    monkeypatch.setattr(child, "_expect_a_burst", lambda _events: True)
    plan = CampaignPlan(load_target(settings), load_topology("ring:4"))
    worker = child.Child(tmp_path)
    answer = worker._answer(child_requests.RunFuzzer(plan, 1, 600))
    assert answer.outcome.ending == "unknown" and not answer.file, answer.outcome
    assert parse_trace(answer.trace or b"").summary.outcome.reason is Reason.HANG


def test_an_endless_loop_that_outlasts_a_pause_is_not_put_down_to_the_machine(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    code = """
    def react(switch):
        while True:
            pass
    """
    weights = "drop = 0, hold = 0, controller-crash = 0, controller-pause = 0, partition = 0"
    settings = make_target(tmp_path / "toy", code) / "target.toml"
    settings.write_text(f"{settings.read_text()}[fuzz]\nweights = {{ {weights} }}\n")
    stop = Run.stop

    def stop_as_if_once_frozen(self: Run) -> Strain:
        strain = stop(self)
        stalls = strain.stalls._replace(frozen_s=3.0)
        return dataclasses.replace(strain, stalls=stalls, is_controller_starved=False)

    monkeypatch.setattr(Run, "stop", stop_as_if_once_frozen)
    monkeypatch.setattr(child, "_expect_a_burst", lambda _events: True)
    plan = CampaignPlan(load_target(settings), load_topology("ring:4"))
    answer = child.Child(tmp_path)._answer(child_requests.RunFuzzer(plan, 1, 100))
    assert answer.outcome.ending == "unknown", answer.outcome


@pytest.mark.parametrize("is_crowded", [True, False])
def test_a_busy_spell_that_passes_is_made_again_if_others_have_crowded_its_machine(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_crowded: bool
) -> None:
    """A replica that waits for a core looks just as busy as this one."""
    seen, are_idle = tmp_path / "seen", SpinWatch.are_idle
    code = f"""
    def react(switch):
        while not os.path.exists({str(seen)!r}):
            pass
    """

    def end_the_spell_once_it_is_seen(self: SpinWatch, *arguments: Any) -> bool:
        if self.doubt:
            seen.touch()
        return are_idle(self, *arguments)

    monkeypatch.setattr(SpinWatch, "are_idle", end_the_spell_once_it_is_seen)
    plan = CampaignPlan(never_restarted(tmp_path, code), load_topology("ring:4"))
    monkeypatch.setattr(Strain, "is_by_others", is_crowded)
    monkeypatch.setattr(child, "_expect_a_burst", lambda _events: True)
    answer = child.Child(tmp_path)._answer(child_requests.RunFuzzer(plan, 1, 100))
    assert answer.outcome.ending == ("lost" if is_crowded else "unknown"), answer.outcome


_TRIPPING = {
    "exits with 127": ("one-master", "test ! -e harm || no-such-program"),
    "exits with 126": ("one-master", "test ! -e harm || ./harm"),
    "raises": ("rules.py:raising", "true"),
    "loops": ("rules.py:looping", "true"),
}
_RULES = """
import os

def raising(network):
    return {}["harm"] if os.path.exists(HARM) else None

def looping(network):
    while os.path.exists(HARM):
        open(HARM + ".seen", "w").close()
"""


def _tripping(folder: Path, how: str, load: str = "pass") -> child_requests.RunFuzzer:
    """The fuzzing of a controller whose invariant goes wrong once a port has changed."""
    invariant, script = _TRIPPING[how]
    harm = f"open('harm', 'w'); open({str(folder / 'harm')!r}, 'w')"
    tables = f'[[invariant]]\nname = "own"\ncommand = ["sh", "-c", "{script}"]'
    settings = {"invariant": invariant, "tables": tables, "top": 'files = ["rules.py"]'}
    load = harm if load == "harm" else load
    toy = scripted.build(folder / "toy", harm, load=load, grace=5, **settings)
    (toy / "rules.py").write_text(f"HARM = {str(folder / 'harm')!r}{_RULES}")
    plan = CampaignPlan(load_target(toy / "target.toml"), load_topology("ring:4"))
    return child_requests.RunFuzzer(plan, 1, 2000)


@pytest.mark.parametrize("how", ["exits with 127", "exits with 126", "raises"])
@pytest.mark.parametrize("load", ["pass", "harm"], ids=["in mid-run", "or the start has failed"])
def test_an_invariant_that_trips_may_have_met_a_bug(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, how: str, load: str
) -> None:
    monkeypatch.setattr(child, "_expect_a_burst", lambda _events: True)
    answer = child.Child(tmp_path)._answer(_tripping(tmp_path, how, load))
    assert "invariant" in answer.outcome.detail and answer.outcome.reason is Reason.INVARIANT_FAILED
    assert answer.outcome.is_at_start == (load == "harm")


@pytest.mark.parametrize("end", ["its limit", "its watchdog", "but not if it was paused"])
def test_an_invariant_that_never_returns_may_have_met_a_bug(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, end: str
) -> None:
    """The limit is made to run out once the invariant has begun to loop."""
    request, real_wait = _tripping(tmp_path, "loops"), asyncio.wait
    program = f"""if True:
        import os, signal, threading, time
        import {CHILD[-1]} as child

        def give_up():
            while not os.path.exists({str(tmp_path / "harm.seen")!r}):
                time.sleep(0.05)
            child.LONGEST_BURST_S = 0.01
            child._expect_a_burst(0)

        if {end == "its watchdog"}:
            threading.Thread(target=give_up, daemon=True).start()
        child.main()
    """

    async def ask() -> None:
        command = [sys.executable, "-c", program, CHILD[-1]]
        handle = await ChildHandle.open(Sandbox("none", (), tmp_path), command)

        async def wait(tasks: Any, timeout: float | None = None) -> Any:
            if timeout != 300 or end == "its watchdog":
                return await real_wait(tasks, timeout=timeout)
            while not ((tmp_path / "harm.seen").exists() or tasks[0].done()):
                await asyncio.sleep(0.05)
            while "paused" in end and handle.pid and not are_stopped([handle.pid]):
                os.kill(handle.pid, signal.SIGSTOP)
                await asyncio.sleep(0.05)
            return None

        monkeypatch.setattr(asyncio, "wait", wait)
        await handle.ask(request, 300)

    with pytest.raises(ChildFailedError) as failure:
        asyncio.run(ask())
    assert bool(failure.value.outcome) == ("paused" not in end), failure.value
