"""The farms that earlier releases have left behind open whole.

Each archive has the configuration and the folders of a real `winnow up` farm of one release. Its
coordinators and workers were killed in the middle of a search. `expected.json` has what its clients
had been told.

    2683dbf     five stores, a result, another trace and a token
    8c64a323    six stores, results, edited and muted bugs, a night with packs, archived histories
                and jobs, a checkpoint, a revoked token and an open campaign. To keep it small, the
                thresholds at which that release packs, samples and archives were lowered
"""

import hashlib
import json
import re
import signal
import tarfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from bench.farm.rig import wait_until
from tests.farm.operate.test_local import winnow
from winnow.farm.client import Client, TokenError
from winnow.farm.operate.local import LocalFarm
from winnow.farm.runtime.ports import claim_block
from winnow.minimize.certificate import verify

ARCHIVES = Path(__file__).with_name("earlier_farms")


@pytest.fixture
def farm(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[LocalFarm]:
    """Only its ports are changed, since other farms on this machine may have them."""
    with tarfile.open(ARCHIVES / f"{request.param}.tar.xz") as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(tmp_path)
    farm = LocalFarm(tmp_path)
    shift = claim_block(farm.config_folder) - farm.config().coordinator.coordinators[0].port
    for path in farm.config_folder.glob("*.json"):
        text = re.sub(r'(?<=port": )\d+', lambda port: str(int(port[0]) + shift), path.read_text())
        path.write_text(text)
    yield farm
    farm.stop()


@pytest.mark.parametrize("farm", ["2683dbf"], indirect=True)
def test_a_farm_of_five_keeps_its_results_and_open_jobs_through_an_upgrade_to_six(
    farm: LocalFarm,
) -> None:
    told = json.loads((farm.folder / "expected.json").read_text())
    client = Client(farm.config().urls, told["token"])

    def require_all_that_was_told() -> None:
        for name, sha256 in told["sha256"].items():
            assert hashlib.sha256(client.fetch(name)).hexdigest() == sha256
        assert client.status(told["done_job"]).state == "done"
        assert verify(client.fetch(told["done_job"])).inputs == 3
        assert client.status(told["open_job"]).version >= told["open_version"]

    before = winnow("up", "--dir", farm.folder, "--workers", 0, "--detach")["nodes"]
    stores = winnow("stores", "--dir", farm.folder, "--wait", 120)
    assert (stores["whole"], stores["voters"]) == (True, 5)
    assert any("--add-stores" in line for line in stores["advice"])
    require_all_that_was_told()

    winnow("configure", "-o", farm.config_folder, "--add-stores", "127.0.0.1")
    after = winnow("up", "--dir", farm.folder, "--workers", 2, "--detach")["nodes"]
    assert all(node in after for node in before), "no node had to restart"
    wait_until(lambda: not client.status(told["open_job"]).is_open, 400)
    assert client.status(told["open_job"]).state == "done"
    verify(client.fetch(told["open_job"]))
    stores = winnow("stores", "--dir", farm.folder, "--wait", 120)
    assert (stores["whole"], stores["voters"]) == (True, 6)

    for node in farm.nodes()[:2]:
        node.signal(signal.SIGKILL)
    require_all_that_was_told()


@pytest.mark.parametrize("farm", ["8c64a323"], indirect=True)
def test_a_farm_with_packs_archives_and_a_checkpoint_opens_whole_and_can_be_backed_up(
    farm: LocalFarm,
) -> None:
    told, urls = json.loads((farm.folder / "expected.json").read_text()), farm.config().urls
    client = Client(urls, told["token"])
    winnow("up", "--dir", farm.folder, "--workers", 0, "--detach")
    stores = winnow("stores", "--dir", farm.folder, "--wait", 120)
    assert (stores["whole"], stores["lost"], stores["survives_a_zone"]) == (True, [], True)
    assert "for want of its checkpoint" not in farm.log_of("coordinator1").read_text()

    for name, sha256 in told["sha256"].items():
        assert hashlib.sha256(client.fetch(name)).hexdigest() == sha256
    for name, was in told["jobs"].items():
        job = client.status(name)
        assert (job.kind, job.state) == (was["kind"], was["state"])
        assert job.version >= was["version"]
        if (job.kind, job.state) == ("minimize", "done"):
            assert len(client.attempts(name)) == was["attempts"]
            verify(client.fetch(name))
    bugs = {bug.bug: bug for bug in client.bugs().bugs if bug.job != told["open_job"]}
    assert bugs.keys() == told["bugs"].keys()
    for name, was in told["bugs"].items():
        assert {field: getattr(bugs[name], field) for field in was} == was
    assert {name: client.duplicates(name).traces for name in told["packed"]} == told["packed"]
    night = client.night(told["night"])
    assert night.verdict and night.verdict.name == "failed"
    assert night.failing_runs == told["failing_runs"]
    assert Client(urls, told["made_token"]).status(told["open_job"]).version >= told["open_version"]
    with pytest.raises(TokenError):
        Client(urls, told["revoked_token"]).bugs()
    assert not winnow("backup", farm.folder / "saved", "--dir", farm.folder)["missing"]

    winnow("up", "--dir", farm.folder, "--workers", 2, "--detach")
    open_jobs = told["open_job"], told["open_campaign"]
    wait_until(lambda: not any(client.status(name).is_open for name in open_jobs), 400)
    assert [client.status(name).state for name in open_jobs] == ["done", "done"]
    assert verify(client.fetch(told["open_job"])).inputs == 1
