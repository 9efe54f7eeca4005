"""Minimizes a trace on this machine.

Each step of the search is written to a log on disk before it is acted on, so that an interrupted
search can be resumed.
"""

import re
import time
from collections.abc import Callable, Collection, Sequence
from contextlib import closing
from pathlib import Path

from winnow.minimize.certificate import build_result, verified
from winnow.minimize.entries import (
    ALONE,
    BATCH_SIZE,
    HITS_TO_CERTIFY,
    Certificate,
    Ended,
    Entry,
    Finished,
    Lost,
    Original,
    Reported,
)
from winnow.minimize.ledger import LedgerError, SearchLedger
from winnow.minimize.local.cores import CoreMeter, slots_for
from winnow.minimize.local.crowding import Crowding
from winnow.minimize.local.pool import Pool, Replay
from winnow.minimize.local.run_counter import RunCounter
from winnow.minimize.local.sleepers import Sleepers
from winnow.minimize.local.work_folder import WorkFolder
from winnow.minimize.scheduler import Ask
from winnow.minimize.search import Search
from winnow.replay.attempt import for_a_batch
from winnow.replay.driver import enough_marker
from winnow.trace.crashes import without_last_words
from winnow.trace.errors import BadInputError
from winnow.trace.file import parse_trace
from winnow.trace.sameness import same_violation
from winnow.trace.saving import check_output, save

_TICK_S = 0.25
# Of a budget, this much is left for stopping the replays and writing the files.
_TIME_TO_STOP_S = 1.0


def uncertified_path(out: Path) -> Path:
    return out.with_name(f"{out.stem}.uncertified{out.suffix}")


def finding_path(out: Path, attempt_number: int) -> Path:
    return out.with_name(f"{out.stem}.finding-{attempt_number}{out.suffix}")


def check_outputs(out: Path) -> None:
    """Refuses a name for the result if any file that a search may write would be refused."""
    check_output(out, may_be_stream=False)
    check_output(uncertified_path(out), may_be_stream=False)
    finding = re.compile(rf"{re.escape(out.stem)}\.finding-\d+{re.escape(out.suffix)}")
    for path in out.parent.glob("*.finding-*"):
        if finding.fullmatch(path.name):
            check_output(path, may_be_stream=False)


class Driver:
    def __init__(self, search: Search, folder: WorkFolder, replay: Replay, out: Path) -> None:
        self._search = search
        self.counter = RunCounter(
            search.limits.replays
        )  # a replay asks it before it repeats itself
        self._ledger = search.ledger
        self._folder = folder
        self._pool = Pool(replay)
        self._out = out
        self._crowding = Crowding()
        self._sleepers = Sleepers(search.outline.grace_s)
        self._meter = CoreMeter()
        self._room = 0  # for so many replays, when the cores were last looked at
        self._widest = 0  # the most that have had a core each
        # False if a budget or inconclusive replays ended the search. It can then be carried on.
        self.ran_to_its_end = True
        # The result that is in the output file, which an earlier search may have left there.
        self.result = _earlier_result(out, search.outline.original)

    def run(self, jobs: int, budget_s: float | None, watch: Callable[[], None]) -> None:
        """Runs the search to its end, resuming from the log in the work folder if there is one.

        It runs `jobs` replays at a time, for at most `budget_s`. `watch` is called after each step.
        """
        began_s = time.monotonic()
        self._resume()
        self.counter.claim(self._ledger.replays)
        with closing(self._pool), closing(self.counter):
            while self._ledger.finished is None:
                asleep = self._sleepers.asleep(self._ledger.running, time.monotonic())
                slots = self._slots(jobs, len(asleep))
                if budget_s is not None:
                    left_s = budget_s - (time.monotonic() - began_s) - _TIME_TO_STOP_S
                    usual_slots = self._crowding.slots(max(jobs, self._widest))
                    self._search.mind_the_time(budget_s, left_s, usual_slots)
                self._search.repetitions = max(self.counter.runs - self._ledger.replays, 0)
                plan = self._search.plan(slots)
                self._record(plan.entries)
                self._stop(plan.stop)
                for number in plan.cut_short:
                    enough_marker(self._folder.log_path(number)).touch()
                self._start(with_room_for_lone_replays(plan.start, self._ledger, asleep))
                watch()
                if not (plan.entries or plan.stop):
                    self._collect()
        self._hand_over()

    def _slots(self, jobs: int, asleep: int) -> int:
        """More than `jobs` replays may run while some sleep or cores are idle."""
        slots, ledger, cores = self._crowding.slots(jobs), self._ledger, self._meter.cores
        if not self._search.limits.overlaps:
            return slots
        if (idle_cores := self._meter.idle_cores()) is not None:
            running = [each.running[number] for number, each in ledger.running.items()]
            in_real_time = sum(ledger.needs_real_time(each.in_batch) for each in running)
            self._room = slots_for(idle_cores, cores, len(running), min(in_real_time, BATCH_SIZE))
            self._widest = max(self._widest, min(len(running), cores))
        return max(slots + asleep, self._crowding.slots(self._room))

    def _hand_over(self) -> None:
        """If no shortened trace failed reliably enough to be a result, writes the smallest failing
        replay instead, to a file with "uncertified" in its name.
        """
        uncertified = self._ledger.finished and self._ledger.finished.uncertified
        if uncertified:
            log = self._folder.log_path(uncertified.attempt_number)
            save(uncertified_path(self._out), log.read_bytes())
        elif self.result is not None:
            uncertified_path(self._out).unlink(missing_ok=True)

    def _resume(self) -> None:
        try:
            for entry in self._folder.entries:
                self._search.record(entry)
                # A log that is not wanted is deleted before its replay's end is recorded.
                if isinstance(entry, Ended) and self._folder.log_path(entry.number).exists():
                    self._search.spare_logs.add(entry.number)
        except LedgerError as error:
            raise self._folder.damaged(str(error)) from error
        self._record([Lost(number, "interrupted") for number in self._ledger.running])
        self._search.try_again()
        if self._ledger.best is not None:
            self._write_result(self._ledger.best)

    def _record(self, entries: Sequence[Entry]) -> None:
        for entry in entries:
            self._search.record(entry)
        is_cut_short = self._search.is_wrapping_up or self._search.was_hindered
        if is_cut_short and any(isinstance(each, Finished) for each in entries):
            self.ran_to_its_end = False
        if not self.ran_to_its_end:
            entries = [entry for entry in entries if not isinstance(entry, Finished)]
        if entries:
            self._folder.append(entries)
        for entry in entries:
            if isinstance(entry, Reported):
                self._write_result(entry.certificate)

    def _start(self, asks: list[Ask]) -> None:
        asks = [ask for ask in asks if self.counter.claim()]
        numbered = list(enumerate(asks, self._ledger.next_number))
        self._record([ask.started(number) for number, ask in numbered])
        for number, ask in numbered:
            log = self._folder.log_path(number)
            real_time = self._ledger.needs_real_time(ask.in_batch)
            self._pool.start(number, ask.subsequence, log, ask.limit_s, real_time, ask.has_rival)
            if real_time and self._search.limits.overlaps:
                self._sleepers.note_start(number, ask.subsequence, time.monotonic())

    def _stop(self, numbers: list[int]) -> None:
        self._record([Lost(number, "no longer wanted") for number in numbers])
        for number in numbers:
            self._pool.stop(number)

    def _collect(self) -> None:
        for number, answer in self._pool.collect(_TICK_S).items():
            started = self._ledger.running[number].running[number]
            self._crowding.learn(answer.was_starved, len(self._ledger.running))
            self._sleepers.learn(answer)
            if self._crowding.is_hopeless:
                # A farm would wait. A command must end, and can be run again.
                self._search.wrap_up("this machine is too busy to judge a replay", left_s=0)
            attempt = for_a_batch(answer) if started.in_batch else answer
            log = self._folder.log_path(number)
            if self._ledger.is_new_finding(attempt, started.subsequence.overlaps):
                save(finding_path(self._out, number), log.read_bytes())
            # The search asks for logs only near its end, and its time may run out before that.
            is_hit = attempt.outcome == "reproduced"
            is_spare = is_hit and self._search.is_worth_handing_over(started.subsequence, attempt)
            if (started.keep_log or is_spare) and log.exists():
                self._folder.keep_log(number)
                self._search.spare_logs.add(number)
            else:
                log.unlink(missing_ok=True)
            self._record([Ended(number, attempt)])
            if (why := self._search.why_stalled) and not answer.was_starved:
                self._search.wrap_up(why, left_s=0)

    def _write_result(self, certificate: Certificate) -> None:
        if self.result is not None and not _may_replace(certificate, self.result):
            return
        paths = {number: self._folder.log_path(number) for number in certificate.logged}
        logs = {number: log.read_bytes() for number, log in paths.items() if log.exists()}
        for each in certificate.attempts:
            if each.number not in logs:
                raise self._folder.damaged(f"the log of attempt {each.number} is gone")
        save(self._out, build_result(certificate, logs))
        self.result = certificate


def with_room_for_lone_replays(
    asks: list[Ask], ledger: SearchLedger, asleep: Collection[int]
) -> list[Ask]:
    """Leaves out the replays that must not start yet, so that some can have the cores alone."""
    running = [each.running[number] for number, each in ledger.running.items()]
    if any(each.kind == ALONE for each in running):
        return []
    lone = [each for each in asks if each.kind == ALONE]
    is_busy = any(each.number not in asleep for each in running)
    return lone[: 0 if is_busy else 1] if lone else asks


def _earlier_result(out: Path, original: Original) -> Certificate | None:
    """The certificate of the file at `out`, if that is a sound result of this trace and cause."""
    try:
        checked = verified(parse_trace(out.read_bytes()))
    except (OSError, BadInputError):
        return None
    earlier = checked.certificate.original
    # Another version may have read other last words from the same crash.
    is_same_cause = without_last_words(earlier.violation) == without_last_words(original.violation)
    # It may also have taken another crash for this one, so its replays are judged again.
    endings = (log.summary.violation for log in checked.logs.values())
    hits = sum(same_violation(original.violation, each) for each in endings if each)
    is_of_it = earlier.run_id == original.run_id and is_same_cause and hits >= HITS_TO_CERTIFY
    return checked.certificate if is_of_it else None


def _may_replace(new: Certificate, old: Certificate) -> bool:
    """A result never grows, and one of a finished search gives way to no early one of its size."""
    if (new.inputs, new.orderings) == (old.inputs, old.orderings):
        return old.is_early or not new.is_early
    return new.inputs <= old.inputs and new.orderings <= old.orderings
