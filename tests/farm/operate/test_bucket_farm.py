"""A whole farm whose blobs are in a real S3 server."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from bench.farm.rig import Rig, wait_until
from bench.farm.standin import Planted, standin_trace
from bench.storage.blob_rig import S3Server
from tests.minimize.planted import Bug
from winnow.farm.client import RefusedError
from winnow.farm.operate.local import LocalFarm

WINNOW = str(Path(sys.executable).with_name("winnow"))
TRACE = standin_trace(Planted(Bug(5, ()), 1.0), "look", "run")


def test_a_farm_on_a_bucket_refuses_work_while_that_is_away_and_can_be_backed_up(
    tmp_path: Path,
) -> None:
    farm = LocalFarm(tmp_path / "farm")
    with contextlib.closing(S3Server(tmp_path / "s3")) as server, contextlib.ExitStack() as stack:
        asyncio.run(server.start())
        stack.callback(farm.stop)
        bucket = server.bucket
        keys = {"AWS_ACCESS_KEY_ID": bucket.access_key, "AWS_SECRET_ACCESS_KEY": bucket.secret_key}
        command = [WINNOW, "up", "--dir", str(farm.folder), "--workers", "0", "--detach"]
        command += ["--bucket", bucket.url, "--bucket-endpoint", bucket.endpoint]
        farm.create_if_new(bucket=replace(bucket, secret_key="one that has been withdrawn"))
        subprocess.run(command, env=os.environ | keys, check=True)
        for useless in ("?", server.READER):
            other_keys = keys | {"AWS_ACCESS_KEY_ID": useless}
            subprocess.run(command, env=os.environ | other_keys, check=True)
        assert farm.config().store.bucket == bucket, "only keys that work replace the earlier ones"
        client = Rig(farm).client
        trace = client.submit(TRACE, "first").trace
        assert not list(farm.folder.glob("nodes/*/blobs/*"))

        server.signal(signal.SIGSTOP)
        wait_until(lambda: "bucket" in str(client.farm().refusal), 60)
        with pytest.raises(RefusedError, match="bucket"):
            client.submit(TRACE, "second")
        server.signal(signal.SIGCONT)
        wait_until(lambda: client.farm().refusal is None, 60)

        assert client.fetch(trace) == TRACE
        subprocess.run([WINNOW, "backup", tmp_path / "backup", "--dir", farm.folder], check=True)
        assert (tmp_path / "backup" / "blobs" / trace[:2] / trace).read_bytes() == TRACE
