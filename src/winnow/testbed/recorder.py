"""Runs a controller through a list of inputs, and records the run as a trace. The inputs come from
a scenario file, or from the fuzzer, which chooses them as the run goes on.
"""

from collections.abc import Callable, Generator, Iterable, Iterator
from contextlib import suppress
from itertools import count, takewhile
from pathlib import Path
from typing import Literal

from msgspec.structs import replace

from winnow.testbed.errors import ControllerError, SkippedTooSoonError, StartError
from winnow.testbed.gate.gate import Gate
from winnow.testbed.gate.names import ScenarioNames
from winnow.testbed.gate.player import Cue, Player
from winnow.testbed.judgement import LOGGED_FULL_DISK
from winnow.testbed.opening import new_header, open_run
from winnow.testbed.options import Options
from winnow.testbed.run import Run
from winnow.testbed.testbed import Testbed
from winnow.trace.events import Header, Summary
from winnow.trace.file import encode_trace, parse_trace
from winnow.trace.outcome import STEERING_TROUBLE, Reason
from winnow.trace.sameness import same_violation
from winnow.trace.saving import CannotSaveError, save
from winnow.trace.scenarios.kinds import need_tracing
from winnow.trace.scenarios.lines import SETTLE, Line
from winnow.trace.seeds import Seed, steering_seed_in, without_steering
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import Topology
from winnow.trace.words import describe_violation

Scenario = Iterable[Line] | Callable[[Testbed], Iterable[Line]]

_RUNS_TO_SETTLE_DOUBT = 3
_RUNS_WITHOUT_STEERING = 6  # a race that comes two times in five shows in 95% of such checks
_HANGS = Reason.HANG, Reason.NOT_READY


def record(
    target: Target,
    topology: Topology,
    lines: Scenario,
    out: Path | None,
    options: Options = Options(),  # noqa: B008 (frozen)
    made_by: Literal["record", "fuzz"] = "record",
    seed: int | None = None,
    seeds: tuple[Seed, ...] = (),
    on_verdict: Callable[[Summary], None] = lambda _summary: None,
) -> Summary:
    """Runs a scenario against a target, writes the trace to `out`, and returns its summary.

    `lines` may be a generator. It is asked for the next group of inputs only when the network has
    become quiet after the last, so the fuzzer can choose them by what the controller has done.
    `on_verdict` is given the summary even if the trace then cannot be written.
    """
    opening = None
    if isinstance(lines, list) and lines and lines[0].is_opening:
        opening, lines = lines[0], lines[1:]
        topology, seeds = opening.network_of(topology), opening.seeds
    if steering_seed_in(seeds) or (isinstance(lines, list) and need_tracing(lines)):
        options = replace(options, orders_timers=True)
    header = new_header(made_by, target, topology, seed, seeds)
    header = replace(header, opening=opening, probes_before_faults=True, follows_real_frames=True)
    header = replace(header, flushes_lines=True, probes_during_faults=True, sees_children_die=True)
    header = replace(header, parts_temporary_files=True, sees_servers_fail=True)
    if header.is_steered_by_the_fuzzer:
        return _record_steered(header, lines, out, options, on_verdict)
    summary, played = _record_on_a_true_clock(header, lines, out, options, on_verdict)
    is_in_doubt = summary.doubt and not summary.is_excused
    is_by_skipping = bool(summary.trouble and summary.trouble.reason is Reason.SKIPPED_TIME)
    is_a_scenario = isinstance(lines, list)
    if not (is_in_doubt and (options.settles_doubt or (is_by_skipping and is_a_scenario))):
        return summary
    trusted = _in_real_time(options) if is_by_skipping else options
    runs = _runs_again(header, played, trusted, _RUNS_TO_SETTLE_DOUBT)
    if any(_ends_alike(summary, each) and _was_left_alone(each) for each in runs):
        return _cleared_of_doubt(summary, out)
    if is_by_skipping and is_a_scenario and can_be_replaced(out):
        # A race may stay away on either clock. A failure that skipping causes never does on that.
        tries = (_again(header, played, options) for _ in range(_RUNS_TO_SETTLE_DOUBT))
        if all(_ends_alike(summary, each) for each in tries):
            return _record(header, lines, out, _in_real_time(options), on_verdict)[0]
    return summary


def _record_steered(
    header: Header,
    lines: Scenario,
    out: Path | None,
    options: Options,
    on_verdict: Callable[[Summary], None],
) -> Summary:
    """Makes a steered fuzzing run. Whatever goes wrong in it is told, but it keeps its doubt, and
    so blames no build, unless its inputs fail without steering too.
    """
    unsteered = replace(header, seeds=without_steering(header.seeds))
    try:
        summary, played = _record_on_a_true_clock(header, lines, out, options, on_verdict)
    except ControllerError as error:
        if not (error.trouble or (error.is_at_start and _fails_to_start(unsteered, options))):
            error.trouble = STEERING_TROUBLE
        raise
    # A farm leaves a violation to its search, and nothing can search for a hang.
    is_a_finding = options.keeps_unfinished and summary.outcome.reason in _HANGS
    is_to_settle = options.settles_doubt if summary.violation else is_a_finding
    if not (is_to_settle and summary.outcome.may_be_due_to_steering):
        return summary
    runs = _runs_again(unsteered, played, options, _RUNS_WITHOUT_STEERING)
    for again in filter(_was_left_alone, runs):
        if _ends_alike(summary, again):
            return _cleared_of_doubt(summary, out)
        # A race may do its harm elsewhere, and the build has failed all the same.
        if summary.violation and again.violation:
            other = (
                f"without steering, its inputs led to this: {describe_violation(again.violation)}"
            )
            return _cleared_of_doubt(summary, out, (other,))
    return summary


def _fails_to_start(header: Header, options: Options) -> bool:
    try:
        _record_on_a_true_clock(header, [], None, options, lambda _summary: None)
    except ControllerError as error:
        return error.is_at_start and not error.trouble
    return False


def _in_real_time(options: Options) -> Options:
    """The run is still traced, which flushes its lines and notes its files."""
    return replace(options, real_time=True, orders_timers=True)


def can_be_replaced(out: Path | None) -> bool:
    """What has gone into a pipe cannot be taken back."""
    return out is None or out.is_file() or not out.exists()


def _runs_again(
    header: Header, lines: list[Line], options: Options, runs: int
) -> Iterator[Summary]:
    """Gives the same inputs again and again, in real time once skipping has put a run in doubt."""
    for _ in range(runs):
        if again := _again(header, lines, options):
            yield again
            if again.trouble and again.trouble.reason is Reason.SKIPPED_TIME:
                options = _in_real_time(options)


def _again(header: Header, lines: list[Line], options: Options) -> Summary | None:
    with suppress(ControllerError):
        return _record_on_a_true_clock(header, lines, None, options, lambda _summary: None)[0]
    return None


def _ends_alike(doubted: Summary, again: Summary | None) -> bool:
    if again and doubted.violation:
        return bool(again.violation and same_violation(doubted.violation, again.violation))
    return again is not None and again.outcome.reason is doubted.outcome.reason


def _was_left_alone(run: Summary) -> bool:
    """A large network makes Winnow lag at every start, however calm the machine is. And if a disk
    that has room is said to be full in a second run too, that is the controller's doing.
    """
    trouble = run.outcome.trouble
    has_only_lagged = trouble is not None and trouble.reason is Reason.FROZEN and not run.frozen_s
    return trouble in (None, LOGGED_FULL_DISK) or has_only_lagged


def _cleared_of_doubt(
    summary: Summary, out: Path | None, warnings: tuple[str, ...] = ()
) -> Summary:
    """Takes the doubt out of a summary, and out of its trace."""

    def cleared(doubted: Summary) -> Summary:
        if doubted.obstacle and not doubted.violation:
            return replace(doubted, obstacle=replace(doubted.obstacle, trouble=None))
        return replace(doubted, trouble=None, warnings=(*warnings, *doubted.warnings))

    if out and out.is_file():
        trace = parse_trace(out.read_bytes())
        with suppress(CannotSaveError):  # the trace is safe, and only says less than is known
            save(out, encode_trace(replace(trace, summary=cleared(trace.summary))))
    return cleared(summary)


def _record_on_a_true_clock(
    header: Header,
    lines: Scenario,
    out: Path | None,
    options: Options,
    on_verdict: Callable[[Summary], None],
) -> tuple[Summary, list[Line]]:
    """Returns the summary, and the lines that were played."""
    with suppress(SkippedTooSoonError):
        return _record(header, lines, out, options, on_verdict)
    return _record(header, lines, out, _in_real_time(options), on_verdict)


def _record(
    header: Header,
    lines: Scenario,
    out: Path | None,
    options: Options,
    on_verdict: Callable[[Summary], None],
) -> tuple[Summary, list[Line]]:
    names, played = ScenarioNames(), list[Line]()
    gate = Gate(names.number_of, header.target.check.grace_s)
    may_begin_anew = can_be_replaced(out)
    with open_run(header, gate, out, options) as run:
        names.testbed = run.testbed
        gate.start(lines[0] if isinstance(lines, list) and lines else SETTLE)
        try:
            run.start()
        except StartError:
            if may_begin_anew and (run.testbed.clock.has_misled or run.testbed.why_time_shows()):
                raise SkippedTooSoonError from None
            raise
        if may_begin_anew and run.testbed.clock.has_misled:
            raise SkippedTooSoonError
        _tell_of_any_violation(run, out, options)
        if not run.is_over:
            player, opening = Player(run, gate, names), header.opening or SETTLE
            source = lines(run.testbed) if callable(lines) else lines
            cues = _cues(source, played)
            try:
                if opening.repeat or opening.variant:
                    player.play_rounds(list(cues), opening.repeat or 1, opening.variant)
                else:
                    player.play(cues)
                    if isinstance(lines, list) and run.violation:
                        run.unplayed = _rest_of_the_burst(lines, run.testbed.inputs)
            finally:
                _tell_of_any_violation(run, out, options)
            if isinstance(source, Generator):
                source.close()  # now, while it can still read the last records
        # A fuzzer that has begun has learned from the run, and cannot start again.
        if may_begin_anew and isinstance(lines, list) and run.testbed.clock.has_misled:
            raise SkippedTooSoonError
        run.require_true_clocks(" (use --real-time)")
        run.coverage.is_network_cut = bool(header.opening and header.opening.only)
        run.coverage.needs_input = not (header.opening or (isinstance(lines, list) and lines))
        return run.finish(on_verdict=on_verdict), played


def _rest_of_the_burst(lines: list[Line], inputs: int) -> tuple[Line, ...]:
    """The lines between the scenario's first `inputs` inputs and the settle that follows those."""
    ends = [0, *(at + 1 for at, line in enumerate(lines) if line.do != "settle")]
    rest = lines[ends[min(inputs, len(ends) - 1)] :]
    return tuple(takewhile(lambda line: line.do != "settle", rest))


def _tell_of_any_violation(run: Run, out: Path | None, options: Options) -> None:
    if out and options.on_violation and run.is_over:
        options.on_violation()


def _cues(lines: Iterable[Line], played: list[Line]) -> Iterator[Cue]:
    numbers = count()
    for line in lines:
        played.append(line)
        yield Cue(line, None if line.do == "settle" else next(numbers))
    yield Cue(SETTLE, is_last=True)
