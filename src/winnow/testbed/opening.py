"""Sets a run up, and ends it: with its trace in its place, or with an error that is explained."""

import errno
import gc
import os
import secrets
import time
import traceback
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Literal

from msgspec.structs import replace

from winnow.diagnosis.diagnose import with_diagnosis
from winnow.testbed.clock.skipping import REAL_TIME_VARIABLE
from winnow.testbed.errors import ControllerError, FloodError, SkippedTooSoonError, StartError
from winnow.testbed.options import Options
from winnow.testbed.policy import Policy
from winnow.testbed.processes.installs import install
from winnow.testbed.recording import Recording
from winnow.testbed.routers.testbed import RouterTestbed
from winnow.testbed.run import Run
from winnow.testbed.system.idleness import count_awake, cpu_waits_s
from winnow.testbed.testbed import Testbed
from winnow.trace.errors import InvariantError
from winnow.trace.events import Header
from winnow.trace.file import TraceWriter, encode_trace, parse_trace
from winnow.trace.outcome import Reason, Trouble
from winnow.trace.saving import CannotSaveError, save, saving
from winnow.trace.seeds import Seed, with_the_rest_drawn
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import Topology

_WARNINGS_IN_AN_ERROR = 5
_NEW_OBJECTS_TO_COLLECT, _NEVER = 10_000, 2**31 - 1


def new_header(
    made_by: Literal["record", "fuzz", "replay"],
    target: Target,
    topology: Topology,
    seed: int | None = None,
    seeds: tuple[Seed, ...] = (),
) -> Header:
    """Makes the trace header for a new run.

    The controller's random seeds, such as PYTHONHASHSEED, are drawn here for each replica, except
    those that are given in `seeds`.
    """
    seeds = with_the_rest_drawn(seeds, target.drawn_seeds, target.replicas, secrets.SystemRandom())
    return Header(secrets.token_hex(16), made_by, time.time(), target, topology, seed, seeds)


@contextmanager
def open_run(
    header: Header,
    policy: Policy,
    out: Path | None,
    options: Options,
    quiet_s: float | None = None,
) -> Iterator[Run]:
    """Sets a run up, and ends all its processes afterwards. The trace appears at `out` only once it
    is complete. `quiet_s` is how long the controller must be idle before its work counts as done.
    If it is None, that time is measured during the run.
    """
    build = install(header.target)
    with _with_enough_descriptors(), ExitStack() as resources:
        writer = resources.enter_context(_writing(out, header)) if out else None
        recording, options = Recording(writer), replace(options, seeds=header.seeds)
        options = replace(options, follows_real_frames=header.follows_real_frames)
        options = replace(options, flushes_lines=header.flushes_lines)
        options = replace(options, sees_children_die=header.sees_children_die)
        options = replace(options, sees_servers_fail=header.sees_servers_fail)
        options = replace(options, parts_temporary_files=header.parts_temporary_files)
        options = replace(options, notes_opened_files=_notes_opened_files(header, options))
        options = replace(options, evidence=options.evidence and options.evidence / header.run_id)
        kind = RouterTestbed if header.target.routers else Testbed
        testbed = kind(header.target, header.topology, options, policy, recording, resources)
        # This comes after the testbed is built, so that earlier runs can still be collected then.
        resources.enter_context(_without_full_collections())
        run = Run(header, testbed, writer, quiet_s, build)
        try:
            yield run
        except (InvariantError, ControllerError) as error:
            ending: BaseException = _ended_by(error, run)
        except (Exception, KeyboardInterrupt) as error:
            is_abandoned = header.made_by == "replay" or isinstance(error, SkippedTooSoonError)
            has_failed = testbed.health.has_started and not is_abandoned and run.violation
            if not (has_failed and run.finish_early(run.summary())):
                raise
            ending = error
        else:
            return
    raise ending  # only now, since the trace is put in its place as `resources` are closed


def _ended_by(error: InvariantError | ControllerError, run: Run) -> ControllerError:
    """Explains an error, and completes the trace if that is wanted, as it always is of a recording
    that has seen a violation. Without a trace to put in its place, the error is raised at once.
    """
    explained = _explained_error(run, error)
    try:
        if explained.reason.ending != "lost":
            run.require_undamaged_build()
    except ControllerError as damage:
        explained = damage
    explained.is_at_start = not run.testbed.health.has_started
    if run.header.made_by != "replay":
        summary = explained.summary = run.summary_after(explained.outcome)
        is_wanted = run.testbed.options.keeps_unfinished or summary.violation is not None
        explained.has_trace = is_wanted and run.finish_early(summary)
    if not explained.has_trace:
        raise explained from error
    return explained


def _notes_opened_files(header: Header, options: Options) -> bool:
    """A recording in real time does not, since that is the way to run what cannot be traced."""
    is_real_time = options.real_time or os.environ.get(REAL_TIME_VARIABLE) == "1"
    is_traced = options.orders_timers or not is_real_time
    is_asked = options.notes_opened_files or bool(header.target.unfrozen)
    return is_asked or (is_traced and (header.made_by != "replay" or options.recorded_unix_s > 0))


def _slept_through_its_start(testbed: Testbed) -> bool:
    """Whether a controller that is late wants no core now, and has not waited long for one."""
    pids = [pid for machine in testbed.machines for pid in machine.pids()]
    waited_s = sum(cpu_waits_s(pids).values())
    return bool(pids) and not count_awake(pids) and waited_s < testbed.target.check.startup_s / 2


def _explained_error(run: Run, error: InvariantError | ControllerError) -> ControllerError:
    testbed = run.testbed
    if isinstance(error, InvariantError):
        # It may have tripped over the very mistake that it looks for. So the run must not just be
        # made again, until one passes. But a machine that lacks a program fails so at every start.
        kind = ControllerError if testbed.health.has_started else StartError
        return kind(str(error), Reason.INVARIANT_FAILED)
    if isinstance(error, FloodError):
        logs = (f"The end of replica {it.number}'s log:\n{it.log_tail}" for it in testbed.machines)
        return FloodError("\n".join([str(error), *logs]))
    if not isinstance(error, StartError):
        return ControllerError(str(error), error.reason)
    # The cause is often a wrong framing or a failed TLS handshake, which only Winnow's own warnings
    # show.
    warnings = [*testbed.warnings[:_WARNINGS_IN_AN_ERROR]]
    # A busy machine explains a slow start, but only a stall or a full disk an exit.
    was_asleep = not error.has_exited and _slept_through_its_start(testbed)
    strain = run.stop()
    trouble = strain.doubt(was_odd=False) if error.has_exited else strain.trouble
    if taken := next(filter(None, map(testbed.taken_port_of, testbed.supervisor.members)), None):
        trouble = Trouble(Reason.PORT_TAKEN, f"another program has taken the port {taken}")
    warnings += [trouble.detail] if trouble else []
    text = "\n".join([*(f"Warning: {each}" for each in warnings), str(error)])
    if trouble is None or (was_asleep and trouble.reason is Reason.OVERLOADED):
        return StartError(text, error.reason, trouble)
    return StartError(text, trouble.reason, trouble)


@contextmanager
def _with_enough_descriptors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.EMFILE, errno.ENFILE):
            raise
        why = "this run needs more open files than Winnow may have (raise `ulimit -Hn`)"
        raise ControllerError(why, Reason.TESTBED_FAILED) from error


@contextmanager
def _without_full_collections() -> Iterator[None]:
    """Switches Python's full garbage collections off. With the tables of 400 switches, one takes a
    tenth of a second, and the controller's heartbeats would wait that long. Only new objects are
    collected, and so seldom that most of a burst's are gone by then.
    """
    usual = gc.get_threshold()
    gc.set_threshold(_NEW_OBJECTS_TO_COLLECT, _NEVER, _NEVER)
    try:
        yield
    finally:
        gc.set_threshold(*usual)


@contextmanager
def _writing(out: Path, header: Header) -> Iterator[TraceWriter]:
    is_replay = header.made_by == "replay"  # whoever keeps its log saves that in its own place
    with saving(out, is_scratch=is_replay) as stream:
        writer = TraceWriter(stream, header)
        yield writer
    if writer.has_violation and not is_replay and out.is_file():
        with suppress(CannotSaveError):  # the trace is safe, and can do without its diagnosis
            save(out, _diagnosed(out.read_bytes()))


def _diagnosed(recording: bytes) -> bytes:
    """Returns a failing trace with a first guess at the controller's mistake attached, and with
    its unfrozen files in its target, from where they reach every replay and result.

    That guess only saves a farm some work. So if making it raises an error, the trace is returned
    as it was, and is not lost.
    """
    try:
        trace = parse_trace(recording)
        if trace.summary.unfrozen:
            target = replace(trace.header.target, unfrozen=trace.summary.unfrozen)
            trace = replace(trace, header=replace(trace.header, target=target))
        return encode_trace(with_diagnosis(trace))
    except Exception:
        traceback.print_exc()
        return recording
