"""One run, from an empty folder to a history."""

import time
from collections.abc import Iterable
from pathlib import Path

from chaos.aimed.backups import restore_under_load
from chaos.audit import Audit, controller_starts, replay_starts
from chaos.history import FILE_NAME, Event, Recorder, Stuck
from chaos.lab import Lab
from chaos.load import Load, Mix
from chaos.nemesis import Nemesis

_OUTBOX_PATIENCE_S = 60


def run(lab: Lab, mix: Mix, seed: int, rounds: Iterable[str], restores: bool) -> None:
    recorder = Recorder(lab.folder / FILE_NAME)
    load = Load(lab.access, recorder, mix, seed, lab.starts)
    try:
        with load.receiver.listening(), lab.running(recorder):
            _strike_under_load(lab, load, recorder, seed, rounds)
            _audit(lab, load, recorder, lab.starts)
            if restores:
                restore_under_load(lab, recorder, seed)
    finally:
        recorder.close()


def _strike_under_load(
    lab: Lab, load: Load, recorder: Recorder, seed: int, rounds: Iterable[str]
) -> None:
    if not lab.await_health(recorder, may_workers_rest=False):
        return
    load.start()
    try:
        load.await_acknowledgement()
        Nemesis(lab, load, recorder, seed).play(rounds)
    finally:
        load.stop()


def _audit(lab: Lab, load: Load, recorder: Recorder, starts: Path) -> None:
    print("the faults are over; waiting for the jobs to end, and reading all back", flush=True)
    audit = Audit(lab.access, recorder)
    audit.await_the_jobs()
    _await_empty_outboxes(lab, recorder)
    statuses = audit.await_the_jobs()
    audit.read_back(statuses)
    audit.read_bugs(load.merged_bugs, load.split_bugs, load.receiver.taken)
    audit.read_packs()
    notes: list[Event] = [*controller_starts([starts])]
    for worker in lab.workers:
        worker.keep_replay_lines()
        notes += replay_starts(worker.replay_lines)
    for note in notes:
        recorder.add(note)
    audit.read_logs(statuses)
    # With no work left, nothing can starve a worker, and its last rest is soon over.
    lab.await_health(recorder, may_workers_rest=False)


def _await_empty_outboxes(lab: Lab, recorder: Recorder) -> None:
    deadline_s = time.monotonic() + _OUTBOX_PATIENCE_S
    while left := [path for each in lab.workers for path in each.disk.folder.glob("outbox/*")]:
        if time.monotonic() > deadline_s:
            recorder.add(Stuck(f"a worker has not handed in {left[0]}", time.time()))
            return
        time.sleep(0.5)
