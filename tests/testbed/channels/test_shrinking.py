"""The faults on connections and processes replay, shrink and export like any other."""

import json
import shutil
from pathlib import Path

from tests.cli.test_commands import as_json, winnow

# Each replica has a store, and a client that dies if it loses its connection to that store. So a
# crash of the whole replica does no harm, and only a fault that is narrowed to the store does.
# A client that starts while its store is down waits for it, or it would have a second bug.
# And it dies with the same words if its connection is reset, as when the store never accepted it.
TARGET = """
replicas = 2
command = ["{python}", "{here}/toy.py", "{replica}", "{openflow_port}", "{peer_port}", "{peers}"]
check = { invariants = ["crash"], grace = 1.0 }

[[process]]
name = "store"
command = ["{python}", "-c", '''import socket, time
server = socket.create_server(("127.0.0.1", {store_port}))
print("serving"); kept = server.accept(); kept[0].send(b"hello\\n"); time.sleep(3600)''']
ports = { store = "lines" }
ready = { log = "serving" }

[[process]]
name = "client"
needs = ["store"]
command = ["{python}", "-c", '''import socket, time
host, port = "{store_address}".split(":")
while (store := socket.socket()).connect_ex((host, int(port))): time.sleep(0.1)
try:
    for line in store.makefile(): print("connected")
except ConnectionError: pass
raise SystemExit("fatal: lost the store")''']
ready = { log = "connected" }
"""
NOISE = [
    {"do": "partition", "replica": 0, "peer": 1, "way": "out"},
    {"do": "port-down", "switch": 1, "port": 3},
    {"do": "channel-reset", "replica": 1, "switch": 2},
    {"do": "heal", "replica": 0, "peer": 1, "way": "out"},
    {"do": "settle"},
    {"do": "channel-slow", "replica": 1, "channel": "store", "delay": 0.01},
    {"do": "controller-wipe", "replica": 1},
    {"do": "port-up", "switch": 1, "port": 3},
    {"do": "channel-restore", "replica": 1, "channel": "store"},
    {"do": "settle"},
]
CAUSE = {"do": "controller-crash", "replica": 1, "process": "store", "id": "cause"}


def test_a_result_keeps_the_narrowing_that_its_bug_needs_and_none_of_the_noise(
    tmp_path: Path,
) -> None:
    shutil.copy(Path(__file__).parents[1] / "toy.py", tmp_path)
    (tmp_path / "target.toml").write_text(TARGET)
    scenario, trace, result = (tmp_path / name for name in ("inputs", "run.trace", "min.trace"))
    scenario.write_text("\n".join(map(json.dumps, [*NOISE, CAUSE])))
    recording = ("record", tmp_path, "-t", "ring:3", "-s", scenario)
    assert as_json(*recording, "-o", trace, status=1)["inputs"] == 9
    assert as_json("replay", trace, status=1)["reproduced"] == 1

    assert as_json("minimize", trace, "-o", result, "--jobs", "2")["inputs"] == 1
    scenario.write_text(winnow("export", result, "--format", "scenario").stdout)
    lines = [json.loads(line) for line in scenario.read_text().splitlines() if line[:1] == "{"]
    inputs = [line for line in lines if line["do"] != "settle"]
    assert [(each.get("id"), each.get("process")) for each in inputs] == [("cause", "store")]
    assert as_json(*recording, status=1)["violation"]["invariant"] == "crash"


def test_the_fuzzer_finds_that_bug_on_a_chassis_with_no_switches_and_it_has_a_page(
    tmp_path: Path,
) -> None:
    shutil.copy(Path(__file__).parents[1] / "toy.py", tmp_path)
    on_chassis = TARGET.replace("\nready =", '\non = "chassis"\nready =')
    # The toy dies if a peer is down when it starts. The fuzzer must not find that bug first.
    on_chassis = on_chassis.replace('"{peers}"', '"none"')
    own = "openflow.own_switches = true\nmachines.chassis = 2"
    (tmp_path / "target.toml").write_text(own + on_chassis)
    trace, result, page = (tmp_path / name for name in ("run.trace", "min.trace", "bug.html"))
    found = as_json("fuzz", tmp_path, "-t", "none", "-o", trace, status=1)["violation"]
    assert found["witnesses"][0]["text"].startswith("process client")
    assert as_json("minimize", trace, "-o", result, "--jobs", "2")["inputs"] == 1
    assert winnow("report", result, "-o", page).returncode == 0
    assert "process client of replica" in page.read_text()
