"""Backups that are taken under load and among faults, and the restoring of the last one."""

import time
from contextlib import ExitStack
from pathlib import Path

from chaos.audit import Audit
from chaos.history import BackedUp, Recorder, Restored, Stuck
from chaos.lab import Lab
from chaos.load import LIGHT, Load
from chaos.stage import Stage

_TRACES = "traces-before-the-backup"


def back_up_among_faults(stage: Stage) -> None:
    """Takes a backup while two stores are wiped and a third is silent.

    It may be refused. If it says that it succeeded, it must be complete.
    """
    stores = stage.rng.sample(stage.stores, 5)
    with ExitStack() as faults:
        if stage.rng.random() < 0.3:
            faults.enter_context(stage.out_of_reach(stores[:2]))
        else:
            # The two vote again within seconds. Some of their blobs are on the silent one alone.
            faults.enter_context(stage.partly_paused(stores[:1], "blobs"))
            with stage.killed(stores[1:3], "empty-disk"):
                for store in stores[1:3]:
                    store.disk.wipe()
        stage.wait(3, 6)
        complaint = _back_up(stage)
    if complaint and stage.await_health() and (complaint := _back_up(stage)):
        stage.recorder.add(Stuck(f"a whole farm could not be backed up: {complaint}", time.time()))


def _back_up(stage: Stage) -> str:
    """Says what went wrong, if anything did."""
    folder = _folder_of(stage.lab)
    traces, builds, began_s = stage.load.traces[:], stage.load.builds[:], time.time()
    done = stage.lab.operate("backup", str(folder))
    if done.returncode:
        return f"{done.stdout}{done.stderr}"
    held = {path.name for path in folder.glob("blobs/*/*")}
    stage.recorder.add(BackedUp(began_s, tuple({*traces, *builds} - held)))
    (stage.lab.folder / _TRACES).write_text("\n".join(traces))
    return ""


def restore_under_load(lab: Lab, recorder: Recorder, seed: int) -> None:
    """Wipes every store, restores the last backup, and checks what the farm then has.

    A restore takes the farm back in time, so these clients' requests go in a separate history.
    """
    if not (lab.folder / _TRACES).exists():
        return
    print("restoring the last backup to empty disks", flush=True)
    apart = Recorder(lab.folder / "history-of-the-restore.jsonl.zst")
    load = Load(lab.access, apart, LIGHT, -seed, lab.starts)
    load.start()
    try:
        load.await_acknowledgement()
        for store in lab.stores:
            store.kill()
        for store in lab.stores:
            store.disk.wipe()
            store.start()
        lab.operate("stores", "--wait", "60")
        done = lab.operate("restore", str(_folder_of(lab)), "--replace")
        load.await_acknowledgement()
    finally:
        load.stop()
    if done.returncode:
        recorder.add(Stuck(f"the restore failed: {done.stdout}{done.stderr}", time.time()))
    elif lab.await_health(recorder, may_workers_rest=True):
        audit = Audit(lab.access, apart)
        unreadable = audit.unreadable((lab.folder / _TRACES).read_text().split())
        recorder.add(Restored(audit.await_the_jobs(), unreadable))
    apart.close()


def _folder_of(lab: Lab) -> Path:
    return lab.folder / "disks" / "backup"
