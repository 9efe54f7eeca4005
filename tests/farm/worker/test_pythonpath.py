"""The sandbox must hide the machine's files, whatever is in the worker's PYTHONPATH.

`export PYTHONPATH=$PYTHONPATH:/some/folder` leaves an empty entry, and `PYTHONPATH=.` is common
too. Python takes both for the current folder, and the sandbox shows all that is on Python's path.
"""

import os
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from bench.farm.rig import Rig, local_farm, wait_until
from winnow.farm.intake.shapes import CampaignRequest
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology_file import load_topology

WINNOW = str(Path(sys.executable).with_name("winnow"))

# A controller that does not start. Its last words reach the worker's log, and its job's `reason`.
LOOKS_AROUND = """
import socket, sys
seen = []
try:
    seen.append(open(sys.argv[1] + "/private").read())
    socket.socket(socket.AF_UNIX).connect(sys.argv[1] + "/socket")
    seen.append("a connection to the socket")
except OSError:
    pass
sys.exit("it got: " + " and ".join(seen))
"""


@pytest.fixture(autouse=True)
def with_an_empty_entry(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("PYTHONPATH", f":{os.environ.get('PYTHONPATH') or '/no/such/folder'}")


def _log_of_a_look_at(folder: str, rig: Rig, log: Path) -> str:
    target = Target("curious", ("{python}", "-c", LOOKS_AROUND, folder))
    rig.client.start_campaign(CampaignRequest(target, load_topology("ring:4"), 1, 10))
    wait_until(lambda: ".2 failed" in log.read_text(), 60)
    return log.read_text()


def test_a_controller_does_not_see_the_folder_that_its_worker_was_started_in(
    tmp_path: Path,
) -> None:
    log = tmp_path / "worker.log"
    with (
        tempfile.TemporaryDirectory(dir="/var/tmp") as home,
        socket.create_server(f"{home}/socket", family=socket.AF_UNIX),
        local_farm(workers=0, coordinators=1) as rig,
        log.open("w") as output,
    ):
        Path(home, "private").write_text("hunter2")
        config = rig.farm.config_folder / "worker.json"
        command = [WINNOW, "worker", f"--config={config}", "--name=w", f"--dir={tmp_path / 'w'}"]
        with subprocess.Popen(command, cwd=home, stderr=output) as worker:
            try:
                said = _log_of_a_look_at(home, rig, log)
            finally:
                worker.terminate()
    got = said.partition("it got:")[2].partition("\n")[0].strip()
    assert "it got:" in said and not got, f"a sandboxed controller got {got}"


def test_a_local_farm_runs_controllers_with_an_empty_entry_in_pythonpath(tmp_path: Path) -> None:
    """Its workers run in `/`, which must not be bound over the sandbox's own root."""
    with local_farm(workers=1, coordinators=1) as rig:
        said = _log_of_a_look_at(str(tmp_path), rig, rig.farm.log_of("worker1"))
    errors = [line for line in said.splitlines() if "Error" in line]
    assert "it got:" in said, f"no controller can be started: {errors[:1]}"
