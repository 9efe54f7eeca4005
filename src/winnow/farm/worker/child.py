"""The process inside the sandbox. It serves one trace, and keeps that parsed between replays."""

import faulthandler
import os
import queue
import signal
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path
from typing import BinaryIO

import msgspec
from msgspec.structs import replace

from winnow.farm.jobs import CampaignPlan
from winnow.farm.messages import CleanRun
from winnow.farm.worker import child_requests
from winnow.farm.worker.child_requests import LENGTH, ChildAnswer, ChildRequest
from winnow.fuzz.campaign import fuzz
from winnow.minimize.certificate import Verified, assemble, audit_log, audit_result, audit_whole_log
from winnow.minimize.outline import outline_of
from winnow.night.book import Book, unpack
from winnow.night.shift import Shift
from winnow.replay.driver import Replayer
from winnow.replay.study import pack_study, unpack_study
from winnow.testbed.options import Options
from winnow.trace.errors import BadInputError
from winnow.trace.events import Trace
from winnow.trace.file import encode_trace, parse_cover, parse_trace, skim_trace

LONGEST_BURST_S = 1800


class _Aborted(BaseException):
    """Not an Exception, so that nothing takes it for the controller's doing."""


class Child:
    def __init__(self, folder: Path) -> None:
        self._file = folder / "out"
        self._trace: Trace | None = None
        self._replayer: Replayer | None = None
        self._is_abortable = False
        self._abort = threading.Event()

    def serve(self, source: BinaryIO, sink: BinaryIO) -> None:
        signal.signal(signal.SIGUSR1, lambda *_: self._heed_abort())
        inbox: queue.SimpleQueue[ChildRequest] = queue.SimpleQueue()
        threading.Thread(target=self._listen, args=(source, inbox), daemon=True).start()
        while True:
            sink.write(child_requests.frame(self._answer(inbox.get())))
            sink.flush()

    def _listen(self, source: BinaryIO, inbox: "queue.SimpleQueue[ChildRequest]") -> None:
        decoder: msgspec.msgpack.Decoder[ChildRequest] = msgspec.msgpack.Decoder(ChildRequest)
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
            os._exit(0)  # the worker is gone, and the controllers' reapers end with us

    def _heed_abort(self) -> None:
        if self._is_abortable and self._abort.is_set():
            self._is_abortable = False
            raise _Aborted

    def _answer(self, request: ChildRequest) -> ChildAnswer:
        self._file.unlink(missing_ok=True)
        try:
            return self._do(request)
        except _Aborted:
            return ChildAnswer(was_cut_short=True)
        except BadInputError as error:
            return ChildAnswer(complaint=str(error))

    def _do(self, request: ChildRequest) -> ChildAnswer:
        match request:
            case child_requests.Load(data, packed, target):
                study = unpack_study(packed) if packed else None
                self._trace = skim_trace(data) if study else parse_trace(data)
                self._replayer = Replayer(self._trace, target, study=study)
            case child_requests.SurveyTrace():
                assert self._trace is not None and self._replayer is not None
                outline = outline_of(self._trace)
                # The coordinator would take this for the outline of another trace, and blame us.
                if outline.original.inputs != self._trace.summary.inputs:
                    raise BadInputError("the trace has other inputs than its summary says")
                return ChildAnswer(outline=outline, file=pack_study(self._replayer.study))
            case child_requests.RunAttempt():
                return self._attempt(request)
            case child_requests.BuildResult(certificate, logs):
                return _with_explanation(assemble(certificate, logs))
            case child_requests.CheckFile(audit, packed_plan, file) if audit.clean:
                _audit_clean_run(packed_plan, audit.clean, file)
            case child_requests.CheckFile(audit, original, file, target) if audit.is_whole:
                assert audit.replayed is not None
                audit_whole_log(original, target, audit.replayed[1], file)
            case child_requests.CheckFile(audit, original, file) if audit.replayed:
                audit_log(parse_cover(original), *audit.replayed, file)
            case child_requests.CheckFile(audit, original, file):
                audit_result(parse_cover(original), audit.certificate, file)
            case child_requests.RunFuzzer(plan, seed, events):
                _expect_a_burst(0)
                target, topology = plan.target, plan.topology
                options = Options(watches_out_grace=True)
                summary = fuzz(target, topology, seed, events, self._file, options, _expect_a_burst)
                faulthandler.cancel_dump_traceback_later()
                answer = ChildAnswer(events=summary.events, unjudged=summary.unjudged)
                if summary.violation:
                    return replace(answer, file=self._file.read_bytes())
                return replace(answer, clean_trace=self._file.read_bytes())
            case child_requests.WorkShift():
                return self._work_shift(request)
        return ChildAnswer()

    def _work_shift(self, request: child_requests.WorkShift) -> ChildAnswer:
        plan, campaign = request.plan, request.campaign
        book = unpack(request.book, Book) if request.book else Book.opened([campaign.topology])
        briefing = book.briefing(campaign.topology, request.seconds)
        if request.is_one_run:  # even if the book that says so was lost
            briefing = replace(briefing, side_by_side=1, is_one_run=True, keeps_clean_trace=True)
        shift = Shift(plan.target, plan.topology, campaign.events, briefing, book.knowledge)
        lesson, failing = shift.work(campaign.seed, self._file.parent)
        first, *more = [path.read_bytes() for path in failing] or [b""]
        for path in failing:
            path.unlink()
        clean = None
        for path in list(self._file.parent.glob(f"{campaign.seed}-*.trace")):
            clean = path.read_bytes()
            path.unlink()
        return ChildAnswer(
            file=first or None, more_traces=tuple(more), lesson=lesson, clean_trace=clean
        )

    def _attempt(self, request: child_requests.RunAttempt) -> ChildAnswer:
        assert self._replayer is not None
        self._is_abortable = True
        try:
            self._heed_abort()
            if time.monotonic() > request.start_by_s:
                return ChildAnswer(was_cut_short=True)
            attempt = self._replayer.attempt(
                request.subsequence, self._file if request.keep_log else None, request.real_time
            )
        finally:
            self._is_abortable = False
        return ChildAnswer(
            attempt=attempt, file=self._file.read_bytes() if self._file.exists() else None
        )


def _audit_clean_run(packed_plan: bytes, claim: CleanRun, data: bytes) -> None:
    plan, cover = msgspec.msgpack.decode(packed_plan, type=CampaignPlan), parse_cover(data)
    header, summary = cover.header, cover.summary
    is_this_run = (header.made_by, header.target, header.topology) == (
        "fuzz",
        plan.target,
        plan.topology,
    )
    if not is_this_run or claim.seed not in (None, header.seed):
        raise BadInputError("its trace is of another run")
    if summary.violation or summary.unjudged or summary.events < claim.least_events:
        raise BadInputError(f"its trace does not show {claim.least_events} clean events")


def _expect_a_burst(events: int) -> bool:
    """A campaign may rightly take hours, so one that hangs is known by a burst that never ends."""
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
    # A user's invariant may print, and that must not end up among the answers.
    sink = os.fdopen(os.dup(sys.stdout.fileno()), "wb")
    source = os.fdopen(os.dup(sys.stdin.fileno()), "rb")
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
    os.dup2(os.open(os.devnull, os.O_RDONLY), sys.stdin.fileno())
    Child(Path(tempfile.gettempdir())).serve(source, sink)


if __name__ == "__main__":
    main()
