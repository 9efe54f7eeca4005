import asyncio
import math
import shutil
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import msgspec
import pytest
from msgspec.structs import replace

from bench.corpus import make_case
from tests.farm.brittle import CRASHES_ONCE_CONNECTED
from tests.farm.storage.access.memory import MemoryStorage
from tests.minimize.test_certificate import CLAIM, LOGS, batch
from winnow.builds import bundles
from winnow.builds.store import INSTALLS_VARIABLE
from winnow.diagnosis.diagnose import diagnose
from winnow.diagnosis.record import Diagnosis, first_guess_in
from winnow.farm.messages import (
    Audit,
    Audited,
    Failed,
    Fuzz,
    Fuzzed,
    Outcome,
    Replay,
    Replayed,
    Survey,
    Surveyed,
    Task,
)
from winnow.farm.model.jobs import Campaign, CampaignPlan, Receipt
from winnow.farm.storage.access.interface import Blobs
from winnow.farm.worker import child
from winnow.farm.worker.child_handle import ChildFailedError, ChildHandle
from winnow.farm.worker.child_requests import ChildAnswer, NextRun, RunFuzzer
from winnow.farm.worker.children import Children
from winnow.farm.worker.control import Controls
from winnow.farm.worker.installer import Installer
from winnow.farm.worker.meter import Meter
from winnow.farm.worker.outbox import Outbox
from winnow.farm.worker.performer import SandboxedPerformer
from winnow.farm.worker.sandbox import Sandbox
from winnow.fuzz.campaign import fuzz
from winnow.minimize.certificate import build_result
from winnow.replay.attempt import Subsequence
from winnow.testbed.errors import StartError
from winnow.testbed.processes.memory import MemoryWatch
from winnow.trace.events import Input, Summary
from winnow.trace.file import encode_trace, parse_trace
from winnow.trace.outcome import Reason, RunOutcome
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.declarations import DeclaredInput
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology_file import load_topology


async def _permit() -> float:
    return math.inf


def _performer(blobs: Blobs, folder: Path) -> SandboxedPerformer:
    async def offer(campaign: str, trace: str) -> None:
        return None

    sandbox, outbox = Sandbox("none", (), folder), Outbox(folder / "outbox", blobs, offer)
    installer = Installer(sandbox, blobs, False)
    return SandboxedPerformer(sandbox, installer, blobs, outbox, folder, "me", Meter())


async def _fuzz(command: str, folder: Path, limit_s: float = 120, **shift: Any) -> Outcome:
    blobs = MemoryStorage().blobs
    performer = _performer(blobs, folder)
    plan = CampaignPlan(Target("test", ("sh", "-c", command)), load_topology("ring:4"))
    campaign = Campaign(await blobs.put(msgspec.msgpack.encode(plan)), seed=1, events=100)
    try:
        return await performer.perform(
            Task("task", "job", Fuzz(campaign, **shift), limit_s), _permit
        )
    finally:
        await performer.close()


def _fuzz_in_this_process(
    monkeypatch: pytest.MonkeyPatch, folder: Path, fuzz: Callable[..., Summary]
) -> None:
    async def ask(_self: ChildHandle, request: Any, _limit_s: float) -> ChildAnswer:
        return child.Child(folder)._answer(request)

    monkeypatch.setattr(child, "fuzz", fuzz)
    monkeypatch.setattr("winnow.night.shift.fuzz", fuzz)
    monkeypatch.setattr(child, "_expect_a_burst", lambda _events: True)
    monkeypatch.setattr(ChildHandle, "ask", ask)
    monkeypatch.setattr(Controls, "require_health", lambda _self: asyncio.sleep(0))


def test_a_build_that_never_keeps_a_switch_on_this_worker_is_left_to_the_others(
    tmp_path: Path,
) -> None:
    listen = "import socket; s = socket.create_server(('', {openflow_port}))"
    hang_up = "[s.accept()[0].close() for _ in iter(int, 1)]"
    outcome = asyncio.run(_fuzz(f'{{python}} -c "{listen}; {hang_up}"', tmp_path))
    assert isinstance(outcome, Failed) and outcome.is_failed_start, outcome
    assert outcome.reason.startswith("at the start")


def test_a_replay_runs_with_its_study_and_also_if_that_is_lost_or_unreadable(
    tmp_path: Path,
) -> None:
    case = make_case("lost-update", 1, "small", tmp_path)

    async def replay_with_each() -> list[Outcome]:
        blobs = MemoryStorage().blobs
        performer, trace = _performer(blobs, tmp_path), await blobs.put(case.path)
        try:
            surveyed = await performer.perform(Task("task", "job", Survey(trace), 120), _permit)
            assert isinstance(surveyed, Surveyed) and surveyed.study
            studies = (surveyed.study, "0" * 64, await blobs.put(b"of another version"))
            replays = {each: Replay(trace, 0, Subsequence(()), False, each) for each in studies}
            return [
                await performer.perform(Task("task", job, replay, 120), _permit)
                for job, replay in replays.items()
            ]
        finally:
            await performer.close()

    assert [type(each) for each in asyncio.run(replay_with_each())] == [Replayed] * 3


def test_a_bundle_that_was_cleared_away_between_two_replays_is_fetched_again(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv(INSTALLS_VARIABLE, str(tmp_path / "installs"))
    (tmp_path / "build").mkdir()
    bundle = bundles.pack_bundle(tmp_path / "build")
    target = Target("test", ("{python}", "-c", CRASHES_ONCE_CONNECTED), bundle=bundle)
    fuzz(target, load_topology("ring:4"), 1, 100, tmp_path / "found")

    async def replay_twice() -> list[Outcome]:
        blobs = MemoryStorage().blobs
        await blobs.put(bundles.archive_of(bundle))
        bundles.archive_of(bundle).unlink()  # a worker keeps none
        replay = Replay(await blobs.put(tmp_path / "found"), 0, Subsequence(()), False)
        performer, outcomes = _performer(blobs, tmp_path), []
        try:
            for _ in range(2):
                shutil.rmtree(bundles.unpacked_folder(bundle), ignore_errors=True)
                outcomes.append(await performer.perform(Task("task", "job", replay, 120), _permit))
        finally:
            await performer.close()
        return outcomes

    outcomes = asyncio.run(replay_twice())
    assert [type(each) for each in outcomes] == [Replayed] * 2, outcomes


def test_a_job_with_the_id_of_one_that_a_restore_dropped_gets_its_own_trace(tmp_path: Path) -> None:
    cases = [make_case("lost-update", seed, "small", tmp_path) for seed in (1, 2)]

    async def survey(*jobs: str) -> list[bytes]:
        blobs = MemoryStorage().blobs
        performer, outlines = _performer(blobs, tmp_path), []
        try:
            for job, case in zip(jobs, cases, strict=True):
                task = Task("task", job, Survey(await blobs.put(case.path)), 120)
                surveyed = await performer.perform(task, _permit)
                assert isinstance(surveyed, Surveyed)
                outlines.append(surveyed.outline)
        finally:
            await performer.close()
        return outlines

    assert len(set(asyncio.run(survey("job", "job")))) == 2


@pytest.mark.parametrize("is_taken", [True, False])
def test_a_campaign_that_is_stopped_while_it_hands_in_a_failure_ends_if_it_can(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_taken: bool
) -> None:
    receipt = Receipt("trace", "its job")

    async def stopped_by_its_own_failure() -> Outcome:
        async def send(*_given: object) -> Receipt:
            fuzzing.cancel()
            await asyncio.sleep(0.05 if is_taken else math.inf)
            return receipt

        monkeypatch.setattr(Outbox, "send", send)
        fuzzing = asyncio.create_task(_fuzz(f'{{python}} -c "{CRASHES_ONCE_CONNECTED}"', tmp_path))
        return await fuzzing

    outcome = asyncio.run(stopped_by_its_own_failure())
    assert isinstance(outcome, Fuzzed)
    assert (outcome.receipt, outcome.is_undelivered) == (
        (receipt, False) if is_taken else (None, True)
    )


def test_a_shift_whose_worker_is_wanted_for_a_search_still_reports_its_runs(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def stopped_by_its_own_failure() -> Outcome:
        async def send(*_given: object) -> Receipt:
            fuzzing.cancel()
            await asyncio.sleep(0.05)
            return Receipt("trace", "its job")

        monkeypatch.setattr(Outbox, "send", send)
        command = f'{{python}} -c "{CRASHES_ONCE_CONNECTED}"'
        fuzzing = asyncio.create_task(_fuzz(command, tmp_path, book="0" * 64, seconds=3600))
        return await fuzzing

    outcome = asyncio.run(stopped_by_its_own_failure())
    assert isinstance(outcome, Fuzzed) and outcome.lesson and not outcome.unjudged


def test_a_controller_that_does_not_start_is_blamed_with_its_last_words(tmp_path: Path) -> None:
    outcome = asyncio.run(_fuzz("echo no such option; exit 2", tmp_path))
    assert isinstance(outcome, Failed)
    assert (outcome.blame, "no such option" in outcome.reason) == ("task", True)


def test_a_task_that_hangs_is_stopped_and_its_scratch_is_cleared(tmp_path: Path) -> None:
    outcome = asyncio.run(_fuzz("while :; do :; done", tmp_path, limit_s=2))
    assert isinstance(outcome, Fuzzed) and "was stopped" in outcome.unjudged
    assert not list((tmp_path / "scratch").iterdir())


def test_a_disk_that_was_full_for_a_while_is_not_blamed_on_the_job(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    full, seen = tmp_path / "full", tmp_path / "seen"

    def disk_usage(_: object) -> SimpleNamespace:
        if not full.exists():
            return SimpleNamespace(free=2**40)
        seen.touch()
        return SimpleNamespace(free=0)

    monkeypatch.setattr(shutil, "disk_usage", disk_usage)
    command = f"touch {full}; until [ -e {seen} ]; do :; done; rm {full}; exit 1"
    with pytest.raises(OSError, match="nearly full"):
        asyncio.run(_fuzz(command, tmp_path))


def test_a_sound_result_is_rejected_if_it_would_join_the_wrong_bug(tmp_path: Path) -> None:
    shown = parse_trace(build_result(CLAIM, LOGS))
    original = replace(shown, header=replace(shown.header, run_id=CLAIM.original.run_id))

    async def objection_to(diagnosis: Diagnosis | None) -> str:
        claim, logs = batch("mhhmh", diagnosis)
        blobs = MemoryStorage().blobs
        performer, trace = _performer(blobs, tmp_path), await blobs.put(encode_trace(original))
        audit = Audit(trace, await blobs.put(build_result(claim, logs)), certificate=claim)
        try:
            outcome = await performer.perform(Task("task", "job", audit, 120), _permit)
        finally:
            await performer.close()
        assert isinstance(outcome, Audited)
        return outcome.objection

    assert not asyncio.run(objection_to(diagnose(shown)))
    assert "another diagnosis" in asyncio.run(objection_to(Diagnosis("loop", "another")))


def test_a_campaign_that_outgrows_its_trace_says_so_and_does_not_claim_to_be_clean(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Other machines would reject that claim, and take each honest worker for a liar."""

    def end_early(*given: Any) -> Summary:
        given[4].write_bytes(b"all that there was room for")
        return Summary(60, 1, 1, 0, 0)

    _fuzz_in_this_process(monkeypatch, tmp_path, end_early)
    outcome = asyncio.run(_fuzz("true", tmp_path))
    assert isinstance(outcome, Fuzzed) and not outcome.is_clean
    assert "room for only 60 of its 100 events" in outcome.unjudged


def test_the_diagnosis_that_came_with_a_failure_is_worked_out_again(tmp_path: Path) -> None:
    recorded = make_case("lost-update", 1, "small", tmp_path).path
    true = first_guess_in(parse_trace(recorded.read_bytes()).attachments)
    assert true is not None

    async def objections_to(*guesses: Diagnosis) -> list[bool]:
        blobs = MemoryStorage().blobs
        performer, trace = _performer(blobs, tmp_path), await blobs.put(recorded)
        tasks = [Task("task", "job", Audit(trace, trace, first_guess=it), 120) for it in guesses]
        try:
            outcomes = [await performer.perform(task, _permit) for task in tasks]
        finally:
            await performer.close()
        return [bool(each.objection) for each in outcomes if isinstance(each, Audited)]

    false = replace(true, harm="another"), replace(true, processes=("another",))
    assert asyncio.run(objections_to(true, *false)) == [False, True, True]


@pytest.mark.parametrize(
    ("line", "is_offered"),
    [
        (Line("run", replica=0, command=("reload", "{pid}")), True),
        (Line("run", replica=0, command=("evil",)), False),
        (Line("invoke", replica=0, name="poke", arguments=(("how", "22"),)), True),
        (Line("invoke", replica=0, name="poke", arguments=(("how", "22; evil"),)), False),
        (Line("invoke", replica=0, name="poke", host="h1"), True),
        (Line("invoke", replica=0, name="poke", host="h1; evil"), False),
    ],
)
def test_a_fuzzers_trace_is_searched_only_if_its_target_offers_all_its_commands(
    line: Line, is_offered: bool, tmp_path: Path
) -> None:
    poke = DeclaredInput("poke", ("sh", "-c", "echo {how}"), arguments={"how": (22, 23)})
    target = Target("test", ("{python}", "-c", CRASHES_ONCE_CONNECTED), inputs=(poke,))
    target = replace(target, fuzz_commands=(("reload", "{pid}"),))
    fuzz(target, load_topology("ring:4"), 1, 100, tmp_path / "found")
    found = parse_trace((tmp_path / "found").read_bytes())
    added = Input(found.records[-1].time_us, 0, line, None, True)
    summary = replace(found.summary, inputs=1, events=found.summary.events + 1)
    data = encode_trace(replace(found, records=[*found.records, added], summary=summary))

    async def survey() -> Outcome:
        blobs = MemoryStorage().blobs
        performer, trace = _performer(blobs, tmp_path), await blobs.put(data)
        try:
            return await performer.perform(Task("task", "job", Survey(trace), 120), _permit)
        finally:
            await performer.close()

    outcome = asyncio.run(survey())
    if is_offered:
        assert isinstance(outcome, Surveyed), outcome
    else:
        assert isinstance(outcome, Failed) and "no fuzzer made this trace" in outcome.reason


@pytest.mark.parametrize("shift", [{}, {"book": "0" * 64, "seconds": 60, "is_one_run": True}])
@pytest.mark.parametrize(
    ("why", "reason"),
    [
        ("at the start, the controller was starved of CPU", Reason.OVERLOADED),
        ("after input 0, the controller was starved of CPU", Reason.OVERLOADED),
        ("after input 0, replica 0 reads nothing", Reason.HANG),
    ],
)
def test_a_single_run_that_its_machine_has_spoilt_is_made_again(
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    shift: dict[str, Any],
    why: str,
    reason: Reason,
) -> None:
    def spoilt(*given: Any) -> Summary:
        given[4].write_bytes(b"its trace")
        return Summary(5, 1, 1, 0, 0, obstacle=RunOutcome(reason, why))

    _fuzz_in_this_process(monkeypatch, tmp_path, spoilt)
    outcome = asyncio.run(_fuzz("true", tmp_path, **shift))
    if reason is Reason.HANG:
        assert isinstance(outcome, Fuzzed) and outcome.unjudged == why
    else:
        assert outcome == Failed(f"no verdict: {why}", "task")


@pytest.mark.parametrize(
    ("ending", "unfinished"), [("kill -9 $$", 0), ("exit 137", 0), ("exit 1", 1)]
)
def test_a_run_is_not_held_against_the_controller_if_somebody_has_killed_the_child(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, ending: str, unfinished: int
) -> None:
    """A sandbox passes a kill on as 137, and the watchdog for a hang exits with 1."""
    answers = iter([ChildAnswer(has_more_runs=True)])

    async def ask(_self: object, request: Any, _limit_s: float) -> ChildAnswer:
        if not isinstance(request, NextRun):
            return next(answers, ChildAnswer())
        dying = ["sh", "-c", f"head -c 1 > /dev/null; {ending}"]
        return await (await ChildHandle.open(Sandbox("none", (), tmp_path), dying)).ask(
            request, 120
        )

    monkeypatch.setattr(MemoryWatch, "has_run_out", False)
    monkeypatch.setattr(Children, "ask", ask)
    outcome = asyncio.run(_fuzz("true", tmp_path, book="", seconds=60, is_one_run=False))
    assert isinstance(outcome, Fuzzed) and outcome.outcomes.count("unknown", "lost") == 1
    assert outcome.outcomes.count("unknown") == unfinished


@pytest.mark.parametrize(("ending", "is_excused"), [("kill -9 $$", True), ("exit 1", False)])
def test_a_replay_whose_child_somebody_has_killed_is_not_held_against_a_build(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, ending: str, is_excused: bool
) -> None:
    async def load(*_: object) -> None:
        dying = ["sh", "-c", f"head -c 1 > /dev/null; {ending}"]
        await (await ChildHandle.open(Sandbox("none", (), tmp_path), dying)).ask(NextRun(), 120)

    async def replay() -> Outcome:
        performer = _performer(MemoryStorage().blobs, tmp_path)
        work = Replay("0" * 64, 0, Subsequence(()), keep_log=True, is_whole=True)
        try:
            return await performer.perform(Task("task", "job", work, 120), _permit)
        finally:
            await performer.close()

    monkeypatch.setattr(MemoryWatch, "has_run_out", False)
    monkeypatch.setattr(SandboxedPerformer, "_load", load)
    outcome = asyncio.run(replay())
    if is_excused:
        assert isinstance(outcome, Replayed) and outcome.attempt.outcome == "inconclusive"
        assert outcome.attempt.has_run and not outcome.attempt.is_unknown
    else:
        assert isinstance(outcome, Failed) and outcome.blame == "task"


@pytest.mark.parametrize(("ending", "objects"), [("kill -9 $$", False), ("exit 1", True)])
def test_a_kill_of_the_child_is_no_objection_to_the_file_that_it_was_checking(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, ending: str, objects: bool
) -> None:
    dying, open_child = ["sh", "-c", f"head -c 1 > /dev/null; {ending}"], ChildHandle.open

    async def audit() -> Outcome:
        blobs = MemoryStorage().blobs
        performer, file = _performer(blobs, tmp_path), await blobs.put(b"a file")
        try:
            return await performer.perform(Task("task", "job", Audit(file, file), 120), _permit)
        finally:
            await performer.close()

    monkeypatch.setattr(MemoryWatch, "has_run_out", False)
    monkeypatch.setattr(ChildHandle, "open", lambda sandbox: open_child(sandbox, dying))
    assert isinstance(asyncio.run(audit()), Audited if objects else Failed)


def test_a_restart_that_fails_in_the_middle_of_a_run_is_not_tried_again(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def wiped(*given: Any) -> Summary:
        given[6](0)
        raise StartError("`prepare` has failed")

    monkeypatch.setattr(child, "fuzz", wiped)
    monkeypatch.setattr(child, "_expect_a_burst", lambda _events: True)
    plan = CampaignPlan(Target("test", ("true",)), load_topology("ring:4"))
    answer = child.Child(tmp_path)._answer(RunFuzzer(plan, 1, 100))
    assert (answer.complaint, answer.outcome.detail) == (None, "`prepare` has failed")


@pytest.mark.parametrize(
    "answer", [ChildAnswer(outcome=RunOutcome(it)) for it in (Reason.HANG, Reason.FAILED_START)]
)
def test_a_run_that_a_damaged_bundle_has_spoilt_is_the_workers_failure(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, answer: ChildAnswer
) -> None:
    async def ask(*_given: object) -> ChildAnswer:
        return answer

    async def find_damage(_self: Installer) -> None:
        raise OSError("its disk had damaged the bundle")

    monkeypatch.setattr(ChildHandle, "ask", ask)
    monkeypatch.setattr(Installer, "require_undamaged", find_damage)
    with pytest.raises(OSError, match="damaged"):
        asyncio.run(_fuzz("true", tmp_path))


@pytest.mark.parametrize("error", [OSError("its disk is nearly full"), ChildFailedError("it died")])
def test_a_shift_reports_a_hang_though_its_disk_fills_up_later(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, error: Exception
) -> None:
    hung = ChildAnswer(outcome=RunOutcome(Reason.HANG, "it hung"))
    answers = iter([ChildAnswer(has_more_runs=True), hung, ChildAnswer()])  # the last is a control

    def no_room(*_given: object) -> int:
        raise OSError("its disk is nearly full")

    async def ask(_self: object, request: Any, _limit_s: float) -> ChildAnswer:
        if answer := next(answers, None):
            return answer
        monkeypatch.setattr(Sandbox, "require_room", no_room)
        raise error

    monkeypatch.setattr(Children, "ask", ask)
    outcome = asyncio.run(_fuzz("true", tmp_path, book="", seconds=60, is_one_run=False))
    assert isinstance(outcome, Fuzzed)
    assert (outcome.unjudged, outcome.outcomes.count("violated")) == ("it hung", 1)


def test_a_controller_stays_blamed_while_its_files_are_still_going(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def ask(_self: object, request: Any, _limit_s: float) -> ChildAnswer:
        if request.is_control:
            return ChildAnswer()
        free = iter([0, 0])
        monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=next(free, 2**40)))
        raise ChildFailedError("it filled the disk", Reason.DISK_FULL)

    monkeypatch.setattr(Children, "ask", ask)
    outcome = asyncio.run(_fuzz("true", tmp_path))
    assert isinstance(outcome, Fuzzed) and outcome.outcomes.runs == {Reason.BUILD_AT_FAULT: 1}
