"""How much sooner a lone job ends when its replays may borrow the cores of idle workers.

    python -m bench.farm.lending failure.trace --times 3

It starts a farm with a worker on each core, and minimizes the trace with lending and without, in
turn. Use a controller whose start is bound by CPU.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from winnow.farm.worker.cores import CORES_FOLDER

WINNOW = [sys.executable, "-m", "winnow"]


def _winnow(*words: object) -> Any:
    done = subprocess.run([*WINNOW, *map(str, words), "--json"], capture_output=True)
    return json.loads(done.stdout)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trace", type=Path)
    parser.add_argument("--times", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        farm, workers = Path(scratch, "farm"), Path(scratch, "workers")
        up = _winnow("up", "--dir", farm, "--workers", 0, "--detach")
        os.environ.update(WINNOW_URL=up["url"], WINNOW_TOKEN=up["token"])
        command = [*WINNOW, "worker", "--each-core", "--name", "here", "--dir", str(workers)]
        machine = subprocess.Popen([*command, "--config", farm / "config/worker.json"])
        try:
            time.sleep(10)
            for turn in range(2 * arguments.times):
                job = _winnow("submit", arguments.trace, "--key", turn)["job"]
                began_s, status = time.monotonic(), _winnow("status", job, "--wait")
                lends = (workers / CORES_FOLDER).exists()
                print(
                    f"{'with' if lends else 'without'} lending: {status['state']}, "
                    f"{status['inputs']} inputs, {status['replays']} replays, "
                    f"{time.monotonic() - began_s:.0f} s",
                    flush=True,
                )
                time.sleep(3)  # until every worker has said that it is idle
                names = (CORES_FOLDER, "put-away") if lends else ("put-away", CORES_FOLDER)
                (workers / names[0]).rename(workers / names[1])
        finally:
            machine.terminate()
            machine.wait()
            _winnow("down", "--dir", farm)


if __name__ == "__main__":
    main()
