"""Plots against cold starts and `winnow stores --go-on`."""

import shutil
import socket
import time
from contextlib import suppress
from urllib.parse import urlsplit

from chaos.aimed.catch_ups import cut_power
from chaos.history import Stuck
from chaos.machine import Machine
from chaos.stage import REFUSING_S, TWO_LOST_S, Stage, until

# The command says that it is safe to run again. It should not take more than this.
_WORDS = 3


def pass_old_disks_for_new(stage: Stage) -> None:
    """With two stores down, two more go back to disks that were copied as they ran."""
    stores = stage.shuffled_stores()
    down, copied, witnesses = stores[:2], stores[2:4], stores[4:]
    with stage.killed(down):
        stage.wait(10, 12)
        if stage.rng.random() < 0.5:
            # Their NATS servers and blob servers go on answering.
            with stage.partly_paused(copied, "main"):
                for store in copied:
                    store.disk.back_up()
                stage.wait(14, 14)
                for store in (*copied, *witnesses):
                    store.kill()
        else:
            stage.back_up(copied)
            stage.wait(4, 8)
            stage.await_acknowledgement()
        for machine in stage.others(down):
            machine.pause()
        for machine in stage.others(down):
            machine.kill()
            machine.keep_replay_lines()
        stage.note("kill", stage.others(down))
        only = stage.rng.choice(("", "", "ledger", "" if stage.lab.bucket else "blobs"))
        for store in copied:
            store.disk.restore(only)
        stage.note("old-disk", copied, only)
        # They remember how far the ledger had got, and no promise may rest on that.
        for coordinator in stage.lab.coordinators:
            coordinator.disk.wipe()
    for machine in stage.others(witnesses):
        machine.start()
    stage.wait(6, 12)
    stage.start_one_by_one(witnesses)


def boot_a_stale_majority(stage: Stage) -> None:
    """Old disks make up a quorum with two stores, and a coordinator, that had been down."""
    stores = stage.shuffled_stores()
    old, holders, coordinator = stores[2:-2], stores[-2:], stage.rng.choice(stage.lab.coordinators)
    stage.back_up(old)
    with stage.killed([*stores[:2], coordinator]):
        stage.wait(10, 14)
        stage.await_acknowledgement()
        for store in old:
            store.kill()
            store.disk.restore()
        stage.note("old-disk", old)
        away = stage.out_of_reach(holders)
        away.__enter__()
    for store in old:
        store.start()
    _await_coordinators(stage)
    stage.hold_a_spell("no-quorum", holders, REFUSING_S)
    away.__exit__(None, None, None)


def strike_the_start(stage: Stage) -> None:
    """Injects faults within moments of the steps in which the stores start a new epoch."""
    rng, first = stage.rng, stage.stores[0]
    may_spoil = rng.sample(stage.stores, 2)
    stage.back_up(may_spoil)
    for _ in range(3):
        # The first store starts epochs. If it is behind, it has to fetch the ledger from another.
        with stage.killed([first]):
            stage.wait(0, 2)
            with stage.killed(stage.stores[1:]):
                words = rng.choice((b"a new epoch is being",) * 2 + (b"starting epoch",))
                has_begun = rng.choice(stage.stores).watch_for(words)
        until(has_begun, patience_s=40)
        time.sleep(rng.expovariate(1 / 0.03))
        if rng.random() < 0.5:
            with stage.out_of_reach(rng.sample([first, *rng.sample(stage.stores[1:], 2)], 2)):
                stage.wait(0, 8)
        else:
            slow = [first] if first not in may_spoil else []
            with stage.paused(slow or [rng.choice(stage.stores[1:])]):
                with stage.killed(may_spoil):
                    stage.spoil(may_spoil)
                stage.wait(2, 4)
        stage.wait(3, 8)


def go_on_without_two(stage: Stage) -> None:
    """Tells the farm to go on without two stores. No disk is bad, so nothing may be lost."""
    stores = stage.stores_led_by_the_leader()
    absent, laggards, witnesses = stores[:2], stores[2:4], stores[4:]
    with stage.killed(laggards):
        stage.wait(3, 6)
        stage.await_acknowledgement()
        away = stage.out_of_reach(absent)
        away.__enter__()
        with stage.killed(witnesses):
            pass
    stage.hold_a_spell("no-quorum", absent, REFUSING_S)
    _give_the_word(stage)
    stage.hold_a_spell("two-lost", absent, TWO_LOST_S)
    away.__exit__(None, None, None)


def cut_the_power_of_a_return(stage: Stage) -> None:
    """A store loses power as it fetches the ledger. Later its copy is the only one to be had."""
    store, *others = stage.shuffled_stores()
    with stage.killed([store], "empty-disk"):
        store.disk.wipe()
    for words in (b"it is fetching the ledger", b"caught up, and serving"):
        until(store.watch_for(words), patience_s=40)
        time.sleep(stage.rng.expovariate(1 / 0.1))
        cut_power(stage, store)
    if not stage.await_health():
        return
    with stage.killed(stage.lab.coordinators):
        if not until(lambda: _is_level(stage, store), patience_s=30):
            stage.recorder.add(Stuck(f"with no writes, {store.name} stays behind", time.time()))
            return
        with stage.killed(others[:2]):
            with stage.killed(others[2:], "empty-disk"):
                for other in others[2:4]:
                    other.disk.wipe()
                # A third keeps its blobs, since some have no other copy left.
                for other in others[4:]:
                    shutil.rmtree(other.disk.folder / "ledger")
            until(lambda: len(stage.lab.ledgers()) == len(stage.stores) - 2, patience_s=30)
            _give_the_word(stage)


def _is_level(stage: Stage, store: Machine) -> bool:
    ledgers = stage.lab.ledgers()
    return store.name in ledgers and len(set(ledgers.values())) == 1


def _give_the_word(stage: Stage) -> None:
    for _ in range(_WORDS):
        done = stage.lab.operate("stores", "--go-on")
        if done.returncode == 0:
            return
    stage.recorder.add(Stuck(f"the word was not taken: {done.stdout}{done.stderr}", time.time()))


def _await_coordinators(stage: Stage) -> None:
    """Waits until all coordinators listen, since only then can a refusal be timed."""

    def all_listen() -> bool:
        with suppress(OSError):
            for url in map(urlsplit, stage.lab.access.urls):
                socket.create_connection((url.hostname, url.port or 0), timeout=1).close()
            return True
        time.sleep(0.1)
        return False

    until(all_listen, patience_s=30)
