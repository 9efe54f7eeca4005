"""A large build on its whole way: packed, recorded, sent to a farm, minimized, fetched, exported.

    python -m bench.large_build --megabytes 1000

The user, the farm's workers and a colleague each have a folder of installs of their own, as on
separate machines. The build is the sample controller, among so many MB that do not compress.
"""

import argparse
import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any
from unittest import mock

from bench.farm.rig import local_farm
from winnow.builds.store import INSTALLS_VARIABLE

KESTREL = Path(__file__).parents[1] / "targets" / "kestrel"
WINNOW = str(Path(sys.executable).with_name("winnow"))


def write_target(folder: Path, megabytes: int) -> Path:
    shutil.copytree(KESTREL, folder / "build")
    chance = random.Random(1)
    for number in range(megabytes):
        (folder / "build" / f"library-{number}").write_bytes(chance.randbytes(10**6))
    lines = (KESTREL / "buggy.toml").read_text().replace("{here}", "{bundle}").splitlines()
    lines = ['bundle = "build"' if line.startswith("files =") else line for line in lines]
    (folder / "target.toml").write_text("\n".join(lines))
    return folder / "target.toml"


class Machine:
    def __init__(self, folder: Path, **env: str) -> None:
        self.env = os.environ | env | {INSTALLS_VARIABLE: str(folder)}

    def run(self, step: str, *arguments: object, status: int = 0) -> Any:
        began_s = time.monotonic()
        command = [WINNOW, *map(str, arguments), "--json"]
        done = subprocess.run(command, env=self.env, capture_output=True, text=True)
        assert done.returncode == status, f"{step}: {done.stdout}{done.stderr}"
        print(f"{time.monotonic() - began_s:6.1f} s  {step}")
        return json.loads(done.stdout)


def follow(folder: Path, megabytes: int, workers: int) -> None:
    """Raises AssertionError where the build does not arrive, or arrives more than once."""
    target, trace = write_target(folder, megabytes), folder / "failing.trace"
    result, whole = folder / "result.trace", folder / "whole.trace"
    with (
        mock.patch.dict(os.environ, {INSTALLS_VARIABLE: str(folder / "workers")}),
        local_farm(workers=workers) as rig,
    ):
        config = rig.farm.config()
        farm = {"WINNOW_URL": ",".join(config.urls), "WINNOW_TOKEN": config.token("submit")}
        user = Machine(folder / "user", **farm)
        user.run("pack and unpack", "install", target)
        user.run("the same, unchanged", "install", target)
        scenario = KESTREL / "triggers" / "takeover-gap.jsonl"
        record = ["record", target, "-t", "leaf-spine:16", "--scenario", scenario, "-o", trace]
        user.run("record", *record, "--env", "KESTREL_BUGS=takeover-gap", status=1)
        assert trace.stat().st_size < 10**6
        colleague = Machine(folder / "colleague", **farm)
        refusal = colleague.run("submit without the build", "submit", trace, status=2)
        assert "does not have the build's bundle" in refusal["error"]
        job = user.run("submit, with the build", "submit", trace)["job"]
        colleague.run("submit again, from elsewhere", "submit", trace, "--no-minimize")
        assert user.run("minimize", "status", job, "--wait")["state"] == "done"
        assert len(list((folder / "workers").glob("bundles/*/controller.py"))) == 1
        colleague.run("fetch the result and the build", "fetch", job, "-o", result)
    colleague.run("export as one file", "export", result, "--format", "standalone", "-o", whole)
    stranger = Machine(folder / "stranger")
    stranger.run("replay without the build", "replay", result, status=2)
    assert stranger.run("replay that file", "replay", whole, "--times", 3, status=1)["reproduced"]
    print(f"bytes: the trace {trace.stat().st_size:,}, the one file {whole.stat().st_size:,}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--megabytes", type=int, default=1000)
    parser.add_argument("--workers", type=int, default=2)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        Path(scratch).chmod(0o755)  # the workers' sandbox may run as another user
        follow(Path(scratch), options.megabytes, options.workers)
