"""Plots in which a store goes down as it fetches what it missed, while two others have bad disks.

If it then counts as damaged, three are bad and the farm never recovers. If it has a hole instead,
that shows when it is made to answer alone.
"""

import hashlib
import time
from collections.abc import Iterator
from contextlib import contextmanager

from chaos.client import Access
from chaos.history import Stuck
from chaos.machine import Machine
from chaos.stage import Stage, image_of, until

# Enough that fetching it takes a while.
_MISSED_BYTES = 120 * 2**20
# An interrupted catch-up must not cost what it had before, either.
_EARLIER_TRACES = 100


def cut_its_power(stage: Stage) -> None:
    with _a_store_that_lags(stage) as laggard:
        for _ in range(stage.rng.choice((1, 1, 2))):
            _await_fetching(stage, laggard)
            cut_power(stage, laggard)


def kill_it_and_cut_later(stage: Stage) -> None:
    """Kills a store as it refills, and cuts its power only after it has started again.

    What it wrote before the kill is in the page cache, and is lost unless its next life syncs it.
    """
    with _a_store_that_lags(stage) as laggard:
        _await_fetching(stage, laggard)
        with stage.killed([laggard]):
            # It says so once it has all that the running stores can give.
            has_fetched = laggard.watch_for(b"it may lack blobs that only")
        until(has_fetched, patience_s=120)
        cut_power(stage, laggard)


@contextmanager
def _a_store_that_lags(stage: Stage) -> Iterator[Machine]:
    """Gives a store that has missed many traces behind a partition, and is about to fetch them.

    It must have just been started again when the block ends.
    """
    stores = stage.shuffled_stores()
    laggard, spoilt, sources = stores[0], stores[1:3], stores[3:]
    first = max(0, len(stage.load.traces) - _EARLIER_TRACES)
    stage.back_up(spoilt)
    with stage.partitioned([laggard], stage.others([laggard])):
        stage.load.pour(_MISSED_BYTES * len(stage.lab.stores) // 5, patience_s=60)
        for store in spoilt:
            store.kill()
        stage.note("kill", spoilt)
        stage.spoil(spoilt)
        missed = [each for each in stage.load.traces[first:] if _is_for(stage, laggard, each)]
    yield laggard
    has_come_to_serve = laggard.watch_for(b"it has all its blobs")
    for store in spoilt:
        store.start()
    if not until(has_come_to_serve, patience_s=120):
        stage.recorder.add(Stuck(f"{laggard.name} never had all its blobs", time.time()))
    else:
        # At once, before its scrub can find a hole and mend it.
        with stage.killed([store for store in stage.lab.stores if store is not laggard]):
            stage.load.probe(missed, patience_s=20, store=_access_to(stage, laggard))
    # After this, the only disk that was there throughout is the one that was interrupted.
    for wiped in (sources[:2], sources[2:]):
        if wiped and stage.await_health():
            with stage.killed(wiped, "empty-disk"):
                for store in wiped:
                    store.disk.wipe()


def _access_to(stage: Stage, store: Machine) -> Access:
    access = stage.lab.settings("coordinator")["access"]
    urls = (stage.lab.blobs_url(each) for each in access["stores"] if each["name"] == store.name)
    return stage.lab.access._replace(urls=tuple(urls), token=access["password"])


def _is_for(stage: Stage, store: Machine, trace: str) -> bool:
    """Whether this store is one of the three that must hold the trace, by docs/farm-design.md."""

    def place(each: Machine) -> bytes:
        return hashlib.sha256(f"{each.name} {trace}".encode()).digest()

    neighbours = [each for each in stage.lab.stores if each.zone == store.zone]
    return store in sorted(neighbours, key=place)[: 1 if store.zone else 3]


def cut_power(stage: Stage, store: Machine) -> None:
    store.pause()
    image_of(store).write_back_some(stage.rng)
    with stage.powerless([store]):
        stage.wait(0, 6)


def _await_fetching(stage: Stage, store: Machine) -> None:
    """Waits until the store's disk has grown. It may shrink first, as the store drops files."""
    growth_bytes = stage.rng.uniform(0.1, 0.6) * _MISSED_BYTES
    lowest_bytes = store.disk.used_bytes()

    def has_grown() -> bool:
        nonlocal lowest_bytes
        used_bytes = store.disk.used_bytes()
        lowest_bytes = min(lowest_bytes, used_bytes)
        return used_bytes > lowest_bytes + growth_bytes

    until(has_grown, patience_s=30)
