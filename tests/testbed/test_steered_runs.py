"""A seed decides the races between a target's processes, in a recording and in its replays."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.testbed.processes.test_several_processes import target_of
from tests.testbed.toys import LINK_DOWN, RING, all_of, run, toy
from winnow.fuzz import campaign
from winnow.replay.driver import Replayer
from winnow.testbed.clock import skipping
from winnow.testbed.errors import StartError
from winnow.testbed.options import Options
from winnow.trace.events import Connection, StateChange, Trace
from winnow.trace.file import read_trace
from winnow.trace.seeds import STEERING, Seed, steering_seed_in
from winnow.trace.targets.target import HITLESS, Target

# Each claimant works for a random time, and the store logs whose claim it reads next.
RACE = """
[machines]
database = 1

[[process]]
name = "store"
on = "database"
command = ["{python}", "-Sc", '''
import select, socket
open_ = [listener := socket.create_server(("127.0.0.1", {store_port}))]
print("listening")
while True:
    for each in select.select(open_, [], [])[0]:
        if each is listener:
            open_.append(each.accept()[0])
        else:
            print("claim", each.recv(9).decode())
''']
ports = { store = "opaque" }
ready = { log = "listening" }
state = [{ name = "claim", pattern = 'claim (?P<by>\\d)' }]

[[process]]
name = "claimant"
needs = ["store"]
command = ["{python}", "-Sc", '''
import os, signal, socket
host, port = "{store_addresses}".split(":")
store = socket.create_connection((host, int(port)))
sum(range(os.urandom(1)[0] * 5000))
store.send(b"{replica}")
signal.pause()
''']
"""


def steered_by(seed: int) -> dict[str, object]:
    return {"do": "settle", "seeds": [{"name": STEERING, "values": [seed]}]}


def course_of(trace: Trace) -> tuple[list[str], dict[int, list[int]]]:
    """The order of the claims, and for each switch the order in which it called the replicas."""
    claims = [each.groups[0][1] for each in all_of(trace, StateChange) if each.name == "claim"]
    calls = [each for each in all_of(trace, Connection) if each.is_open]
    return claims, {one: [it.replica for it in calls if it.switch == one] for one in RING.switches}


@pytest.fixture
def target(tmp_path: Path) -> Target:
    return target_of(tmp_path, RACE, replicas=3)


def test_a_replay_goes_as_its_steered_recording_did_on_either_clock(
    tmp_path: Path, target: Target
) -> None:
    recording = run(tmp_path, target, steered_by(5), LINK_DOWN)
    claims, calls = course_of(recording)
    assert sorted(claims) == ["0", "1", "2"]
    assert all(sorted(each) == [0, 1, 2] for each in calls.values())
    for real_time in (False, True):
        Replayer(recording).attempt(log=tmp_path / "log", real_time=real_time)
        assert course_of(read_trace(tmp_path / "log")) == (claims, calls)


def test_turns_are_taken_on_a_machine_with_no_timekeeper_too(
    tmp_path: Path, target: Target, monkeypatch: pytest.MonkeyPatch
) -> None:
    traced = course_of(run(tmp_path, target, steered_by(5)))
    monkeypatch.setattr(skipping, "TIMEKEEPER", tmp_path / "missing")
    untraced = run(tmp_path, target, steered_by(5))
    assert untraced.summary.why_real_time
    assert course_of(untraced) == traced


def test_another_seed_decides_otherwise(tmp_path: Path, target: Target) -> None:
    one, other = (course_of(run(tmp_path, target, steered_by(seed))) for seed in (5, 6))
    assert one[0] != other[0] and one[1] != other[1]


def seeds_fuzzed_with(
    monkeypatch: pytest.MonkeyPatch, target: Target, options: Options, can_be_steered: bool = True
) -> list[int | None]:
    """The steering seed of each of forty runs that got under way."""
    found: list[int | None] = []

    def record(*arguments: object) -> None:
        seeds: tuple[Seed, ...] = arguments[-2]  # type: ignore[assignment]
        if steering_seed_in(seeds) and not can_be_steered:
            raise StartError("it could not wait so long for its store")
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


def test_a_start_that_fails_only_when_steered_is_not_blamed_on_the_controller(
    monkeypatch: pytest.MonkeyPatch, target: Target
) -> None:
    assert seeds_fuzzed_with(monkeypatch, target, Options(), can_be_steered=False) == [None] * 40
