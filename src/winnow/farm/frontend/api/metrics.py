"""The farm's metrics for Prometheus.

/metrics needs a token, which only a quorum can confirm. So those that show an outage are also at
/health, which needs none. They tell nothing of any team's work, or of the workers.
"""

import math
from collections import Counter
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial
from typing import Any, get_args

import prometheus_client as prometheus
from fastapi.responses import PlainTextResponse

from winnow.farm.bugs.records import BugState
from winnow.farm.bugs.service import RECENT_S
from winnow.farm.frontend.api.common import Context, Farm, Own
from winnow.farm.frontend.api.reading import view_of
from winnow.farm.frontend.api.routing import JsonRouter
from winnow.farm.frontend.team_view import TeamView
from winnow.farm.intake.shapes import ApiError
from winnow.farm.model.jobs import State

router = JsonRouter()
prometheus.disable_created_metrics()  # type: ignore[no-untyped-call]


@router.get("/metrics")
async def metrics(farm: Farm, own: Own) -> PlainTextResponse:
    """The farm's metrics, in Prometheus's format.

    Scrape every coordinator: each counts its own replays.
    """
    with suppress(ApiError):
        await farm.prove(farm.coordinator.triage.refresh())
    return _report(partial(_measure_nodes, farm), partial(_measure, own))


def public_metrics(farm: Context) -> PlainTextResponse:
    return _report(partial(_measure_nodes, farm))


def _report(*measurements: Callable[[partial[None]], None]) -> PlainTextResponse:
    registry = prometheus.CollectorRegistry()
    prometheus.ProcessCollector(registry=registry)
    for measure in measurements:
        measure(partial(_add, registry))
    text = prometheus.generate_latest(registry)
    return PlainTextResponse(text, media_type=prometheus.CONTENT_TYPE_LATEST)


def _measure_nodes(farm: Context, add: partial[None]) -> None:
    view = view_of(farm.coordinator)
    add("coordinators", "Coordinators that this one hears.", len(view.coordinators))
    add("accepting", "0 while new work is refused.", view.refusal is None)
    serving = {store.name: store.state == "serving" for store in view.stores}
    add("store_serving", "1 if the store serves.", serving, "store")
    meaning = "The Unix time at which the TLS certificate that a node presents expires."
    add("certificate_expiry_seconds", meaning, farm.certificate_expiries, "node")


def _measure(own: TeamView, add: partial[None]) -> None:
    coordinator = own.coordinator
    view = view_of(coordinator)
    add("waiting_tasks", "Tasks that want a worker.", sum(each.waiting for each in view.shares))
    wanted = sum(each.running + each.waiting for each in view.shares)
    if coordinator.nights.open:  # a night asks only for the workers that there are
        wanted = max(wanted, 2 * view.workers, 1)
    add("wanted_workers", "How many workers the farm could use. Scale on this.", wanted)
    add("jobs", "Jobs.", dict.fromkeys(get_args(State), 0) | own.count_by_state(), "state")

    bugs = own.triage.sorter.bugs(coordinator.storage.ledger.unix_s() - RECENT_S)
    states = dict.fromkeys(get_args(BugState), 0) | Counter(bug.state for bug in bugs)
    add("bugs", "Bugs. The new ones were first seen in the last day.", states, "state")

    free_bytes = {store.name: store.free_bytes for store in view.stores}
    add("store_free_bytes", "Room on the store's disk.", free_bytes, "store")

    busy, idle = view.workers - view.idle_workers, view.idle_workers - view.resting_workers
    workers = {"busy": busy, "idle": idle, "resting": view.resting_workers}
    add("workers", "Workers.", workers, "state")
    meaning = "1 while too few machines have workers for any result to be certified."
    add("short_of_machines", meaning, bool(coordinator.census.shortage()))
    present = {
        (worker.name, worker.host, worker.version, worker.machine): worker.state == "present"
        for worker in coordinator.roster.workers()
        if worker.state in ("present", "missing")
    }
    meaning = "1 if the worker has been heard lately, and 0 if it is missing."
    add("worker_present", meaning, present, "worker", "host", "version", "machine")
    meaning = "The time of the workers that call this coordinator, and whether tasks were waiting."
    counts = coordinator.family.added_up(coordinator.counts())
    add("worker_seconds_total", meaning, counts.worker_s, "activity", "tasks")

    replays = Counter(counts.replays)
    add("replays_total", "Replays that this coordinator saw end.", replays, "purpose", "outcome")
    hits, misses = replays["certificate", "reproduced"], replays["certificate", "missed"]
    meaning = "Of the conclusive replays for certificates since this coordinator started."
    add("reproduction_ratio", meaning, hits / (hits + misses or math.nan))
    doubts = replays["certificate", "inconclusive"] + replays["search", "inconclusive"]
    meaning = "Of all replays since this coordinator started."
    add("inconclusive_ratio", meaning, doubts / (replays.total() or math.nan))


def _add(
    registry: prometheus.CollectorRegistry,
    name: str,
    meaning: str,
    values: float | Mapping[Any, float],
    *labels: str,
) -> None:
    """Adds a Prometheus metric, with one number or with one for each value of the labels.

    A name that ends in `_total` makes a counter, and any other a gauge.
    """
    kind = prometheus.Counter if name.endswith("_total") else prometheus.Gauge
    metric = kind(f"winnow_{name}", meaning, labels, registry=registry)
    if not isinstance(values, Mapping):
        metric.inc(values)
        return
    for key, value in values.items():
        metric.labels(*key if len(labels) > 1 else [key]).inc(value)
