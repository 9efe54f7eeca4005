"""Plots that only a farm of six voters in three zones can bear, with no operator's word.

Each fault is followed by a "two-lost" spell, in which all work must resume within 30 s.
"""

import shutil

from chaos.stage import REFUSING_S, TWO_LOST_S, Stage


def lose_a_zone_and_then_another_store(stage: Stage) -> None:
    """While a zone is lost, the leader restarts, and then a store is paused; or the other way."""
    zone = stage.rng.choice(stage.stores_led_by_the_leader()[:2]).zone
    lost = [store for store in stage.lab.stores if store.zone == zone]
    left = [store for store in stage.stores if store.zone != zone]
    stage.wait(10, 10)
    stage.await_acknowledgement()
    with stage.out_of_reach(lost):
        stage.hold_a_spell("two-lost", lost, TWO_LOST_S)
        victims = [stage.lab.leader(among=left), stage.rng.choice(left)]
        for fault in stage.rng.sample([stage.killed, stage.paused], 2):
            with fault([victims.pop(0)]):
                stage.wait(3.3, 12)
            stage.hold_a_spell("two-lost", lost, TWO_LOST_S)


def cut_the_power_with_a_store_gone(stage: Stage) -> None:
    """Every machine loses power, and one store does not come back until the plot is over."""
    gone = stage.rng.sample(stage.stores_led_by_the_leader()[:2], 1)
    with stage.killed(gone, "empty-disk"):
        gone[0].disk.wipe()
        stage.wait(0, 12)
        stage.await_acknowledgement()
        with stage.powerless(stage.others(gone)):
            stage.wait(0, 1)
        stage.hold_a_spell("two-lost", gone, TWO_LOST_S)


def bring_back_a_replaced_machine(stage: Stage) -> None:
    """A replaced store's machine returns with the old files, first with its disk and then without.

    A coordinator restarts with those files too. The old machine must not disturb the farm while two
    stores are lost, nor make a quorum with three.
    """
    lab, old_config = stage.lab, stage.lab.folder / "old-config"
    old = stage.rng.choice(stage.stores_led_by_the_leader()[:2])
    coordinator = stage.rng.choice(lab.coordinators)
    others = [store for store in stage.stores if store is not old]
    shutil.copytree(lab.folder / "config", old_config, dirs_exist_ok=True)
    old.kill()
    new = lab.replace(old)
    stage.note("replacement", [new], f"{old.address} by {new.address}")
    old.config = old_config / "store.json"
    for disk in ("its old disk", "an empty disk"):
        if not stage.await_health():
            break
        with stage.killed([coordinator]):
            coordinator.config = old_config / "coordinator.json"
        lost = stage.rng.sample(others, 2)
        with stage.out_of_reach(lost):
            stage.wait(10, 10)
            with stage.out_of_reach([new]):
                old.start()
                stage.note("old-machine", [old], f"with {disk}")
                stage.hold_a_spell("no-quorum", [new, *lost], REFUSING_S)
            stage.hold_a_spell("two-lost", lost, TWO_LOST_S)
        old.kill()
        old.disk.wipe()
    coordinator.config = lab.folder / "config" / "coordinator.json"
    old.disk.discard()
    lab.reconfigure("--erased", old.name)


def replace_two_running_stores(stage: Stage) -> None:
    """The leader and another store are replaced, and are erased once the farm is healthy."""
    lab, replaced = stage.lab, stage.stores_led_by_the_leader()[:2]
    stage.await_acknowledgement()
    for old in replaced:
        new = lab.replace(old)
        stage.note("replacement", [new], f"{old.address} by {new.address}")
    stage.hold_a_spell("two-lost", replaced, TWO_LOST_S)
    stage.await_health()
    for old in replaced:
        old.kill()
        old.disk.discard()
        lab.reconfigure("--erased", old.name)


def split_in_halves(stage: Stage) -> None:
    """Three stores are cut off from the other three, and everybody else reaches all six."""
    stores = stage.shuffled_stores()
    with stage.partitioned(stores[:3], stores[3:]):
        stage.hold_a_spell("no-quorum", stores[:3], REFUSING_S)
    stage.hold_a_spell("two-lost", [], TWO_LOST_S)
