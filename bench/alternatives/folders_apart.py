"""A design that lost: excuse a failure if its inputs pass once each machine has its own {here}.

    python -m bench.alternatives.folders_apart

Both toys have two replicas that write one file. See journal/runs-like-real-machines.md.
"""

import shutil
import tempfile
from pathlib import Path
from unittest.mock import patch

from tests.minimize.toy import make_target
from tests.testbed.toys import LINK_DOWN, run
from winnow.testbed.processes.workspace import Workspace
from winnow.trace.targets.target_file import load_target

RUNS = 5
TOYS = {
    "correct, with a file of its own": """
        open("pid", "w").write(str(os.getpid()))
        def react(switch): assert open("pid").read() == str(os.getpid())
    """,
    "faulty as a standby, with a lease": """
        import fcntl
        lease = open("lease", "w")
        try: fcntl.flock(lease, fcntl.LOCK_EX | fcntl.LOCK_NB); routes = {}
        except OSError: routes = None
        def react(switch): routes.pop(switch, None)
    """,
}
_shared = Workspace.placeholders


def _apart(workspace: Workspace, machine: int) -> dict[str, str]:
    own = shutil.copytree(workspace.here, workspace.folder / f"here-{machine}", dirs_exist_ok=True)
    return _shared(workspace, machine) | {"here": str(own)}


def main() -> None:
    for name, code in TOYS.items():
        for layout, placeholders in ("shared", _shared), ("apart", _apart):
            with tempfile.TemporaryDirectory() as folder:
                target = load_target(make_target(Path(folder, "toy"), code, top="replicas = 2"))
                with patch.object(Workspace, "placeholders", placeholders):
                    runs = [run(Path(folder), target, LINK_DOWN).summary for _ in range(RUNS)]
            print(f"{name}, {layout}: {sum(bool(it.violation) for it in runs)} of {RUNS} fail")


if __name__ == "__main__":
    main()
