"""Targets of the controller in toy.py, and a farm to run them on."""

import asyncio
import json
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest

from bench.farm.rig import wait_until
from tests.cli.test_commands import as_json
from winnow.farm.client import Client
from winnow.farm.operate import readiness
from winnow.farm.operate.local import LocalFarm

WORKERS = 3

_TARGET = """
name = "NAME"
command = ["{python}", "-S", "{here}/toy.py", "{openflow_port}", "{topology}"]
[fuzz]
weights = { drop = 0, hold = 0, controller-crash = 0, controller-pause = 0, partition = 0 }
"""


def toy_target(folder: Path, mode: str = "", grace_s: float = 0.3, name: str = "toy") -> Path:
    """Each folder makes a build of its own."""
    folder.mkdir()
    shutil.copy(Path(__file__).with_name("toy.py"), folder)
    (folder / "target.toml").write_text(
        _TARGET.replace("NAME", name)
        + f'[env]\nMODE = "{mode}"\nMARK = "{folder / "mark"}"\n'
        + f'[check]\ninvariants = ["crash"]\ngrace = {grace_s}\n'
    )
    return folder


def record_cuts(target: Path, out: Path, *links: tuple[int, int], build: str = "") -> Path:
    """Records the failure that comes of cutting these links of a ring at once."""
    scenario = out.with_suffix(".jsonl")
    lines = (json.dumps({"do": "link-down", "a": a, "b": b}) for a, b in links)
    scenario.write_text("\n".join(lines))
    as_json("record", target, "-t", "ring:4", "-s", scenario, "--build", build, "-o", out, status=1)
    return out


def bug_of(trace: Path, *options: str) -> str:
    """Has the farm minimize the trace, and gives the bug under which it is listed."""
    job = as_json("submit", trace, *options)["job"]
    assert as_json("status", job, "--wait")["state"] == "done"
    return str(as_json("bugs", job)["bug"]["bug"])


@pytest.fixture
def farm(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[LocalFarm]:
    monkeypatch.setenv("WINNOW_INSTALLS", str(tmp_path / "installs"))
    farm = LocalFarm(tmp_path / "farm")
    farm.create_if_new()
    monkeypatch.setenv("WINNOW_URL", ",".join(farm.config().urls))
    monkeypatch.setenv("WINNOW_TOKEN", farm.config().token("admin"))
    try:
        asyncio.run(readiness.bring_up(farm, farm.plan(WORKERS)))
        wait_until(lambda: Client.from_environment().farm().workers == WORKERS, 120)
        yield farm
    finally:
        farm.stop()
