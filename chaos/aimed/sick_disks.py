"""Disks that half work: slow or out of inodes at a cold start, unreadable for a while, or old."""

import subprocess
import threading
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from chaos.aimed.nights import running_nights
from chaos.machine import Machine
from chaos.stage import REFUSING_S, TWO_LOST_S, Stage, image_of, until

_STALL_S = 7.0
_UNREADABLE_TRACES = 3
_UNREADABLE_S = 15
_OUTBOX_PATIENCE_S = 60


def restart_with_a_slow_disk(stage: Stage) -> None:
    """All stores are killed. One comes back on a slow disk, which half the time is empty too."""
    victim = stage.rng.choice((stage.stores[0], stage.rng.choice(stage.stores)))
    stage.await_acknowledgement()
    with ExitStack() as faults:
        with stage.killed(stage.stores):
            if stage.rng.random() < 0.5:
                victim.disk.wipe()
                stage.note("empty-disk", [victim])
            faults.enter_context(_slow(stage, victim))
        stage.hold_a_spell("two-lost", [victim], TWO_LOST_S)


def restart_without_inodes(stage: Stage) -> None:
    """All stores are killed, and the leader's disk can hold no new file when they start again."""
    leader, *others = stage.stores_led_by_the_leader()
    stage.await_acknowledgement()
    with ExitStack() as faults:
        with stage.killed([*others, leader]):
            faults.enter_context(image_of(leader).without_inodes())
        stage.note("no-inodes", [leader])
        stage.hold_a_spell("two-lost", [leader], TWO_LOST_S)


def run_out_of_inodes(stage: Stage) -> None:
    with ExitStack() as faults:
        for store in stage.lab.stores:
            faults.enter_context(image_of(store).without_inodes())
        stage.note("no-inodes", stage.lab.stores)
        stage.hold_a_spell("no-room", stage.lab.stores, REFUSING_S)


def fail_reads_for_a_while(stage: Stage) -> None:
    """Every copy of a few traces gives read errors. Afterwards, all of them are sound."""
    traces = stage.load.traces[-_UNREADABLE_TRACES:]
    with ExitStack() as faults:
        for store in stage.lab.stores:
            copies = [store.disk.folder / "blobs" / each[:2] / f"{each}.0" for each in traces]
            faults.enter_context(_failing_reads(store, copies))
        stage.note("read-errors", stage.lab.stores, " ".join(traces))
        with stage.load.guest("reader") as client:
            for trace in traces:
                client.fetch(trace)
        stage.wait(_UNREADABLE_S, _UNREADABLE_S)


def give_a_worker_its_old_outbox(stage: Stage) -> None:
    """A worker comes back with failing traces that it has handed in already."""
    with running_nights(stage, 1, chance=1):
        stage.wait(20, 20)
        _restore_an_outbox(stage)
        stage.wait(10, 10)


def _restore_an_outbox(stage: Stage) -> None:
    def holders() -> list[Machine]:
        return [each for each in stage.lab.workers if any(each.disk.folder.glob("outbox/*"))]

    while until(lambda: bool(holders()), _OUTBOX_PATIENCE_S):
        for worker in holders():
            stage.back_up([worker])
            if any(worker.disk.backup.glob("outbox/*")):
                stage.wait(10, 20)
                with stage.killed([worker], "old-disk"):
                    worker.disk.restore()
                return


@contextmanager
def _slow(stage: Stage, store: Machine) -> Iterator[None]:
    is_over, stall_s = threading.Event(), stage.rng.choice((1.0, _STALL_S))

    def stutter() -> None:
        while not is_over.wait(0.002):
            image_of(store).stall(stall_s)

    thread = threading.Thread(target=stutter)
    thread.start()
    stage.note("slow-disk", [store], f"each write waits up to {stall_s} s")
    try:
        yield
    finally:
        is_over.set()
        thread.join()


@contextmanager
def _failing_reads(store: Machine, files: list[Path]) -> Iterator[None]:
    """Has strace fail each read of these files by the store's blob server."""
    reads = "read,pread64,sendfile"
    command = ["strace", "-f", "-o", "/dev/null", f"--trace={reads}", f"--inject={reads}:error=EIO"]
    command += [f"--trace-path={file}{ending}" for file in files for ending in ("", ".damaged")]
    command += [f"--attach={pid}" for pid in store.pids_of("blobs")]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
        assert tracer.stderr is not None
        try:
            if "attached" not in (said := tracer.stderr.readline()):
                raise RuntimeError(said)
            yield
        finally:
            tracer.terminate()
            tracer.communicate()
