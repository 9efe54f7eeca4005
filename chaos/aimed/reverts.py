"""A store goes back in time with its memory, as a virtual machine does that is reverted.

The snapshot is the store itself, frozen. A twin takes over its cable and a copy of its disk, and
lives through the time that will be undone. Then the twin vanishes, and the snapshot wakes up.
"""

import subprocess
import tempfile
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


@contextmanager
def _undone(stage: Stage, store: Machine) -> Iterator[None]:
    """When the block ends, the store's disk and memory are as they were when it began."""
    lab = stage.lab
    store.pause()
    own_namespace = store.namespace
    with tempfile.TemporaryDirectory(dir=lab.folder) as scratch:
        disk = Disk(Path(scratch))
        subprocess.run(["cp", "-a", store.disk.folder, disk.folder], check=True)
        namespace = own_namespace.with_name(disk.root.name)
        inside = network.new_namespace(namespace)
        network.move_cable(store.address, own_namespace, namespace)
        twin = Machine(store.name, "store", store.address, inside, disk, lab.folder)
        is_serving = twin.watch_for(b"caught up, and serving")
        twin.start()
        try:
            until(is_serving, patience_s=60)
            stage.wait(1, 3)
            yield
            network.move_cable(store.address, namespace, own_namespace)
        finally:
            twin.kill()
    store.resume()
    stage.note("revert", [store])
