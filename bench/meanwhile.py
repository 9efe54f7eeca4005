"""What else a farm does during a benchmark, and its own account of it. It is at WINNOW_URL."""

import os
import random
import ssl
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import httpx
from prometheus_client.parser import text_string_to_metric_families
from prometheus_client.samples import Sample

from bench.corpus import kestrel
from bench.disguise import disguised
from bench.farm.rig import percentile
from winnow.farm.client import Client
from winnow.farm.intake.shapes import CampaignRequest
from winnow.trace.file import read_trace

# The traces arrive at a farm that is already busy.
HEAD_START_S = 10.0
SENDERS = 24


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
def busy(traces: list[Path], campaigns: int, ingest_gb_a_minute: float) -> Iterator[None]:
    """The campaigns are on a build with no bug, so that they keep their workers and add no jobs."""
    client, like, is_over = Client.from_environment(), read_trace(traces[0]), threading.Event()
    seed = random.randrange(10**6)
    request = CampaignRequest(
        kestrel([]), like.header.topology, seed, like.summary.events, campaigns
    )
    jobs = client.start_campaign(request) if campaigns else []
    with ThreadPoolExecutor(SENDERS) as pool:
        ingest = pool.submit(_ingest, traces, ingest_gb_a_minute, is_over)
        try:
            time.sleep(HEAD_START_S if campaigns or ingest_gb_a_minute else 0)
            yield
        finally:
            is_over.set()
            list(pool.map(client.cancel, reversed(jobs)))
            ingest.result()


def _ingest(traces: list[Path], gb_a_minute: float, is_over: threading.Event) -> None:
    if not gb_a_minute:
        return
    files = [path.read_bytes() for path in traces]
    clients = [Client.from_environment() for _ in range(SENDERS)]

    def send(file: bytes, due_s: float) -> float:
        random.choice(clients).submit(disguised(file), minimize=False)
        return time.monotonic() - due_s

    sent, size_bytes = [], 0
    began_s = due_s = time.monotonic()
    with ThreadPoolExecutor(SENDERS) as pool:
        while not is_over.wait(due_s - time.monotonic()):
            file = random.choice(files)
            sent.append(pool.submit(send, file, due_s))
            size_bytes += len(file)
            due_s += random.expovariate(1) * len(file) / (gb_a_minute * 10**9 / 60)
    waits_s = [each.result() for each in sent]
    print(
        f"ingest: {size_bytes / 10**9 / (time.monotonic() - began_s) * 60:.2f} GB a minute, "
        f"acknowledged in {percentile(waits_s, 0.5):.2f} s at the median and "
        f"{percentile(waits_s, 0.99):.2f} s at the 99th percentile",
        file=sys.stderr,
    )
