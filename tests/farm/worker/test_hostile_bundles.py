"""A hostile bundle must fail its own job, and do nothing to the worker that unpacks it.

A worker unpacks a bundle in its own process, outside the sandbox and its limits.
"""

import io
import tarfile
from pathlib import Path

import pytest
import zstandard

from bench.farm.rig import Rig, local_farm, memory_mib, wait_until
from winnow.builds import bundles
from winnow.builds.store import INSTALLS_VARIABLE
from winnow.farm.client import Client
from winnow.farm.intake.shapes import CampaignRequest
from winnow.trace.hashing import blob_id
from winnow.trace.targets.target import Bundle, Target
from winnow.trace.topologies.topology_file import load_topology


@pytest.fixture(autouse=True)
def installs(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv(INSTALLS_VARIABLE, str(tmp_path / "installs"))


def _start_campaign(rig: Rig, archive: bytes, unpacked_bytes: int) -> str:
    bundle = Bundle(blob_id(archive), len(archive), unpacked_bytes)
    bundles.archive_of(bundle).parent.mkdir(parents=True, exist_ok=True)
    bundles.archive_of(bundle).write_bytes(archive)
    config = rig.farm.config()
    target = Target("hostile", ("true",), bundle=bundle)
    request = CampaignRequest(target, load_topology("ring:4"), 1, 10)
    return Client(config.urls, config.token("submit")).start_campaign(request)[0]


def _archive_with_a_name_of(length: int) -> bytes:
    stream = io.BytesIO()
    with tarfile.open(fileobj=stream, mode="w", format=tarfile.GNU_FORMAT) as tar:
        tar.addfile(tarfile.TarInfo("a" * length))
    return zstandard.compress(stream.getvalue())


def test_a_bundle_with_a_very_long_name_kills_no_worker() -> None:
    """An error that quoted the name would make the worker's next call too large to be sent."""
    archive = _archive_with_a_name_of(9 * 2**20)
    with local_farm(workers=3, coordinators=1) as rig:
        job = _start_campaign(rig, archive, 2**24)
        wait_until(lambda: not rig.client.status(job).is_open, 180)
        assert all(node.alive for node in rig.nodes("worker"))
        assert rig.client.status(job).state == "failed"


def test_a_bundles_header_cannot_take_a_workers_memory() -> None:
    """`unpacked_bytes` cannot bound a header, since the same sender chose it."""
    size_bytes = 2**30
    header = tarfile.TarInfo("././@LongLink")
    header.type, header.size = tarfile.GNUTYPE_LONGNAME, size_bytes
    packer = zstandard.ZstdCompressor().compressobj()
    pieces = [packer.compress(header.tobuf(tarfile.GNU_FORMAT))]
    pieces += [packer.compress(bytes(2**20)) for _ in range(size_bytes // 2**20)]
    archive = b"".join([*pieces, packer.flush()])
    with local_farm(workers=1, coordinators=1) as rig:
        (worker,) = rig.nodes("worker")
        before_mib = memory_mib(worker.pid, "VmHWM")
        _start_campaign(rig, archive, size_bytes // 2)
        wait_until(lambda: "failed" in rig.farm.log_of(worker.name).read_text(), 120)
        after_mib = memory_mib(worker.pid, "VmHWM")
    assert after_mib < before_mib + 300, (
        f"a bundle of {len(archive):,} bytes took the worker's own process from {before_mib} to "
        f"{after_mib} MiB, and it may name 64 times as much"
    )
