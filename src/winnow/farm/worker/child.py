"""The child process inside a worker's sandbox, which does all that runs a controller's code.

It serves one job, and keeps that job's trace parsed from one replay to the next.
"""

import faulthandler
import gc
import io
import os
import queue
import signal
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

import msgspec
from msgspec.structs import replace

from winnow.farm.packs.checking import check_fuzzed_inputs, check_pack
from winnow.farm.worker import child_requests
from winnow.farm.worker.auditing import (
    check_clean_run,
    check_first_guess,
    check_log,
    check_result,
)
from winnow.farm.worker.child_requests import LENGTH, ChildAnswer, ChildRequest
from winnow.fuzz.campaign import fuzz
from winnow.minimize.certificate import Verified, assemble
from winnow.minimize.outline import outline_of
from winnow.night.book import Book, unpack
from winnow.night.shift import Shift
from winnow.replay.driver import Replayer
from winnow.replay.study import pack_study, unpack_study
from winnow.testbed.errors import ControllerError
from winnow.testbed.options import Options
from winnow.testbed.processes.workspace import Workspace
from winnow.trace.errors import BadInputError
from winnow.trace.events import Trace
from winnow.trace.file import encode_trace, parse_trace, skim_trace
from winnow.trace.outcome import Reason, RunOutcome
from winnow.trace.targets.target import Target

LONGEST_BURST_S = 1800


class _Aborted(BaseException):
    """Raised inside a running replay to stop it, when the worker no longer wants it.

    It is not an Exception, so that no handler takes it for a controller's fault.
    """


class Child:
    def __init__(self, folder: Path) -> None:
        self._file = folder / child_requests.OUTPUT_FILE
        self._trace: Trace | None = None
        self._replayer: Replayer | None = None
        self._build: Target | None = None  # that replaces the trace's own
        self._shift: Iterator[ChildAnswer] = iter(())
        self._is_abortable = False
        self._abort = threading.Event()
        self._sink: BinaryIO = io.BytesIO()

    def serve(self, source: BinaryIO, sink: BinaryIO) -> None:
        signal.signal(signal.SIGUSR1, lambda *_: self._heed_abort())
        inbox: queue.SimpleQueue[ChildRequest] = queue.SimpleQueue()
        threading.Thread(target=self._listen, args=(source, inbox), daemon=True).start()
        self._sink = sink
        while True:
            self._send(child_requests.frame(self._answer(inbox.get())))

    def _send(self, data: bytes | bytearray) -> None:
        self._sink.write(data)
        self._sink.flush()

    def _tell_of_a_violation(self) -> None:
        self._send(child_requests.VIOLATION_NOTICE)

    def _listen(self, source: BinaryIO, inbox: "queue.SimpleQueue[ChildRequest]") -> None:
        decoder = msgspec.msgpack.Decoder(child_requests.AnyRequest)
        try:
            while head := source.read(LENGTH.size):
                request = decoder.decode(source.read(LENGTH.unpack(head)[0]))
                if isinstance(request, child_requests.Abort):
                    self._abort.set()
                    signal.pthread_kill(threading.main_thread().ident or 0, signal.SIGUSR1)
                else:
                    self._abort.clear()
                    inbox.put(request)
                del request
        finally:
            # The worker has gone. The processes that keep the controllers end when this one does.
            os._exit(0)

    def _heed_abort(self) -> None:
        if self._is_abortable and self._abort.is_set():
            self._is_abortable = False
            raise _Aborted

    def _answer(self, request: ChildRequest) -> ChildAnswer:
        try:
            return self._do(request)
        except _Aborted:
            return ChildAnswer()
        except BadInputError as error:
            return ChildAnswer(complaint=str(error))
        finally:
            self._file.unlink(missing_ok=True)  # the worker may need its room for the outbox

    def _do(self, request: ChildRequest) -> ChildAnswer:
        match request:
            case child_requests.Load(data, packed, target):
                self._load(data, packed, target)
                gc.freeze()  # all this lasts as long as the child, so no replay need go through it
            case child_requests.SurveyTrace():
                assert self._trace is not None and self._replayer is not None
                check_fuzzed_inputs(self._trace.header, self._trace.records)
                outline = outline_of(self._trace, self._replayer.study.profile)
                # The coordinator checks the outline against the summary. It would otherwise blame
                # this worker for the trace's flaw.
                if outline.original.inputs != self._trace.summary.inputs:
                    raise BadInputError("the trace has other inputs than its summary says")
                return ChildAnswer(outline=outline, file=pack_study(self._replayer.study))
            case child_requests.RunAttempt():
                return self._attempt(request)
            case child_requests.BuildResult(certificate, logs):
                return _with_explanation(assemble(certificate, logs))
            case child_requests.CheckFile(audit, packed_plan, file) if audit.clean:
                check_clean_run(packed_plan, audit.clean, file)
            case child_requests.CheckFile(audit, _, file, logs=plans) if audit.in_pack:
                check_pack(file, audit.in_pack, plans.values(), check_first_guess)
            case child_requests.CheckFile(audit, _, file) if audit.first_guess:
                check_first_guess(audit.first_guess, file)
            case child_requests.CheckFile(audit, _, file) if audit.replayed:
                assert self._trace is not None and self._replayer is not None
                check_log(audit, self._trace, self._replayer, self._build, file)
            case child_requests.CheckFile(audit, original, file, logs=logs):
                expected = check_result(audit, original, logs, file)
                if audit.shape or audit.explanation:
                    return replace(_with_explanation(expected), file=None)
            case child_requests.RunFuzzer():
                return self._fuzz(request)
            case child_requests.WorkShift():
                self._shift = self._work_shift(request)
                return next(self._shift)
            case child_requests.NextRun():
                return next(self._shift)
        return ChildAnswer()

    def _fuzz(self, request: child_requests.RunFuzzer) -> ChildAnswer:
        _expect_a_burst(0)
        plan, seed, events = request.plan, request.seed, request.events
        options = Options(
            watches_out_grace=True,
            keeps_unfinished=True,
            stands_alone=not request.is_control,
            on_violation=self._tell_of_a_violation,
        )
        try:
            summary = fuzz(
                plan.target, plan.topology, seed, events, self._file, options, _expect_a_burst
            )
        except ControllerError as error:
            return ChildAnswer(outcome=error.outcome, trace=self._written())
        finally:
            faulthandler.cancel_dump_traceback_later()
        if summary.violation:
            return ChildAnswer(events=summary.events, outcome=summary.outcome, file=self._written())
        is_missing = "could not be run" in dict(summary.commands).values()
        if is_missing and summary.outcome.reason is Reason.INPUT_FAILED:
            return ChildAnswer(complaint=summary.unjudged)  # another worker may have the program
        outcome = summary.outcome
        if outcome.is_judged and summary.events < events:
            room = f"its trace had room for only {summary.events:,} of its {events:,} events"
            outcome = RunOutcome(Reason.FLOOD, f"{room} (ask for fewer, and for more runs)")
        return ChildAnswer(events=summary.events, outcome=outcome, trace=self._written())

    def _written(self) -> bytes | None:
        """The trace of the latest run, if it has left one."""
        return self._file.read_bytes() if self._file.exists() else None

    def _load(self, data: bytes, packed_study: bytes | None, target: Target | None) -> None:
        study = unpack_study(packed_study) if packed_study else None
        self._trace = skim_trace(data) if study else parse_trace(data)
        self._replayer, self._build = Replayer(self._trace, target, study=study), target

    def _work_shift(self, request: child_requests.WorkShift) -> Iterator[ChildAnswer]:
        plan, campaign = request.plan, request.campaign
        book = unpack(request.book, Book) if request.book else Book({})
        shift = Shift(
            plan.target,
            plan.topology,
            campaign.events,
            request.seconds,
            book.total.knowledge,
            request.is_one_run,
            book.workers,
            self._tell_of_a_violation,
        )
        for trace in shift.work(campaign.seed, self._file, request.runs_made):
            is_wanted = trace is None and (request.is_one_run or not shift.latest.outcome.is_judged)
            yield ChildAnswer(
                events=shift.latest.events,
                outcome=shift.latest.outcome,
                file=trace,
                trace=self._written() if is_wanted else None,
                lesson=shift.counts,
                has_more_runs=not shift.is_over,
            )

    def _attempt(self, request: child_requests.RunAttempt) -> ChildAnswer:
        assert self._replayer is not None
        self._is_abortable = True
        try:
            self._heed_abort()
            if time.monotonic() > request.start_by_s:
                return ChildAnswer()
            if request.keeps_evidence:
                return self._attempt_with_evidence(request)
            attempt = self._replayer.attempt(
                request.subsequence,
                self._file if request.keep_log else None,
                request.real_time,
                request.has_rival,
            )
        finally:
            self._is_abortable = False
        return ChildAnswer(attempt=attempt, file=self._written())

    def _attempt_with_evidence(self, request: child_requests.RunAttempt) -> ChildAnswer:
        from winnow.report.evidence import folder_for_runs, log_with_evidence

        assert self._trace is not None and self._replayer is not None
        with folder_for_runs(self._file.parent) as runs:
            options = Options(evidence=runs)
            replayer = Replayer(self._trace, self._build, options, self._replayer.study)
            attempt = replayer.attempt(request.subsequence, self._file, request.real_time)
            is_hit = attempt.outcome == "reproduced"
            log = log_with_evidence(runs, attempt.run_id, self._file) if is_hit else self._written()
        return ChildAnswer(attempt=attempt, file=log)


def _expect_a_burst(events: int) -> bool:
    """Restarts a watchdog, which ends this process if the fuzzer makes no progress for half an
    hour.

    The fuzzer calls this after each group of inputs. A whole fuzzing run may rightly take hours, so
    a hang is recognized by one group that never ends.
    """
    faulthandler.dump_traceback_later(LONGEST_BURST_S, exit=True)
    return True


def _with_explanation(checked: Verified) -> ChildAnswer:
    from winnow.report.page.explanation import explain_result

    result = encode_trace(checked.result)
    try:
        explanation = explain_result(checked)
    except Exception:
        traceback.print_exc()  # a result matters more than its page
        return ChildAnswer(file=result)
    page = msgspec.msgpack.encode(explanation)
    return ChildAnswer(file=result, shape=explanation.shape, explanation=page)


def main() -> None:
    # When memory runs out, the kernel should take the replay and leave the worker.
    with suppress(OSError):
        Path("/proc/self/oom_score_adj").write_text("1000")
    Workspace.stays_on_a_full_disk = True
    # A user's invariant may print, and that must not end up among the answers.
    sink = os.fdopen(os.dup(sys.stdout.fileno()), "wb")
    source = os.fdopen(os.dup(sys.stdin.fileno()), "rb")
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
    os.dup2(os.open(os.devnull, os.O_RDONLY), sys.stdin.fileno())
    Child(Path(tempfile.gettempdir())).serve(source, sink)


if __name__ == "__main__":
    main()
