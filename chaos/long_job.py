"""python -m chaos.long_job: how soon does a job with thousands of recorded attempts resume?

It loses its coordinator and the ledger's leader in the same instant.
"""

import argparse
import math
import random
import sys
import time
from pathlib import Path

from chaos import material
from chaos.answers import Status
from chaos.audit import replay_starts
from chaos.checks.deadlines import RESUMPTION_S
from chaos.client import Client
from chaos.history import FILE_NAME, Recorder
from chaos.lab import Lab, isolate
from chaos.load import LIGHT, Load
from chaos.stage import Stage, names

_WORKERS = 16
_WATCH_S = 45
# A replay that starts within this time may have been permitted before the loss.
_PERMIT_S = 4


def _await_attempts(client: Client, job: str, attempts: int) -> Status:
    """Waits until the job has enough attempts, by its history, since its status lags behind."""
    while True:
        log, status = client.inspect(job).log, client.poll(job).status
        if status and not status.is_open:
            sys.exit(f"the job ended too soon, after {status.replays} attempts: {status.reason}")
        if status and status.owner and log and len(log.attempts) >= attempts:
            print(f"{len(log.attempts)} attempts are recorded", flush=True)
            return status
        time.sleep(1 if log and len(log.attempts) > 0.9 * attempts else 10)


def seconds_to_resume(lab: Lab, recorder: Recorder, seed: int, attempts: int) -> float:
    rng = random.Random(seed)
    specimen = material.tripwire_specimen(rng, wires=attempts // 8, flaps=attempts // 50)
    data = specimen.labelled("long", Path("/dev/null"))
    no_load = Load(lab.access, recorder, LIGHT, seed, Path("/dev/null"))  # it is never started
    client = Client("author", lab.access, recorder, rng)
    while (job := client.submit(data, "long", "long").job) is None:
        time.sleep(1)
    owner = _await_attempts(client, job, attempts).owner or ""
    lost = [lab.leader()]
    lost += [each for each in lab.coordinators if owner.startswith(f"{each.name}-")]
    stage = Stage(lab, recorder, no_load, rng)
    with stage.powerless(lost) if lab.is_isolated else stage.paused(lost):
        lost_s = time.time()
        time.sleep(_WATCH_S)
    print(f"lost {' and '.join(names(lost))}")
    for worker in lab.workers:
        worker.keep_replay_lines()
    starts = replay_starts(line for worker in lab.workers for line in worker.replay_lines)
    delays_s = [each.unix_s - lost_s for each in starts]
    return min((delay_s for delay_s in delays_s if delay_s > _PERMIT_S), default=math.inf)


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m chaos.long_job", description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--attempts", type=int, default=4900, help="a job stops at 5,000")
    parser.add_argument("--folder", type=Path, required=True)
    arguments = parser.parse_args()
    lab = Lab(arguments.folder.resolve(), _WORKERS, isolate())
    recorder = Recorder(lab.folder / FILE_NAME)
    with lab.running(recorder):
        seconds = seconds_to_resume(lab, recorder, arguments.seed, arguments.attempts)
    recorder.close()
    for machine in lab.machines:
        machine.disk.discard()
    print(f"replays resumed after {seconds:.1f} s; the promise is {RESUMPTION_S} s")
    return 0 if seconds <= RESUMPTION_S else 1


if __name__ == "__main__":
    sys.exit(main())
