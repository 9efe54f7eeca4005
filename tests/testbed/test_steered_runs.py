"""Steering neither makes nor hides a failure, and what comes only under it blames no build."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.testbed.processes.test_several_processes import target_of
from tests.testbed.toys import LINK_DOWN, RING, all_of, run, toy
from winnow.farm.model.jobs import doubt_about
from winnow.fuzz import campaign
from winnow.replay.driver import Replayer
from winnow.testbed.errors import StartError
from winnow.testbed.options import Options
from winnow.trace.events import StateChange, Summary, Trace
from winnow.trace.file import read_trace
from winnow.trace.outcome import STEERING_TROUBLE, Reason
from winnow.trace.seeds import STEERING, Seed, steering_seed_in
from winnow.trace.targets.target import HITLESS, Target

STEERED_RUN = 2  # a seed of the fuzzer
LOCAL = Options(watches_out_grace=True, settles_doubt=True)
ON_A_WORKER = Options(watches_out_grace=True, keeps_unfinished=True)
ONLY_IF_STEERED = f"'{STEERING}' in os.environ"


def process(name: str, code: str, more: str = "") -> str:
    code = f"import os, random, select, signal, socket, time\n{code}\nsignal.pause()"
    return (
        f"""[[process]]\nname = "{name}"\ncommand = ["{{python}}", "-Sc", '''{code}''']\n{more}"""
    )


def steered_by(seed: int) -> dict[str, object]:
    return {"do": "settle", "seeds": [{"name": STEERING, "values": [seed]}]}


def states_of(trace: Trace) -> list[str]:
    return [each.groups[0][1] for each in all_of(trace, StateChange) if each.name == "said"]


SAID = """state = [{ name = "said", pattern = 'said (?P<what>.+)' }]"""


@pytest.fixture
def target(tmp_path: Path) -> Target:
    return target_of(tmp_path, process("drawer", "print('said', random.random())", SAID))


def test_a_replay_draws_what_its_steered_recording_did_on_either_clock(
    tmp_path: Path, target: Target
) -> None:
    recording = run(tmp_path, target, steered_by(5), LINK_DOWN)
    for real_time in (False, True):
        Replayer(recording).attempt(log=tmp_path / "log", real_time=real_time)
        assert states_of(read_trace(tmp_path / "log")) == states_of(recording) != []
    assert states_of(run(tmp_path, target, steered_by(6))) != states_of(recording)


STORE = """
wire = socket.create_server(("127.0.0.1", {store_port}))
print("serving")
wire = wire.accept()[0]
while True:
    wire.sendall(wire.recv(9))
"""
# It asks once in each spell of its own thread's work, and says how long the answer took.
AGENT = """
import threading
def work(until_s):
    while time.monotonic() < until_s:
        os.urandom(999)
wire = socket.create_connection("{store_address}".split(":"))
for spell in range(6):
    (worker := threading.Thread(target=work, args=[(began_s := time.monotonic()) + 0.5])).start()
    wire.sendall(b"ping")
    wire.recv(9)
    print("said", time.monotonic() - began_s)
    worker.join()
    time.sleep(0.1)
    if spell == 2:
        print("started")
        time.sleep(5)
"""


def test_a_busy_process_holds_no_message_up_for_long_during_the_start_or_after_it(
    tmp_path: Path,
) -> None:
    store = process("store", STORE, 'ports = { store = "opaque" }\nready = { log = "serving" }')
    agent = process("agent", AGENT, f'needs = ["store"]\nready = {{ log = "started" }}\n{SAID}')
    patient = target_of(tmp_path, store, agent)
    patient = replace(patient, check=replace(patient.check, grace_s=30))
    trace = run(tmp_path, patient, steered_by(5), LINK_DOWN | {"wait": 10})
    took_s = [*map(float, states_of(trace))]
    assert len(took_s) == 6
    assert max(min(took_s[:3]), min(took_s[3:])) < 0.25  # a busy machine may delay some


def dying(folder: Path, condition: str, after_s: float = 3) -> Target:
    code = f"time.sleep({after_s})\nif {condition}:\n    os.abort()\nprint('up')"
    return target_of(folder, process("helper", code, "" if after_s else 'ready = { log = "up" }'))


def fuzzed(target: Target, out: Path, options: Options) -> Summary:
    summary = campaign.fuzz(target, RING, STEERED_RUN, 300, out, options)
    stored = read_trace(out)
    assert stored.header.is_steered_by_the_fuzzer and stored.summary.outcome == summary.outcome
    return summary


def test_a_failure_that_comes_only_under_steering_is_kept_and_has_no_verdict(
    tmp_path: Path,
) -> None:
    summary = fuzzed(dying(tmp_path, ONLY_IF_STEERED), tmp_path / "run.trace", LOCAL)
    assert summary.violation and summary.outcome.reason is Reason.UNCONFIRMED
    assert "steered" in summary.outcome.detail


def test_a_failure_that_comes_back_without_steering_fails_the_build(tmp_path: Path) -> None:
    summary = fuzzed(dying(tmp_path, "True"), tmp_path / "run.trace", LOCAL)
    assert summary.outcome.reason is Reason.VIOLATION


def test_another_failure_without_steering_fails_the_build_too_and_is_told(tmp_path: Path) -> None:
    build = dying(tmp_path, f"{ONLY_IF_STEERED} or os._exit(7)")
    summary = fuzzed(build, tmp_path / "run.trace", LOCAL)
    assert summary.outcome.reason is Reason.VIOLATION and "status 7" in summary.warnings[0]


def test_a_worker_leaves_the_doubt_about_a_steered_failure_to_its_search(tmp_path: Path) -> None:
    summary = fuzzed(dying(tmp_path, "True"), tmp_path / "run.trace", ON_A_WORKER)
    assert summary.violation and doubt_about(summary) == STEERING_TROUBLE.detail
    at_the_start = replace(summary, violation=replace(summary.violation, after_input=None))
    assert doubt_about(at_the_start)


@pytest.mark.parametrize("condition", [ONLY_IF_STEERED, "True"])
def test_a_death_in_a_steered_start_is_told_and_blames_the_build_if_it_comes_unsteered_too(
    tmp_path: Path, condition: str
) -> None:
    with pytest.raises(StartError, match="signal 6") as raised:
        fuzzed(dying(tmp_path, condition, after_s=0), tmp_path / "run.trace", ON_A_WORKER)
    assert bool(raised.value.trouble) == (condition == ONLY_IF_STEERED)


@pytest.mark.parametrize("condition", [ONLY_IF_STEERED, "True"])
def test_a_steered_trace_replays_and_counts_against_a_build_only_if_it_fails_unsteered_too(
    tmp_path: Path, condition: str
) -> None:
    build = dying(tmp_path, condition)
    trace = run(tmp_path, build, steered_by(5), LINK_DOWN | {"wait": 5})
    assert Replayer(trace).attempt().outcome == "reproduced"
    judged = Replayer(trace, build).attempt().run_outcome.reason
    assert judged is (Reason.UNCONFIRMED if condition == ONLY_IF_STEERED else Reason.VIOLATION)


def seeds_fuzzed_with(
    monkeypatch: pytest.MonkeyPatch, target: Target, options: Options
) -> list[int | None]:
    """The steering seed of each of forty runs that got under way."""
    found: list[int | None] = []

    def record(*arguments: object) -> None:
        seeds: tuple[Seed, ...] = arguments[-2]  # type: ignore[assignment]
        found.append(steering_seed_in(seeds))

    monkeypatch.setattr(campaign, "record", record)
    for seed in range(40):
        campaign.fuzz(target, RING, seed, 100, None, options)
    return found


def test_most_runs_beside_a_store_are_steered_and_some_are_not(
    monkeypatch: pytest.MonkeyPatch, target: Target
) -> None:
    assert 5 <= seeds_fuzzed_with(monkeypatch, target, Options()).count(None) <= 15


def test_no_run_is_steered_without_a_second_process_in_real_time_or_if_outages_count(
    monkeypatch: pytest.MonkeyPatch, target: Target
) -> None:
    assert not any(seeds_fuzzed_with(monkeypatch, toy(3), Options()))
    assert not any(seeds_fuzzed_with(monkeypatch, target, Options(real_time=True)))
    timed = replace(target, check=replace(target.check, invariants=(HITLESS,)))
    assert not any(seeds_fuzzed_with(monkeypatch, timed, Options()))
