"""`winnow backup` and `winnow restore`, on farms that are running."""

import contextlib
import json
import random
import subprocess
import sys
import threading
from pathlib import Path
from typing import Any

from bench.farm.rig import Rig, local_farm, wait_until
from bench.farm.standin import Planted, standin_trace
from bench.storage.rig import flip_bit
from tests.minimize.planted import Bug
from winnow.farm.client import FarmError

WINNOW = str(Path(sys.executable).with_name("winnow"))


def winnow(rig: Rig, *arguments: object, status: int = 0) -> Any:
    command = [WINNOW, *map(str, arguments), "--dir", str(rig.farm.folder), "--json"]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == status, done.stderr
    return json.loads(done.stdout)


def submit(rig: Rig, number: int) -> tuple[str, bytes]:
    filler = random.Random(number).randbytes(50_000)
    data = standin_trace(Planted(Bug(5, ()), 1.0), "look", f"run{number}", filler)
    return str(rig.client.submit(data, f"key{number}").job), data


def jobs_of(rig: Rig) -> set[str]:
    with contextlib.suppress(FarmError):
        return {job.job for job in rig.client.jobs()}
    return set()


def test_a_busy_farm_is_backed_up_and_restored_to_itself_and_to_a_new_one(tmp_path: Path) -> None:
    backup, is_over = tmp_path / "backup", threading.Event()
    acknowledged: dict[str, bytes] = {}
    with local_farm(workers=0) as rig:

        def keep_submitting() -> None:
            while not is_over.wait(0.1):
                job, data = submit(rig, len(acknowledged))
                acknowledged[job] = data

        submitter = threading.Thread(target=keep_submitting)
        submitter.start()
        try:
            wait_until(lambda: len(acknowledged) >= 10, 120)
            before = dict(acknowledged)
            winnow(rig, "backup", backup)
        finally:
            is_over.set()
            submitter.join()
        late, _ = submit(rig, 10**6)

        winnow(rig, "restore", backup, status=2)
        winnow(rig, "restore", backup, "--replace")
        wait_until(lambda: jobs_of(rig) and late not in jobs_of(rig), 120)
        restored = jobs_of(rig)
        assert restored >= before.keys()
        assert all(node.alive for node in rig.farm.nodes())

        # A second backup takes only what the folder lacks, and that includes what has gone bad.
        winnow(rig, "backup", backup)
        spoilt = next(backup.glob("blobs/*/*"))
        flip_bit(spoilt, 0)
        assert winnow(rig, "backup", backup)["copied_bytes"] == spoilt.stat().st_size

    with local_farm(workers=0) as rig:
        winnow(rig, "restore", backup)
        wait_until(lambda: jobs_of(rig) == restored, 120)
        for job in restored:
            assert rig.client.fetch(str(rig.client.status(job).trace)) == acknowledged[job]
        assert submit(rig, 0)[0] in restored
