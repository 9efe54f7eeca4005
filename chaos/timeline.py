"""python -m chaos.timeline FOLDER: shows where the time went in each loss of two machines of a run.

For each loss it prints when writes were acknowledged again, how many replays began in every two
seconds, and what clients saw of the jobs that stood still for longest. Times count from the loss.
"""

import itertools
import sys
from collections import Counter
from pathlib import Path

from chaos.checks.admission import writes
from chaos.checks.attempts import true_starts
from chaos.checks.deadlines import standstills
from chaos.checks.order import clock
from chaos.checks.status import sightings_by_job
from chaos.history import FILE_NAME, History, Struck, read_events

STEP_S = 2
BEFORE_S = 10


def show(history: History) -> None:
    starts, sightings = true_starts(history), sightings_by_job(history)
    written_s = sorted(write.call.answered_s for write in writes(history) if write.call.is_ok)
    for seconds, what, spell in standstills(history):
        zero_s, steps = spell.began_s, range(-BEFORE_S, 36, STEP_S)
        print(f"\n{clock(zero_s)}: {what} stood still for {seconds:.1f} s")
        for fault in history.of(Struck):
            if abs(fault.at_s - zero_s) < 2:
                print(f"  {fault.fault} {' '.join(fault.machines)} {fault.detail[:20]}")
        for name, moments in ("writes", written_s), ("replays", [at_s for at_s, _ in starts]):
            counts = Counter((at_s - zero_s) // STEP_S * STEP_S for at_s in moments)
            print(f"  {name:8}" + "".join(f"{counts[step]:4}" for step in steps))
        print(f"  {'from':8}" + "".join(f"{step:4}" for step in steps))
        own = [round(at_s - zero_s, 1) for at_s, start in starts if start.job == what]
        print(f"  its replays began at {sorted(at_s for at_s in own if -30 < at_s < 45)}")
        seen = sorted(sightings.get(what, ()), key=lambda each: each.call.answered_s)
        for owner, group in itertools.groupby(seen, key=lambda each: each.value.owner):
            print(f"  from {next(group).call.answered_s - zero_s:.1f} its coordinator was {owner}")


if __name__ == "__main__":
    show(History(read_events(Path(sys.argv[1]) / FILE_NAME)))
