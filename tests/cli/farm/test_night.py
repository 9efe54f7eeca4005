"""A night on a real farm, from the command to its JUnit file and its webhook."""

import asyncio
import json
import re
import shutil
import signal
import subprocess
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from subprocess import PIPE
from typing import Any
from xml.etree import ElementTree

import httpx
import pytest

from bench.farm.rig import wait_until
from tests.cli.test_commands import KESTREL, WINNOW, as_json, winnow
from winnow.farm.operate import readiness
from winnow.farm.operate.local import LocalFarm

# Broken by any one link or switch that is down at a settle. XML cannot hold its words as such.
INVARIANT = """
def whole(network):
    if len(network.links) < 4:
        return "a link is down \\x07 <b>"
"""


@pytest.fixture
def hook() -> Iterator[tuple[str, list[Any]]]:
    heard: list[Any] = []

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            heard.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
            self.send_response(204)
            self.end_headers()

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        yield f"http://127.0.0.1:{server.server_port}", heard
        server.shutdown()


@pytest.fixture
def farm(
    hook: tuple[str, list[Any]], tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> Iterator[LocalFarm]:
    farm = LocalFarm(tmp_path / "farm")
    farm.create_if_new()
    config = farm.config_folder / "coordinator.json"
    config.write_text(json.dumps(json.loads(config.read_text()) | {"webhook": {"url": hook[0]}}))
    monkeypatch.setenv("WINNOW_URL", ",".join(farm.config().urls))
    monkeypatch.setenv("WINNOW_TOKEN", farm.config().token("submit"))
    try:
        asyncio.run(readiness.bring_up(farm, farm.plan(3)))
        yield farm
    finally:
        farm.stop()


def fragile_target(folder: Path) -> Path:
    shutil.copytree(KESTREL, folder)
    (folder / "rules.py").write_text(INVARIANT)
    source = (KESTREL / "target.toml").read_text().partition("[check]")[0]
    check = '[check]\ninvariants = ["rules.py:whole"]\ngrace = 0.3\n'
    (folder / "target.toml").write_text(source + check)
    return folder


def test_a_night_ends_with_its_bugs_listed_drawn_and_announced(
    farm: LocalFarm, hook: tuple[str, list[Any]], tmp_path: Path
) -> None:
    junit, target = tmp_path / "night.xml", fragile_target(tmp_path / "target")
    command = ("night", str(target), "-t", "ring:4", "--count", "3", "--key", "monday")
    night = as_json(*command, "--junit", junit, status=1)
    assert (night["failing"], sum(bug["tonight"] for bug in night["bugs"])) == (3, 3)
    assert {bug["shape"] for bug in night["bugs"]} <= {"link A down", "switch A down"}
    failures = ElementTree.parse(junit).findall(".//failure")
    assert len(failures) == len(night["bugs"])
    assert "<b>" in failures[0].attrib["message"]

    bugs, heard = {bug["bug"] for bug in night["bugs"]}, hook[1]
    wait_until(lambda: {news["bug"]["bug"] for news in heard} == bugs, 120)
    headers = {"Authorization": f"Bearer {farm.config().token('read')}"}
    assert "Step by step" in httpx.get(heard[0]["url"], headers=headers, timeout=60).text
    metrics = [httpx.get(f"{url}/metrics", headers=headers).text for url in farm.config().urls]
    assert any("winnow_reproduction_ratio NaN" not in text for text in metrics)

    failed = [job for job in as_json("status")["jobs"] if job["result"]]
    # The first few failures that look alike are all searched, as further roads to their bug.
    twins = [as_json("submit", failed[0]["trace"], "--allow-duplicate")["job"] for _ in range(4)]
    settled = [as_json("status", twin, "--wait") for twin in twins]
    assert ("duplicate", None, 0) in [(it["state"], it["result"], it["replays"]) for it in settled]
    assert sum(bug["failures"] for bug in as_json("bugs")["bugs"] if bug["shape"]) == 7
    page = httpx.get(f"{farm.config().urls[0]}/jobs/{night['job']}", headers=headers, timeout=60)
    assert "Which fault went in at which moment" in page.text

    jobs = len(as_json("status")["jobs"])
    again = winnow(*command)
    assert (again.returncode, again.stderr, len(as_json("status")["jobs"])) == (1, "", jobs)

    # The known bug's own invariant fails this build too, so only news may count.
    sound: tuple[str, ...] = ("night", str(KESTREL), "-t", "ring:4", "--fail-on", "new")
    sound += ("--count", "1", "--events", "300", "--hours")
    cut_short = as_json(*sound, "0", status=3)
    assert (cut_short["runs"], cut_short["bugs"]) == (0, [])
    retried = as_json(*sound, "1")
    assert (retried["clean"], retried["coverage"]["situations"] > 0) == (1, True)
    logs = [farm.log_of(node.name) for node in farm.nodes() if node.role == "coordinator"]
    assert not any(hook[0] in log.read_text() for log in logs), "its URL may be a secret"


def test_a_night_waits_out_the_death_of_the_whole_farm(farm: LocalFarm, tmp_path: Path) -> None:
    command = [WINNOW, "night", str(fragile_target(tmp_path / "target")), "-t", "ring:4"]
    with subprocess.Popen([*command, "--count", "2", "--json"], stdout=PIPE) as night:
        wait_until(lambda: any(job["kind"] == "campaign" for job in as_json("status")["jobs"]), 120)
        for node in farm.nodes():
            node.signal(signal.SIGKILL)
        assert winnow("status").returncode == 3
        asyncio.run(readiness.bring_up(farm, farm.plan(3)))
        result = json.loads(night.communicate()[0])
    assert (night.returncode, result["runs"], result["failing"]) == (1, 2, 2)


def test_on_one_machine_it_goes_on_past_each_bug_and_remembers_them(tmp_path: Path) -> None:
    target, folder = fragile_target(tmp_path / "target"), tmp_path / "night"
    command = [WINNOW, "fuzz", str(target), "-t", "ring:4", "--keep-going", "-o", str(folder)]
    command += ["--weight", "switch-down=0", "-j2", "--json"]
    with subprocess.Popen(command, stdout=PIPE, stderr=PIPE, text=True) as night:
        assert night.stderr is not None
        for line in night.stderr:
            if "is a duplicate of" in line:
                break
        night.send_signal(signal.SIGINT)
        result = json.loads(night.communicate()[0])
    assert night.returncode == 1
    bugs = [bug for bug in result["bugs"] if bug["shape"]]
    assert bugs and all(as_json("verify", bug["trace"])["inputs"] == 1 for bug in bugs)
    assert result["coverage"]["failures"]["duplicate"] >= 1

    # The next night in the folder knows the bug: its first failure needs no search. It may
    # first finish a search that the interruption cut off, whose result then explains it too.
    earlier = "|".join(Path(trace).stem[:8] for trace in result["failures"])
    known = "|".join(trace.stem[:8] for trace in (folder / "failures").iterdir())
    results = {trace: trace.read_bytes() for trace in (folder / "results").iterdir()}
    telling = f"Failure (?!(?:{earlier}) is done)[0-9a-f]+ is "
    with subprocess.Popen(command, stdout=PIPE, stderr=PIPE, text=True) as night:
        assert night.stderr is not None
        ending = next(line for line in night.stderr if re.match(telling, line))
        assert winnow(*command[1:]).returncode == 2, "two nights cannot share a folder"
        night.kill()
    original = re.search(f"is a duplicate of ({known})", ending)
    assert original and any((folder / "results").glob(f"{original[1]}*"))
    assert all(trace.read_bytes() == data for trace, data in results.items()), "none is made again"
    # Nor does a night that was killed keep the one after it from ending on time.
    assert winnow(*command[1:], "--seconds", "1").returncode in (1, 4)
    assert len(list((folder / "failures").iterdir())) >= 3


def test_on_one_machine_a_controller_that_cannot_start_is_bad_input(tmp_path: Path) -> None:
    target = fragile_target(tmp_path / "target")
    (target / "controller.py").write_text("raise SystemExit('no licence')")
    night = winnow("fuzz", target, "-t", "ring:4", "--keep-going", "-o", tmp_path / "night")
    assert (night.returncode, "no licence" in night.stderr) == (2, True)
