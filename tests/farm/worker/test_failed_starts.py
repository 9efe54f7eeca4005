"""A build that fails to start now and then passes no campaign, and a sick worker fails none."""

import asyncio
import socket
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec
import pytest
from msgspec.structs import replace

from tests.farm.store.memory import MemoryStorage
from tests.farm.worker.test_performer import _performer, _permit
from tests.night.toys import toy_target
from winnow.farm.jobs import Campaign, CampaignPlan
from winnow.farm.messages import Failed, Fuzz, Fuzzed, Outcome, Task
from winnow.farm.worker import child
from winnow.farm.worker.child_handle import ChildHandle
from winnow.farm.worker.child_requests import ChildAnswer
from winnow.farm.worker.performer import SandboxedPerformer
from winnow.farm.worker.sandbox import Sandbox
from winnow.farm.worker.spare import Spare
from winnow.fuzz.campaign import fuzz
from winnow.night.book import unpack
from winnow.night.shift import ShiftCounts
from winnow.testbed.errors import StartError
from winnow.testbed.settling import settle
from winnow.trace.events import Summary
from winnow.trace.outcome import Reason, RunOutcome
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology

ONE, OTHER = Target("one", ("true",)), Target("other", ("true",))
KINDS: dict[str, dict[str, Any]] = {
    "campaign": {},
    "counted night": {"book": "0" * 64, "seconds": 60},
    "timed night": {"book": "0" * 64, "seconds": 0, "is_one_run": False},
}


def _outcomes(targets: Sequence[Target], folder: Path, kind: str = "campaign") -> list[Outcome]:
    """One worker gets a job for each of these targets, one after the other."""

    async def work() -> list[Outcome]:
        blobs = MemoryStorage().blobs
        performer, outcomes = _performer(blobs, folder), []
        try:
            for job, target in enumerate(targets):
                plan = msgspec.msgpack.encode(CampaignPlan(target, load_topology("ring:4")))
                fuzzing = Fuzz(Campaign(await blobs.put(plan), 1, 100), **KINDS[kind])
                outcome = await performer.perform(Task("task", str(job), fuzzing, 120), _permit)
                if isinstance(outcome, Fuzzed) and outcome.unjudged and fuzzing.book:
                    counts = unpack(await blobs.get(outcome.lesson or ""), ShiftCounts)
                    assert (counts.runs, counts.unfinished, counts.unfinished_at_start) == (0, 1, 1)
                outcomes.append(outcome)
        finally:
            await performer.close()
        return outcomes

    return asyncio.run(work())


@pytest.mark.parametrize("kind", KINDS)
def test_a_start_that_fails_counts_if_the_same_worker_then_starts_the_build(
    tmp_path: Path, kind: str
) -> None:
    toy = load_target(toy_target(tmp_path / "toy"))
    once = f'mkdir {tmp_path / "once"} && echo no luck && exit 2; exec "$@"'
    target = replace(toy, command=("sh", "-c", once, "sh", *toy.command))
    (outcome,) = _outcomes([target], tmp_path, kind)
    if isinstance(outcome, Failed):
        assert "Warning: " in outcome.reason  # of a stall of this machine
    else:
        assert isinstance(outcome, Fuzzed) and "no luck" in outcome.unjudged
        assert not outcome.unjudged.startswith("at the start")  # or its machine could be excused


def _endings(
    starts: str, targets: list[Target], folder: Path, monkeypatch: pytest.MonkeyPatch
) -> str:
    """A start goes well (+), fails (x), fails under load (l), keeps no switch (d), or is cut off
    (c). A task is clean (+), has no verdict (?), or fails, so that its run is made again (F).
    """
    left = list(starts)

    def start(*given: Any) -> Summary:
        how = left.pop(0)
        if how == "c":
            raise asyncio.CancelledError
        if how in "xl":
            raise StartError("it exited", Reason.FAILED_START if how == "x" else Reason.OVERLOADED)
        given[4].write_bytes(b"its trace")
        deaf = RunOutcome(Reason.DISCONNECTED, "at the start, no switch", is_at_start=True)
        return Summary(100, 1, 1, 0, 0, obstacle=deaf if how == "d" else None)

    async def ask(_self: ChildHandle, request: Any, _limit_s: float) -> ChildAnswer:
        return child.Child(folder)._answer(request)

    monkeypatch.setattr(child, "fuzz", start)
    monkeypatch.setattr(child, "_expect_a_burst", lambda _events: True)
    monkeypatch.setattr(ChildHandle, "ask", ask)
    ended = "".join(
        "F" if not isinstance(each, Fuzzed) else "+" if each.is_clean else "?"
        for each in _outcomes(targets, folder)
    )
    assert not left
    return ended


@pytest.mark.parametrize(
    ("starts", "targets", "expected"),
    [
        ("xxx+", [ONE], "?"),
        ("xd+", [ONE], "?"),
        ("xxxx" + "x" + "+", [ONE] * 3, "FF+"),
        ("xxxx" + "+" + "x+", [ONE] * 3, "F+?"),
        ("xxxx" + "x+x", [ONE, OTHER], "F?"),
        ("xxxx" + "x++" + "+", [ONE, OTHER, OTHER], "FF+"),
        ("xddd" + "+", [ONE] * 2, "F+"),
        ("l" + "+", [ONE] * 2, "F+"),
    ],
    ids=[
        "a build that seldom starts",
        "a build that fails in two ways",
        "a sick worker that recovers",
        "a bad build on a worker that has recovered",
        "a bad build after one that never starts",
        "a worker that recovers just as a new build comes",
        "a worker that is sick in two ways",
        "an overloaded machine",
    ],
)
def test_but_not_if_the_worker_is_sick_or_its_machine_is_busy(
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    starts: str,
    targets: list[Target],
    expected: str,
) -> None:
    assert _endings(starts, targets, tmp_path, monkeypatch) == expected


@pytest.mark.xfail(strict=True, reason="a sick worker that recovers gives the very same starts")
def test_four_failed_starts_in_a_row_count_against_a_build_too(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    assert "?" in _endings("xxxx+", [ONE] * 2, tmp_path, monkeypatch)


@pytest.mark.xfail(strict=True, reason="nothing is noted until the build has been started again")
def test_a_failed_start_counts_though_its_task_is_cut_off_before_the_next_start(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    perform = SandboxedPerformer.perform

    async def perform_until_stopped(*given: Any) -> Outcome:
        with suppress(asyncio.CancelledError):
            return await perform(*given)
        return Failed("it was stopped", "worker")

    monkeypatch.setattr(SandboxedPerformer, "perform", perform_until_stopped)
    assert "?" in _endings("xc+", [ONE] * 2, tmp_path, monkeypatch)


def test_no_start_fails_because_a_waiting_sandbox_shows_a_folder_that_was_replaced(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("winnow.farm.worker.performer._FRESH_FOR_S", 0, raising=False)
    runtime, folder = tmp_path / "runtime", tmp_path / "worker"
    runtime.mkdir()
    folder.mkdir()
    sandbox = Sandbox("bubblewrap", (), folder, readable=(runtime,))
    monkeypatch.setattr("tests.farm.worker.test_performer.Sandbox", lambda *_: sandbox)
    target = Target("test", ("sh", "-c", f"cat {runtime}/library; exit 2"))
    take = Spare.take

    async def take_after_an_upgrade(spare: Spare) -> ChildHandle:
        taken = await take(spare)
        if not (runtime / "library").exists():
            runtime.rmdir()
            runtime.mkdir()
            (runtime / "library").write_text("it is there\n")
        return taken

    monkeypatch.setattr(Spare, "take", take_after_an_upgrade)
    (outcome,) = _outcomes([target], folder)
    assert isinstance(outcome, Failed) and "it is there" in outcome.reason


def test_in_a_shared_network_a_start_is_lost_if_another_program_takes_the_port(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setenv("WINNOW_NETWORK", "shared")
    require_alive, other = settle._require_alive, socket.socket()

    def take_the_port(testbed: Any) -> None:
        port, *_ = testbed.addresses.ports_of(testbed.machines[0].main.id)
        other.bind(("127.0.0.1", port))
        other.listen()
        require_alive(testbed)

    monkeypatch.setattr(settle, "_require_alive", take_the_port)
    with other, pytest.raises(StartError, match="another program has taken") as failure:
        fuzz(Target("test", ("false",)), load_topology("ring:4"), 1, 0, None)
    assert failure.value.outcome.ending == "lost"


def test_but_its_own_dying_process_is_no_other_program(monkeypatch: pytest.MonkeyPatch) -> None:
    """A process that is ending shows no descriptors, and may still hold its port."""
    monkeypatch.setenv("WINNOW_NETWORK", "shared")
    listens = (
        "import socket, sys, time; own = socket.create_server(('127.0.0.1', int(sys.argv[1])))"
    )
    command = ("{python}", "-c", f"{listens}; time.sleep(1000)", "{openflow_port}")

    def fail_once_it_listens(_testbed: Any) -> None:
        raise StartError("another replica has exited")

    monkeypatch.setattr(settle, "_require_alive", fail_once_it_listens)
    monkeypatch.setattr("winnow.testbed.channels.shared_wiring.sockets_of", lambda _pid: ())
    with pytest.raises(StartError, match="another replica") as failure:
        fuzz(Target("test", command), load_topology("ring:4"), 1, 0, None)
    assert "another program" not in str(failure.value)
