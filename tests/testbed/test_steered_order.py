"""A seed decides the order of messages that wait together, in a recording and in its replays."""

from pathlib import Path

import pytest

from tests.testbed.processes.test_several_processes import target_of
from tests.testbed.toys import LINK_DOWN, all_of, run
from winnow.replay.driver import Replayer
from winnow.testbed.clock import skipping
from winnow.testbed.wire import turns
from winnow.trace.events import StateChange, Trace
from winnow.trace.file import read_trace
from winnow.trace.seeds import STEERING
from winnow.trace.targets.target import Target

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


def claims_of(trace: Trace) -> list[str]:
    return [each.groups[0][1] for each in all_of(trace, StateChange) if each.name == "claim"]


@pytest.fixture
def target(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Target:
    """Messages wait for each other for long, so that the machine's load decides nothing."""
    monkeypatch.setattr(turns, "PATIENCE_S", 5.0)
    return target_of(tmp_path, RACE, replicas=3)


def test_a_replay_goes_as_its_steered_recording_did_on_either_clock(
    tmp_path: Path, target: Target
) -> None:
    recording = run(tmp_path, target, steered_by(5), LINK_DOWN)
    claims = claims_of(recording)
    assert sorted(claims) == ["0", "1", "2"]
    for real_time in (False, True):
        Replayer(recording).attempt(log=tmp_path / "log", real_time=real_time)
        assert claims_of(read_trace(tmp_path / "log")) == claims


def test_turns_are_taken_on_a_machine_with_no_timekeeper_too(
    tmp_path: Path, target: Target, monkeypatch: pytest.MonkeyPatch
) -> None:
    traced = claims_of(run(tmp_path, target, steered_by(5)))
    monkeypatch.setattr(skipping, "TIMEKEEPER", tmp_path / "missing")
    untraced = run(tmp_path, target, steered_by(5))
    assert untraced.summary.why_real_time
    assert claims_of(untraced) == traced


def test_another_seed_decides_otherwise(tmp_path: Path, target: Target) -> None:
    one, other = (claims_of(run(tmp_path, target, steered_by(seed))) for seed in (5, 6))
    assert one != other
