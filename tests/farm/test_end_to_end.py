"""The commands, against a real farm and the sample controller."""

import json
import signal
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace

from bench.corpus import kestrel, trigger
from bench.farm.rig import Rig, local_farm, wait_until
from winnow.farm.client import Client, RefusedError
from winnow.farm.intake.shapes import CampaignRequest
from winnow.minimize.certificate import verify
from winnow.testbed.recorder import record
from winnow.trace.file import parse_trace
from winnow.trace.targets.target import Check, Target, TargetFile
from winnow.trace.topologies.topology_file import load_topology

WINNOW = str(Path(sys.executable).with_name("winnow"))
BUG = "lost-update"
PATIENCE_S = 400


@pytest.fixture(scope="module")
def rig() -> Iterator[Rig]:
    with local_farm(workers=2, tls=True) as rig:
        yield rig


def _winnow(rig: Rig, *arguments: object, status: int = 0, **env: str) -> Any:
    config = rig.farm.config()
    environment = {
        "WINNOW_URL": ",".join(config.urls),
        "WINNOW_TOKEN": config.token("submit"),
        "WINNOW_CA_FILE": str(rig.farm.config_folder / "authority.pem"),
    }
    command = [WINNOW, *map(str, arguments), "--json"]
    done = subprocess.run(command, env=environment | env, capture_output=True, text=True)
    assert done.returncode == status, done.stderr
    return json.loads(done.stdout)


def _with_invariant(source: str) -> Target:
    target = kestrel([])
    files = (*target.files, TargetFile("mine.py", source.encode()))
    return replace(target, files=files, check=Check(("mine.py:check",), grace_s=0.2))


def _run_campaign(client: Client, target: Target) -> Any:
    (job,) = client.start_campaign(CampaignRequest(target, load_topology("ring:4"), 1, 1500))
    wait_until(lambda: not client.status(job).is_open, PATIENCE_S)
    return client.status(job)


def test_a_trace_is_minimized_although_its_coordinator_and_a_worker_die(
    rig: Rig, tmp_path: Path
) -> None:
    topology, trace = load_topology("leaf-spine:16"), tmp_path / "failing.trace"
    lines = trigger(BUG, topology, 1)
    assert any(record(kestrel([BUG]), topology, lines, trace).violation for _ in range(5))
    receipt = _winnow(rig, "submit", trace, "--key", "first")
    assert _winnow(rig, "submit", trace, "--key", "first") == receipt
    job = receipt["job"]
    wait_until(lambda: rig.client.history(job).attempts, PATIENCE_S)
    owner = str(rig.client.status(job).owner).rpartition("-")[0]
    victims = [node for node in rig.farm.nodes() if node.name in (owner, "worker1")]
    for node in victims:
        node.signal(signal.SIGKILL)
    wait_until(lambda: not any(node.alive for node in victims), 30)
    rig.farm.start(victims)

    ended = _winnow(rig, "status", job, "--wait", "--history")
    assert (ended["state"], ended["tenure"] > 1) == ("done", True)
    _winnow(rig, "fetch", job, "-o", tmp_path / "result")
    assert verify((tmp_path / "result").read_bytes()).inputs == ended["inputs"]
    _winnow(rig, "fetch", receipt["trace"], "-o", tmp_path / "copy")
    assert (tmp_path / "copy").read_bytes() == trace.read_bytes()
    logs = rig.farm.folder.glob("nodes/*/replays.jsonl")
    logged = [json.loads(line) for log in logs for line in log.read_text().splitlines()]
    starts = Counter(e["attempt"] for e in logged if (e["event"], e["job"]) == ("start", job))
    assert set(starts.values()) == {1}
    assert set(ended["history"]["reports"][-1]["attempts"]) <= set(starts)
    for row in ended["history"]["attempts"]:
        if row["outcome"] == "reproduced":
            assert sum(row["phases"].values()) == pytest.approx(row["seconds"])
            assert row["seconds"] < row["timing"]["seconds"]["replay"]
    assert {row["chore"] for row in ended["history"]["chores"]} == {"survey", "assemble"}


def test_a_campaigns_failure_gets_a_job_and_its_code_sees_no_secret(rig: Rig) -> None:
    secret = rig.farm.config_folder / "worker.json"
    source = f"""
def check(network):
    print("this must not reach the worker's pipe")
    try:
        return open({str(secret)!r}).read() or "blind"
    except OSError:
        return "blind"
"""
    campaign = _run_campaign(rig.client, _with_invariant(source))
    assert campaign.state == "done", campaign.reason
    violation = parse_trace(rig.client.fetch(campaign.job)).summary.violation
    assert violation is not None and "blind" in violation.witnesses[0].text
    assert rig.client.status(campaign.found_job).trace == campaign.trace
    _winnow(rig, "cancel", campaign.found_job)


def test_a_target_that_kills_whatever_runs_it_fails_only_its_own_job(rig: Rig) -> None:
    source = "import os\ndef check(network):\n    os.kill(0, 9)\n    os._exit(1)\n"
    assert _run_campaign(rig.client, _with_invariant(source)).state == "failed"
    assert all(node.alive for node in rig.nodes("worker"))


def test_each_failure_has_its_exit_status(rig: Rig, tmp_path: Path) -> None:
    (tmp_path / "junk").write_bytes(b"junk")
    assert "no job" in _winnow(rig, "status", "nosuchjob", status=2)["error"]
    assert "junk" in _winnow(rig, "submit", tmp_path / "junk", status=2)["error"]
    assert "token" in _winnow(rig, "status", status=3, WINNOW_TOKEN="wrong")["error"]
    unreachable = _winnow(rig, "status", status=3, WINNOW_URL="http://127.0.0.1:1")
    assert unreachable["outcome"] == "refused"


def test_a_campaign_is_refused_without_a_quorum_and_never_appears(rig: Rig) -> None:
    command = ("campaign", "targets/kestrel", "-t", "ring:4", "--events", 500, "--seed", 77)
    stores = rig.nodes("store")[:3]
    for store in stores:
        store.signal(signal.SIGSTOP)
    try:
        refusal = _winnow(rig, *command, status=3)
    finally:
        for store in stores:
            store.signal(signal.SIGCONT)
    assert (refusal["outcome"], "quorum" in refusal["error"]) == ("refused", True)

    def accepts_work() -> bool:
        with suppress(RefusedError):  # as every request is, while no quorum confirms its token
            return rig.client.farm().refusal is None
        return False

    wait_until(accepts_work, 60)
    (job,) = _winnow(rig, *command)["jobs"]
    assert _winnow(rig, "status", job, "--wait")["state"] == "done"
    listed = _winnow(rig, "status")["jobs"]
    assert [each["job"] for each in listed if (each["campaign"] or {}).get("seed") == 77] == [job]
