"""Tries a target in a worker's sandbox on this machine, for `winnow check`.

Run as a program, this file is the part inside the sandbox.
"""

import subprocess
import sys
import tempfile
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

from msgspec import Struct, msgpack

from winnow.farm.worker.sandbox import choose_sandbox
from winnow.onboarding.advice import Remark, logs_in_words, remarks_on
from winnow.onboarding.checkup import check_up
from winnow.testbed.processes.installs import tree_of
from winnow.trace.errors import BadInputError
from winnow.trace.removal import remove_folder
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import Topology

_ADVICE = (
    "A worker shows a controller only its own files and the system's, and gives it no network and "
    "few of your variables. Name what it needs in `files`, `bundle` or [env]. If your workers list "
    "a folder under `readable`, check again with --readable FOLDER."
)


class SandboxTrial(Struct, frozen=True):
    ok: bool | None  # None if this machine can make no sandbox
    trouble: str = ""

    @property
    def remark(self) -> Remark:
        if self.ok:
            return Remark("ok", "on a worker", "it works in a worker's sandbox too")
        if self.ok is None:
            return Remark("note", "on a worker", f"not tried, since {self.trouble}")
        return Remark("FAIL", "on a worker", f"{self.trouble}\n{_ADVICE}")


def try_in_sandbox(
    target: Target, topology: Topology, readable: Sequence[Path] = ()
) -> SandboxTrial:
    """Checks a target, which must be installed, as a worker with the default settings runs it."""
    folder = Path(tempfile.mkdtemp(prefix="winnow-check-"))
    try:
        sandbox = choose_sandbox("auto", (), folder, readable)
        sandbox = replace(sandbox, layers=tuple(each.folder for each in tree_of(target).layers))
        scratch = sandbox.make_scratch()
        done = subprocess.run(
            sandbox.command(scratch, [sys.executable, "-P", "-m", __name__]),
            input=msgpack.encode((target, topology)),
            env=sandbox.environment(scratch),
            capture_output=True,
            start_new_session=True,
        )
    except (BadInputError, OSError) as error:
        return SandboxTrial(None, str(error))
    finally:
        remove_folder(folder)
    if done.returncode:
        trouble = (done.stdout or done.stderr).decode(errors="replace").strip()
        return SandboxTrial(False, trouble or f"the check ended with status {done.returncode}")
    return SandboxTrial(True)


def main() -> int:
    target, topology = msgpack.decode(sys.stdin.buffer.read(), type=tuple[Target, Topology])
    try:
        checkup = check_up(target, topology)
    except BadInputError as error:
        print(error)
        return 1
    failures = [each.text for each in remarks_on(checkup, target, topology) if each.level == "FAIL"]
    print(*logs_in_words(checkup), *failures, sep="\n")
    return 0 if checkup.is_ok else 1


if __name__ == "__main__":
    sys.exit(main())
