"""A farm of five stores that release 2683dbf has left behind opens whole, and gets its sixth.

The archive has the configuration and the folders of a real `winnow up` farm of that release. It had
minimized one trace, saved another, and made a token. Its coordinators and workers were killed in
the middle of a second search. `expected.json` has what its clients had been told.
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
from winnow.farm.client import Client
from winnow.farm.operate.local import LocalFarm
from winnow.farm.operate.ports import claim_block
from winnow.minimize.certificate import verify

ARCHIVE = Path(__file__).with_name("earlier_farms") / "2683dbf.tar.xz"


@pytest.fixture
def farm(tmp_path: Path) -> Iterator[LocalFarm]:
    """Only its ports are changed, since other farms on this machine may have them."""
    with tarfile.open(ARCHIVE) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(tmp_path)
    farm = LocalFarm(tmp_path)
    shift = claim_block(farm.config_folder) - farm.config().coordinator.coordinators[0].port
    for path in farm.config_folder.glob("*.json"):
        text = re.sub(r'(?<=port": )\d+', lambda port: str(int(port[0]) + shift), path.read_text())
        path.write_text(text)
    yield farm
    farm.stop()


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
