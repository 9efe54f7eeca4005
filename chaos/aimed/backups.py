"""Backups that are taken under load and among faults, and the restoring of the last one."""

import re
import shutil
import signal
import sqlite3
import subprocess
import time
from contextlib import ExitStack, closing
from pathlib import Path
from subprocess import PIPE, STDOUT

from chaos.aimed.nights import running_nights
from chaos.audit import Audit
from chaos.history import BackedUp, Recorder, Restored, Stuck
from chaos.lab import Lab
from chaos.load import LIGHT, Load
from chaos.stage import Stage, names, until

_TRACES = "traces-before-the-backup"
# In this time a young night saves its totals twice, and deletes those that it had at the start.
_SLOW_S = 40


def back_up_among_faults(stage: Stage) -> None:
    """Takes a backup while two stores are wiped and a third is silent.

    It may be refused. If it says that it succeeded, it must be complete.
    """
    stores = stage.shuffled_stores()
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


def back_up_beside_deletions(stage: Stage) -> None:
    """Takes two slow backups while a night keeps deleting its earlier totals. Both must succeed.

    One store is down during the second, so that no blob can be known to be absent.
    """
    with running_nights(stage, 1):
        for lost in ([], stage.rng.sample(stage.stores, 1)):
            shutil.rmtree(_folder_of(stage.lab), ignore_errors=True)
            (stage.lab.folder / _TRACES).unlink(missing_ok=True)
            with stage.killed(lost):
                if complaint := _back_up(stage, _SLOW_S):
                    what = f"no backup could be taken without {names(lost)}: {complaint}"
                    stage.recorder.add(Stuck(what, time.time()))


def _back_up(stage: Stage, slow_s: float = 0) -> str:
    """Says what went wrong, if anything did. For `slow_s` the command runs only now and then."""
    folder = _folder_of(stage.lab)
    traces, builds, began_s = stage.load.traces[:], stage.load.builds[:], time.time()
    command = stage.lab.operators_command("backup", str(folder))
    with subprocess.Popen(command, stdout=PIPE, stderr=STDOUT, text=True) as backup:
        if slow_s:
            until(lambda: any(folder.glob("blobs/*")) or backup.poll() is not None, 60)
        slow_until_s = time.monotonic() + slow_s
        while time.monotonic() < slow_until_s and backup.poll() is None:
            backup.send_signal(signal.SIGSTOP)
            time.sleep(1)
            backup.send_signal(signal.SIGCONT)
            time.sleep(0.03)
        said, _ = backup.communicate()
    if backup.returncode:
        return said or f"status {backup.returncode}"
    held = {path.name for path in folder.glob("blobs/*/*")}
    lacking = {*traces, *builds, *_books_of_open_nights(folder / "ledger.sqlite")} - held
    stage.recorder.add(BackedUp(began_s, tuple(lacking)))
    (stage.lab.folder / _TRACES).write_text("\n".join(traces))
    return ""


def _books_of_open_nights(ledger: Path) -> list[str]:
    """The blobs in which the nights that a backup would carry on have their totals."""
    query = "SELECT log, record FROM appends WHERE log LIKE 'job.%' ORDER BY version"
    with closing(sqlite3.connect(f"file:{ledger}?immutable=1", uri=True)) as database:
        latest = dict(database.execute(query))
    records = (each for each in latest.values() if b'"state":"running"' in each)
    return [book.decode() for each in records for book in re.findall(rb'"book":"(\w{64})"', each)]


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
        done = lab.operate("restore", str(_folder_of(lab)), "--replace", "--keep-secrets")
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
