"""A target's `files` may be up to 60 MiB, and its failures must get results all the same."""

import random
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from msgspec.structs import replace

from bench.farm.rig import local_farm, wait_until
from chaos.material import tripwire_specimen
from tests.minimize.toy import failure, make_target, winnow
from winnow.minimize.certificate import verify
from winnow.trace.file import encode_trace, read_trace
from winnow.trace.targets.target import TargetFile

JAR_BYTES = 45 * 2**20  # and like a jar's, they do not compress


@pytest.fixture
def folder(tmp_path: Path) -> Iterator[Path]:
    yield tmp_path
    shutil.rmtree(tmp_path)


@pytest.fixture
def failing_trace() -> bytes:
    """One link goes down and the controller crashes, every time."""
    trace = tripwire_specimen(random.Random(1), wires=1, flaps=1).trace
    jar = TargetFile("library.jar", random.Random(2).randbytes(JAR_BYTES))
    target = replace(trace.header.target, files=(*trace.header.target.files, jar))
    return encode_trace(replace(trace, header=replace(trace.header, target=target)))


def test_a_target_with_large_files_gets_a_result(folder: Path) -> None:
    code = "def react(switch):\n    assert switch != 7"
    target = make_target(folder / "toy", code, top='files = ["controller.jar"]')
    (target / "controller.jar").write_bytes(random.Random(2).randbytes(JAR_BYTES))
    trace, result = failure(folder, target), folder / "minimal.trace"
    status, _, errors = winnow("minimize", trace, "-o", result, "--jobs", 2)
    assert status == 0, errors
    assert winnow("verify", result, "--logs", folder / "logs")[0] == 0
    unpacked = read_trace(next((folder / "logs").iterdir()))
    assert unpacked.header.target == read_trace(trace).header.target


def test_winnow_minimize_writes_the_result(failing_trace: bytes, folder: Path) -> None:
    (folder / "failing.trace").write_bytes(failing_trace)
    status, _, errors = winnow("minimize", folder / "failing.trace", "-o", folder / "minimal.trace")
    assert status == 0, errors
    assert winnow("verify", folder / "minimal.trace")[0] == 0


def test_a_farm_gives_the_result(failing_trace: bytes) -> None:
    with local_farm(workers=2, coordinators=1) as rig:
        job = str(rig.client.submit(failing_trace).job)
        wait_until(lambda: not rig.client.status(job).is_open, 600)
        status = rig.client.status(job)
        assert status.state == "done", status.reason
        assert verify(rig.client.fetch(job)).reproduced == 5
