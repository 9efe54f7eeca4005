"""What else a farm does during a benchmark, and its own account of it. It is at WINNOW_URL."""

import multiprocessing
import os
import random
import ssl
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from itertools import islice
from pathlib import Path

import httpx
from msgspec import Struct
from prometheus_client.parser import text_string_to_metric_families
from prometheus_client.samples import Sample

from bench.corpus import kestrel
from bench.disguise import disguised
from bench.farm.rig import percentile, wait_until
from winnow.farm.client import Client, FarmError
from winnow.farm.intake.shapes import CampaignRequest
from winnow.farm.model.jobs import Job
from winnow.trace.file import read_trace

# The traces arrive at a farm that is already busy.
HEAD_START_S = 10.0
FULL_WITHIN_S = 30.0
SENDERS = 24
READ_EVERY_S = 1.0
PAGE = 50


class Request(Struct, frozen=True):
    kind: str
    due_unix_s: float
    wait_s: float
    size_bytes: int = 0
    error: str = ""


def scrape(url: str, name: str) -> list[Sample]:
    """Nothing, if that coordinator does not answer."""
    headers = {"Authorization": f"Bearer {os.environ['WINNOW_TOKEN']}"}
    context = ssl.create_default_context(cafile=os.environ.get("WINNOW_CA_FILE") or None)
    try:
        answer = httpx.get(f"{url}/metrics", headers=headers, verify=context, trust_env=False)
        families = text_string_to_metric_families(answer.raise_for_status().text)
    except httpx.HTTPError:
        return []
    return [sample for family in families for sample in family.samples if sample.name == name]


def worker_seconds() -> dict[str, Counter[str]]:
    """For each coordinator that answers, by "activity/whether tasks were waiting"."""
    seconds: dict[str, Counter[str]] = {}
    for url in os.environ["WINNOW_URL"].split(","):
        for sample in scrape(url, "winnow_worker_seconds_total"):
            key = f"{sample.labels['activity']}/{sample.labels['tasks']}"
            seconds.setdefault(url, Counter())[key] = round(sample.value)
    return seconds


@contextmanager
def busy(
    traces: list[Path], campaigns: int, ingest_gb_a_minute: float, readers: int = 0
) -> Iterator[list[Request]]:
    """The campaigns are on a build with no bug, so that they keep their workers and add no jobs.

    The uploader and the readers have a process each. Their requests are in the list at the end.
    """
    client, like = Client.from_environment(), read_trace(traces[0])
    seed = random.randrange(10**6)
    request = CampaignRequest(
        kestrel([]), like.header.topology, seed, like.summary.events, campaigns
    )
    jobs = client.start_campaign(request) if campaigns else []
    requests: list[Request] = []
    context = multiprocessing.get_context("spawn")
    with context.Manager() as manager, ProcessPoolExecutor(2, context) as others:
        is_over = manager.Event()
        loads = [
            others.submit(_upload, traces, ingest_gb_a_minute, is_over),
            others.submit(_read, readers, is_over),
        ]
        try:
            time.sleep(HEAD_START_S if campaigns or ingest_gb_a_minute or readers else 0)
            if campaigns >= client.farm().workers:
                with suppress(TimeoutError):
                    wait_until(partial(_is_full, client), FULL_WITHIN_S)
            yield requests
        finally:
            is_over.set()
            requests += [each for load in loads for each in load.result()]
            with ThreadPoolExecutor(SENDERS) as pool:
                list(pool.map(client.cancel, reversed(jobs)))
    for kind in sorted({each.kind for each in requests}):
        waits_s = [each.wait_s for each in requests if each.kind == kind]
        print(
            f"{len(waits_s)} times {kind}: {percentile(waits_s, 0.5):.2f} s at the median and "
            f"{percentile(waits_s, 0.99):.2f} s at the 99th percentile",
            file=sys.stderr,
        )


def _is_full(client: Client) -> bool:
    farm = client.farm()
    return farm.idle_workers <= farm.workers // 20


def _timed(
    kind: str, call: Callable[[], object], due_unix_s: float, size_bytes: int = 0
) -> Request:
    try:
        call()
    except FarmError as error:
        return Request(kind, due_unix_s, time.time() - due_unix_s, size_bytes, str(error))
    return Request(kind, due_unix_s, time.time() - due_unix_s, size_bytes)


def _upload(traces: list[Path], gb_a_minute: float, is_over: threading.Event) -> list[Request]:
    """One client. A wait counts from when the trace was due, so falling behind cannot hide."""
    if not gb_a_minute:
        return []
    files, client = [path.read_bytes() for path in traces], Client.from_environment()

    def send(file: bytes) -> None:
        client.submit(disguised(file), minimize=False)

    sent, due_unix_s = [], time.time()
    with ThreadPoolExecutor(SENDERS) as pool:
        while not is_over.wait(max(due_unix_s - time.time(), 0)):
            file = random.choice(files)
            sent.append(pool.submit(_timed, "upload", partial(send, file), due_unix_s, len(file)))
            due_unix_s += random.expovariate(1) * len(file) / (gb_a_minute * 10**9 / 60)
    return [each.result() for each in sent]


def _read(readers: int, is_over: threading.Event) -> list[Request]:
    """Each has a client of its own, and mostly follows one of the newest jobs."""

    def poll(_: int) -> list[Request]:
        client, requests = Client.from_environment(), []
        newest: list[Job] = []

        def list_jobs() -> None:
            newest[:] = islice(client.jobs(limit=str(PAGE)), PAGE)

        calls: dict[str, Callable[[], object]] = {
            "status": lambda: client.status(random.choice(newest).job),
            "list of jobs": list_jobs,
            "list of bugs": client.bugs,
        }
        while not is_over.wait(random.uniform(0, 2 * READ_EVERY_S)):
            kind = random.choices([*calls], (8, 1, 1))[0] if newest else "list of jobs"
            requests.append(_timed(kind, calls[kind], time.time()))
        return requests

    with ThreadPoolExecutor(max(readers, 1)) as pool:
        return [each for requests in pool.map(poll, range(readers)) for each in requests]
