"""A store goes back in time with its memory, as a virtual machine does that is reverted.

The snapshot is the store itself, frozen. A twin takes over its cable and a copy of its disk, and
lives through the time that will be undone. Then the twin vanishes, and the snapshot wakes up.
"""

import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from chaos import network
from chaos.disks import Disk
from chaos.machine import Machine
from chaos.stage import TWO_LOST_S, Stage, until


def revert_beside_two_laggards(stage: Stage, spoils_a_disk: bool = False) -> None:
    """Reverts a store, and cuts off two stores that have the latest writes.

    Just one other store then has those writes.
    """
    reverted, *others = stage.shuffled_stores()
    laggards, holders = others[:2], others[-2:]
    with ExitStack() as lagging:
        with _undone(stage, reverted):
            lagging.enter_context(stage.partitioned(laggards, stage.others(laggards)))
            stage.wait(14, 18)
            stage.await_acknowledgement()
            cut_off = stage.partitioned(holders, stage.others(holders))
            cut_off.__enter__()
            if spoils_a_disk:
                with stage.killed([others[2]], "empty-disk"):
                    others[2].disk.wipe()
        # They remember how far the ledger had got, and no promise may rest on that.
        with stage.killed(stage.lab.coordinators, "empty-disk"):
            for coordinator in stage.lab.coordinators:
                coordinator.disk.wipe()
    stage.wait(25, 30)
    cut_off.__exit__(None, None, None)


def revert_beside_a_bad_disk(stage: Stage) -> None:
    """The last holder loses its disk too, so the reverted store must find out what has happened."""
    revert_beside_two_laggards(stage, spoils_a_disk=True)


def revert_the_leader_among_restarts(stage: Stage) -> None:
    """Reverts the leader, which wakes up believing that it still leads.

    Meanwhile one lagging store restarts, and so do two that have the latest writes.
    """
    reverted, *others = stage.stores_led_by_the_leader()
    laggards, holders = others[:2], others[-2:]
    with ExitStack() as holders_away:
        with ExitStack() as lagging, _undone(stage, reverted):
            lagging.enter_context(stage.partitioned(laggards, stage.others(laggards)))
            stage.wait(10, 14)
            stage.await_acknowledgement()
            holders_away.enter_context(stage.killed(holders))
            with stage.killed([laggards[0], *stage.lab.coordinators]):
                for coordinator in stage.lab.coordinators:
                    coordinator.disk.wipe()
        stage.wait(18, 22)


def revert_as_two_are_lost(stage: Stage) -> None:
    """For 2 s, only four stores get the writes. One of those forgets them, and two are lost.

    The reverted store has also stood still while its twin started, which takes some seconds more.
    """
    stores = stage.stores_led_by_the_leader()
    (reverted, *lost), laggards = stage.rng.sample(stores[:4], 3), stores[4:]
    with ExitStack() as losing:
        with ExitStack() as lagging, _undone(stage, reverted):
            lagging.enter_context(stage.partitioned(laggards, stage.others(laggards)))
            stage.wait(2, 2)
            losing.enter_context(stage.out_of_reach(lost))
        stage.hold_a_spell("two-lost", lost, TWO_LOST_S)


def revert_briefly_beside_an_old_disk(stage: Stage) -> None:
    """For a moment only four stores get the writes. One of them is reverted by too little to
    notice, one restarts with an old disk, and the last two are lost as the cut heals.

    The lagging stores never hear the twin, so they cannot give the revert away.
    """
    leader, holder, reverted, old, *laggards = stage.stores_led_by_the_leader()
    holders, coordinators = [leader, holder], stage.lab.coordinators
    stage.back_up([old])
    with ExitStack() as losing:
        with _twin_of(stage, reverted) as twin:
            reverted.resume()
            twin.start()
            stage.wait(15, 15)
            stage.await_health()
            with ExitStack() as lagging:
                lagging.enter_context(stage.partitioned(laggards, [reverted]))
                with _standing_in(stage, twin, reverted):
                    lagging.enter_context(stage.partitioned(laggards, stage.others(laggards)))
                    stage.wait(0.6, 0.6)
                    for machine in (*holders, old, *coordinators):
                        machine.pause()
        losing.enter_context(stage.killed(holders))
        with stage.killed([old, *coordinators], "old-disk"):
            old.disk.restore()
            for coordinator in coordinators:
                coordinator.disk.wipe()
        # No deadline holds, since the farm rightly waits if the store has noticed its revert.
        stage.wait(TWO_LOST_S, TWO_LOST_S)


@contextmanager
def _undone(stage: Stage, store: Machine) -> Iterator[None]:
    """When the block ends, the store's disk and memory are as they were when it began."""
    with _twin_of(stage, store) as twin, _standing_in(stage, twin, store):
        stage.wait(1, 3)
        yield


@contextmanager
def _twin_of(stage: Stage, store: Machine) -> Iterator[Machine]:
    """Gives a machine with a copy of the store's disk, and no cable. The store is left frozen."""
    with tempfile.TemporaryDirectory(dir=stage.lab.folder) as scratch:
        disk = Disk(Path(scratch))
        store.pause()
        subprocess.run(["cp", "-a", store.disk.folder, disk.folder], check=True)
        namespace = store.namespace.with_name(disk.root.name)
        inside = network.new_namespace(namespace)
        network.lend_address(store.address, namespace)
        twin = Machine(store.name, "store", store.address, inside, disk, stage.lab.folder)
        try:
            yield twin
        finally:
            twin.kill()


@contextmanager
def _standing_in(stage: Stage, twin: Machine, store: Machine) -> Iterator[None]:
    """Freezes the store, and has its twin serve in its place."""
    is_serving, began_s = twin.watch_for(b"caught up, and serving"), time.monotonic()
    store.pause()
    network.move_cable(store.address, store.namespace, twin.namespace)
    twin.start()
    until(is_serving, patience_s=60)
    yield
    network.move_cable(store.address, twin.namespace, store.namespace)
    store.resume()
    stage.note("revert", [store], f"by {time.monotonic() - began_s:.1f} s")
