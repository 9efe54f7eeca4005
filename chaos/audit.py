"""Once the faults are over: waits for every job to end, and reads everything back."""

import random
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import TypeVar

import msgspec

from chaos.answers import Status
from chaos.client import Access, Client
from chaos.history import (
    AUDITOR,
    ENDLESS,
    GREEDY,
    ControllerStarts,
    Fetched,
    Recorder,
    ReplayStarted,
    Request,
)

# The farm is given up on only when no job has moved for this long, so a slow machine is no failure.
_STALL_S = 90
_PATIENCE_S = 60
_IDLE_PATIENCE_S = 600
_IDLE_LOOKS = 10
_HANDS = 6

Answer = TypeVar("Answer", bound=Request)
Item = TypeVar("Item")


class Audit:
    def __init__(self, access: Access, recorder: Recorder) -> None:
        self._access = access
        self._recorder = recorder
        self._mine = threading.local()
        self._has_given_up = False

    def await_the_jobs(self) -> tuple[Status, ...]:
        statuses: tuple[Status, ...] = ()
        progress: set[tuple[str, str, int]] = set()
        began_s = moved_s = time.monotonic()
        while time.monotonic() - moved_s < _STALL_S:
            listed = self._client().list_jobs()
            if listed.is_complete:
                statuses = listed.statuses
                if not any(status.is_open for status in statuses):
                    break
                # A greedy controller's job should have failed long ago, and may go on for hours.
                is_late = time.monotonic() - began_s > _IDLE_PATIENCE_S
                for status in statuses:
                    is_endless = status.night and status.target.startswith(ENDLESS)
                    is_overdue = is_late and status.target.startswith(GREEDY)
                    if status.is_open and (is_endless or is_overdue):
                        self._client().cancel(status.job)
                latest = {(status.job, status.state, status.replays) for status in statuses}
                if latest != progress:
                    progress, moved_s = latest, time.monotonic()
            time.sleep(2)
        return statuses

    def await_idle_workers(self) -> None:
        """Waits until no worker is busy.

        A job that has ended may go on replaying, to find its result on a smaller topology.
        """
        deadline_s, idle_looks = time.monotonic() + _IDLE_PATIENCE_S, 0
        while idle_looks < _IDLE_LOOKS and time.monotonic() < deadline_s:
            idle_looks = idle_looks + 1 if self._client().sees_only_idle_workers() else 0
            time.sleep(1)

    def read_back(self, statuses: tuple[Status, ...]) -> None:
        """Reads every job's files, and every trace for which any client has had a receipt."""
        found = {status.trace for status in statuses if status.trace}
        self._for_each(self._recorder.acknowledged_traces() | found, self._fetch)
        self._for_each([each for each in statuses if each.kind == "minimize"], self._read_job)

    def unreadable(self, traces: Iterable[str]) -> tuple[str, ...]:
        failed: list[str] = []
        self._for_each(traces, lambda trace: None if self._fetch(trace) else failed.append(trace))
        return tuple(failed)

    def read_bugs(self, merged: list[str], split: list[str], taken: set[tuple[str, str]]) -> None:
        """Reads every bug, once the webhook has had time to hear of them all.

        The webhook adds to `taken` meanwhile. The farm repeats a post that failed within a minute.
        """
        listed = self._insist(self._client().list_bugs).bugs
        due = {(bug, "new-bug") for bug in listed if bug not in split}

        def follow(bug: str) -> None:
            notes = self._insist(lambda: self._client().follow(bug)).notes
            if "muted" in notes:
                due.discard((bug, "new-bug"))
            elif "check" in notes:
                due.add((bug, "fixed"))

        self._for_each({*listed, *merged, *split}, follow)
        self._insist(self._client().list_builds)
        heard, heard_s = 0, time.monotonic()
        while not due <= taken and time.monotonic() - heard_s < _STALL_S:
            if len(taken) > heard:
                heard, heard_s = len(taken), time.monotonic()
            time.sleep(1)

    def read_packs(self) -> None:
        """Fetches each packed trace, so that no night's count of those is taken on trust."""
        listed, traces = self._insist(self._client().list_bugs), set[str]()
        for bug in (*listed.bugs, *listed.unsorted):
            traces.update(self._insist(partial(self._client().list_packed, bug)).traces)
        self._for_each(traces, self._fetch)

    def read_logs(self, statuses: tuple[Status, ...]) -> None:
        """Reads each job's history.

        Call it after the workers' notes are gathered, so that every replay in those is in a
        history.
        """
        jobs = [status.job for status in statuses if status.kind in ("minimize", "replay")]
        self._for_each(jobs, lambda job: self._insist(lambda: self._client().inspect(job)))
        jobs = [status.job for status in statuses if status.kind == "replay"]
        self._for_each(jobs, lambda job: self._insist(lambda: self._client().list_attempts(job)))

    def _read_job(self, status: Status) -> None:
        log = self._insist(lambda: self._client().inspect(status.job)).log
        original = self._fetch(status.trace) if status.trace else None
        if original is None or log is None:
            return
        results = {status.result, *(each.result for each in log.reports)}
        for result in filter(None, results):
            self._insist(partial(self._client().examine, status.job, original, result))

    def _fetch(self, trace: str) -> bytes | None:
        body = b""

        def fetch() -> Fetched:
            nonlocal body
            answer, body = self._client().fetch(trace)
            return answer

        return body if self._insist(fetch).call.is_ok else None

    def _insist(self, ask: Callable[[], Answer]) -> Answer:
        deadline_s = time.monotonic() + _PATIENCE_S
        while (answer := ask()).call.outcome in ("refused", "unknown"):
            self._has_given_up |= time.monotonic() > deadline_s
            if self._has_given_up:
                break
            time.sleep(0.5)
        return answer

    def _for_each(self, items: Iterable[Item], act: Callable[[Item], object]) -> None:
        with ThreadPoolExecutor(_HANDS) as pool:
            list(pool.map(act, items))

    def _client(self) -> Client:
        if not hasattr(self._mine, "client"):
            self._mine.client = Client(AUDITOR, self._access, self._recorder, random.Random())
        client: Client = self._mine.client
        return client


def replay_starts(lines: Iterable[bytes]) -> list[ReplayStarted]:
    """Parses the lines of workers' replays.jsonl, but for any that a power cut has cut short."""
    starts = []
    for line in lines:
        try:
            fields = msgspec.json.decode(line[line.rfind(b"{") :])
        except msgspec.DecodeError:
            continue
        if isinstance(fields, dict) and fields.pop("event", None) == "start":
            starts.append(msgspec.convert(fields, ReplayStarted))
    return starts


def controller_starts(paths: Iterable[Path]) -> list[ControllerStarts]:
    counts = Counter(label for path in paths for label in path.read_text().split())
    return [ControllerStarts(label, count) for label, count in counts.items()]
