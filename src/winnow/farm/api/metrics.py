"""The farm's figures, for Prometheus. It answers without a quorum too, when they matter most."""

import math
from collections import Counter
from collections.abc import Iterator, Mapping
from contextlib import suppress
from typing import get_args

from fastapi import APIRouter, Response
from prometheus_client import (
    CONTENT_TYPE_LATEST,
    CollectorRegistry,
    ProcessCollector,
    generate_latest,
)
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from winnow.farm.api.common import ApiError, Farm, Reader, gives
from winnow.farm.api.reading import view_of
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.jobs import State
from winnow.farm.records.roster import Roster
from winnow.farm.replay_counts import REPLAYS
from winnow.farm.triage.records import BugState
from winnow.farm.triage.service import RECENT_S

router = APIRouter()


@router.get("/metrics", responses=gives(str) | {200: {"content": {"text/plain": {}}}})
async def metrics(farm: Farm, token: Reader) -> Response:
    """In Prometheus's text format. Scrape every coordinator: each counts its own replays."""
    with suppress(ApiError):
        await farm.prove(farm.coordinator.triage.refresh())
    registry = CollectorRegistry()
    registry.register(_FarmCollector(farm.coordinator, farm.roster))
    ProcessCollector(registry=registry)
    return Response(generate_latest(registry), media_type=CONTENT_TYPE_LATEST)


class _FarmCollector(Collector):
    def __init__(self, coordinator: Coordinator, roster: Roster) -> None:
        self._roster = roster
        self._coordinator = coordinator

    def collect(self) -> Iterator[Metric]:
        view = view_of(self._coordinator)
        bugs = self._coordinator.triage.sorter.bugs(
            self._coordinator.storage.ledger.unix_s() - RECENT_S
        )
        jobs = dict.fromkeys(get_args(State), 0) | view.jobs
        by_state = dict.fromkeys(get_args(BugState), 0) | Counter(bug.state for bug in bugs)
        workers = {
            "busy": view.workers - view.idle_workers,
            "idle": view.idle_workers - view.resting_workers,
            "resting": view.resting_workers,
        }
        serving = {store.name: store.state == "serving" for store in view.stores}
        free_bytes = {store.name: store.free_bytes for store in view.stores}
        yield _gauges("jobs", "Jobs.", "state", jobs)
        yield _gauges("bugs", "Bugs; new ones were first seen in the last day.", "state", by_state)
        yield _gauges("workers", "Workers.", "state", workers)
        yield _gauges("store_serving", "1 if the store serves.", "store", serving)
        yield _gauges("store_free_bytes", "Room on the store's disk.", "store", free_bytes)
        yield _gauge("coordinators", "Coordinators that this one hears.", len(view.coordinators))
        yield _gauge("accepting", "0 while new work is refused.", view.refusal is None)
        yield _gauge(
            "waiting_tasks", "Tasks that want a worker.", sum(s.waiting for s in view.shares)
        )
        present = GaugeMetricFamily(
            "winnow_worker_present",
            "1 if the worker has been heard lately, and 0 if it is missing.",
            labels=("worker", "host", "version", "machine"),
        )
        for worker in self._roster.workers():
            if worker.state in ("present", "missing"):
                named = (worker.name, worker.host, worker.version, worker.machine)
                present.add_metric(named, worker.state == "present")
        yield present
        yield from _replay_metrics()
        worker_time = CounterMetricFamily(
            "winnow_worker_seconds",
            "The time of the workers that call this coordinator, and whether tasks were waiting.",
            labels=("activity", "tasks"),
        )
        for labels, seconds in self._coordinator.worker_time.seconds.items():
            worker_time.add_metric(labels, seconds)
        yield worker_time


def _replay_metrics() -> Iterator[Metric]:
    replays = CounterMetricFamily(
        "winnow_replays", "Replays that this coordinator saw end.", labels=("purpose", "outcome")
    )
    for labels, count in REPLAYS.items():
        replays.add_metric(labels, count)
    yield replays
    hits, misses = REPLAYS["certificate", "reproduced"], REPLAYS["certificate", "missed"]
    doubts = sum(count for (_, outcome), count in REPLAYS.items() if outcome == "inconclusive")
    yield _gauge(
        "reproduction_ratio",
        "Of the conclusive replays for certificates since this coordinator started.",
        hits / (hits + misses) if hits + misses else math.nan,
    )
    yield _gauge(
        "inconclusive_ratio",
        "Of all replays since this coordinator started.",
        doubts / REPLAYS.total() if REPLAYS.total() else math.nan,
    )


def _gauge(name: str, meaning: str, value: float) -> Metric:
    return GaugeMetricFamily(f"winnow_{name}", meaning, value)


def _gauges(name: str, meaning: str, label: str, values: Mapping[str, float]) -> Metric:
    family = GaugeMetricFamily(f"winnow_{name}", meaning, labels=[label])
    for key, value in values.items():
        family.add_metric([key], value)
    return family
