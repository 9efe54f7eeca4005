"""Runs a search on this machine. Every entry is on disk before anything is done about it."""

import time
from collections.abc import Callable, Sequence
from contextlib import closing
from pathlib import Path

from winnow.minimize.agenda import Ask
from winnow.minimize.certificate import build_result
from winnow.minimize.crowding import Crowding
from winnow.minimize.entries import (
    Certificate,
    Closed,
    Ended,
    Entry,
    Finished,
    Lost,
    Reported,
    Started,
)
from winnow.minimize.ledger import LedgerError
from winnow.minimize.pool import Pool, Replay
from winnow.minimize.search import Search
from winnow.minimize.work_folder import WorkFolder, write_whole

_TICK_S = 0.25
# A replay that takes this much longer than its estimate is taken to hang.
_PATIENCE_FACTOR, _LEAST_PATIENCE_S = 10, 180.0


def small_topology_path(out: Path) -> Path:
    return out.with_name(f"{out.stem}.small{out.suffix}")


def finding_path(out: Path, attempt_number: int) -> Path:
    return out.with_name(f"{out.stem}.finding-{attempt_number}{out.suffix}")


class Driver:
    def __init__(self, search: Search, folder: WorkFolder, replay: Replay, out: Path) -> None:
        self._search = search
        self._ledger = search.ledger
        self._folder = folder
        self._pool = Pool(replay)
        self._out = out
        self._crowding = Crowding()
        # False if a budget ended the search. The same command then carries on with it.
        self.ran_to_its_end = True

    def run(self, jobs: int, budget_s: float | None, watch: Callable[[], None]) -> None:
        """Carries on from the folder's entries. `watch` is called after each step."""
        began_s = time.monotonic()
        self._resume()
        with closing(self._pool):
            while not self._ledger.closed:
                if budget_s is not None and time.monotonic() - began_s >= budget_s:
                    self._search.wrap_up(f"the budget of {budget_s:g} s ran out")
                plan = self._search.plan(self._crowding.slots(jobs))
                self._record(plan.entries)
                self._stop(plan.stop)
                self._start(plan.start)
                watch()
                if not (plan.entries or plan.stop):
                    self._collect()

    def _resume(self) -> None:
        try:
            for entry in self._folder.entries:
                self._search.record(entry)
        except LedgerError as error:
            raise self._folder.damaged(str(error)) from error
        self._record([Lost(number, "interrupted") for number in self._ledger.running])
        if self._ledger.best is not None:
            self._write_result(self._ledger.best, self._out)
        if self._ledger.extra is not None:
            self._write_result(self._ledger.extra, small_topology_path(self._out))

    def _record(self, entries: Sequence[Entry]) -> None:
        for entry in entries:
            self._search.record(entry)
        if self._search.is_wrapping_up and any(isinstance(each, Finished) for each in entries):
            self.ran_to_its_end = False
        if not self.ran_to_its_end:
            entries = [entry for entry in entries if not isinstance(entry, Finished | Closed)]
        if entries:
            self._folder.append(entries)
        for entry in entries:
            if isinstance(entry, Reported):
                path = small_topology_path(self._out) if entry.extra else self._out
                self._write_result(entry.certificate, path)

    def _start(self, asks: list[Ask]) -> None:
        numbered = list(enumerate(asks, self._ledger.next_number))
        self._record([Started(number, ask.subsequence, ask.in_batch) for number, ask in numbered])
        for number, ask in numbered:
            patience_s = _LEAST_PATIENCE_S + _PATIENCE_FACTOR * ask.cost_s
            log = self._folder.log_path(number)
            self._pool.start(number, ask.subsequence, log, patience_s)

    def _stop(self, numbers: list[int]) -> None:
        self._record([Lost(number, "no longer wanted") for number in numbers])
        for number in numbers:
            self._pool.stop(number)

    def _collect(self) -> None:
        for number, answer in self._pool.collect(_TICK_S).items():
            in_batch = self._ledger.running[number].running[number].in_batch
            attempt = self._crowding.weigh(answer, len(self._ledger.running), in_batch)
            log = self._folder.log_path(number)
            if self._ledger.is_new_finding(attempt):
                write_whole(finding_path(self._out, number), log.read_bytes())
            if in_batch and log.exists():
                self._folder.keep_log(number)
            else:
                log.unlink(missing_ok=True)
            self._record([Ended(number, attempt)])

    def _write_result(self, certificate: Certificate, path: Path) -> None:
        paths = {
            each.number: self._folder.log_path(each.number)
            for each in (*certificate.attempts, *certificate.replaced)
        }
        logs = {number: log.read_bytes() for number, log in paths.items() if log.exists()}
        for each in certificate.attempts:
            if each.number not in logs:
                raise self._folder.damaged(f"the log of attempt {each.number} is gone")
        write_whole(path, build_result(certificate, logs))
