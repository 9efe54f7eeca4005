"""Winnow from Python: record, fuzz, replay, minimize, and read a trace.

    from winnow import api

    run = api.fuzz("target.toml", "fat-tree:20", seed=1, out="failure.trace")
    if run.summary.violation:
        result = api.minimize("failure.trace", out="minimal.trace")
        print(*api.inputs_of(result), sep="\\n")
        assert api.replay(result, times=5, target="mended/target.toml").counts.clean == 5

The names in `__all__` are the supported ones. Every function runs on this machine and returns when
it is done. Each run has a process of its own, so threads and pools may call them.
A mistake in a file or an argument raises BadInputError, whose text says how to mend it.
docs/python.md is the guide.
"""

import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterable, Mapping
from functools import partial
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

from winnow.apart import call_apart
from winnow.fixes.comparable import failed_build
from winnow.fixes.counts import Counts, count
from winnow.fixes.judging import judged_by, run_under_each_judge
from winnow.fixes.replaying import FailingTrace, LocalReplays, ReplayOrder
from winnow.fuzz import campaign
from winnow.replay.attempt import Attempt, verdict_on_replays
from winnow.report.story import steps_of
from winnow.testbed import recorder
from winnow.testbed.options import Options
from winnow.trace import file
from winnow.trace.errors import BadInputError
from winnow.trace.events import Input, Message, StateChange, Trace
from winnow.trace.flaws import FlawError
from winnow.trace.output import output_of
from winnow.trace.saving import check_output, protecting_inputs
from winnow.trace.scenarios.lines import Line
from winnow.trace.scenarios.scenario import load_scenario
from winnow.trace.targets import target_file
from winnow.trace.targets.build import labelled
from winnow.trace.targets.target import Target
from winnow.trace.topologies.topology import Topology
from winnow.trace.topologies.topology_file import load_topology
from winnow.trace.words import describe_line

__all__ = [
    "BadInputError",
    "Input",
    "Message",
    "NotCertifiedError",
    "ReplaySummary",
    "StateChange",
    "Target",
    "Trace",
    "fuzz",
    "inputs_of",
    "load_target",
    "minimize",
    "output_of",
    "read_trace",
    "record",
    "replay",
]

_scratch = partial(tempfile.TemporaryDirectory, prefix="winnow-api-")
_WATCHFUL = Options(watches_out_grace=True, stands_alone=True, settles_doubt=True)

PathLike = str | os.PathLike[str]

_Count = Annotated[int, Meta(ge=1)]
_Events = Annotated[float, Meta(ge=0)]
_Seed = Annotated[int, Meta(ge=-(2**63), le=2**63 - 1)]

_BAD_INPUT, _NOT_CERTIFIED = 2, 4  # the command's exit statuses


class NotCertifiedError(Exception):
    """Minimizing has no result, because the violation did not come back often enough in replays for
    any trace to be confirmed.
    """


class ReplaySummary(Struct, frozen=True):
    """The outcomes of some replays of a trace.

    `counts` says how many of them reproduced the violation, were clean, ended in another violation,
    or were inconclusive.
    """

    attempts: list[Attempt]
    counts: Counts

    @property
    def verdict(self) -> str:
        """The verdict of `winnow replay`: "passed", "failed" or "unjudged"."""
        return verdict_on_replays(self.attempts).name

    @property
    def reproduced(self) -> int:
        """Raises BadInputError if the replays are unjudged, since 0 would read as a pass."""
        if self.attempts and not self.counts.conclusive:
            raise BadInputError(f"no replay could be judged: {self.counts.complaint}")
        if self.attempts and self.verdict == "unjudged":
            raise BadInputError(f"a replay could not be judged: {self.counts.complaint}")
        return self.counts.reproduced


def load_target(
    path: PathLike, env: Mapping[str, str] | None = None, build: str | None = None
) -> Target:
    """Reads a target file. `env` is added to the target's own environment. `build` is a label for
    this build, and by default the git commit of the target's folder.
    """
    _require("env", dict(env or {}), dict[str, str])
    _require("build", build, str | None)
    target = labelled(target_file.load_target(Path(path)), Path(path), build)
    target = replace(target, env=target.env | dict(env or {}))
    try:
        target_file.check_target(target)
    except FlawError as flaw:
        raise BadInputError(f"env: {flaw}") from flaw
    return target


def read_trace(path: PathLike) -> Trace:
    """Reads a recording, the log of a replay, or a minimized result. No code from it is run."""
    return file.read_trace(Path(path))


def inputs_of(trace: Trace) -> list[str]:
    """Describes each input of a trace in words, as in "link 7-9 goes down"."""
    return [describe_line(each.line) for each in steps_of(trace) if isinstance(each, Input)]


@protecting_inputs()
def record(
    target: Target | PathLike,
    topology: PathLike,
    scenario: PathLike | Iterable[Mapping[str, object]],
    out: PathLike | None = None,
) -> Trace:
    """Runs a scenario until the first violation, and returns the trace. The scenario is the path of
    a file, or a list of its lines as dictionaries.
    """
    target, network = _target(target), load_topology(os.fspath(topology))
    lines = _lines_of(scenario, target, network)
    return _traced(out, partial(recorder.record, target, network, lines, options=_WATCHFUL))


@protecting_inputs()
def fuzz(
    target: Target | PathLike,
    topology: PathLike,
    seed: int,
    events: int = 200_000,
    out: PathLike | None = None,
) -> Trace:
    """Injects random faults until the first violation, or for about `events` events, and returns
    the trace.
    """
    _require("seed", seed, _Seed)
    _require("events", events, _Events)
    target, network = _target(target), load_topology(os.fspath(topology))
    return _traced(out, partial(campaign.fuzz, target, network, seed, events, options=_WATCHFUL))


def replay(
    trace: Trace | PathLike,
    times: int = 1,
    target: Target | PathLike | None = None,
    jobs: int = 1,
    judge: Target | PathLike | None = None,
) -> ReplaySummary:
    """Replays a failing trace `times` times, on the build that it carries or else on `target`.

    Another build is judged by the trace's target, or else by `judge`, so that it cannot pass merely
    by checking less. It must pass under its own judge too. Raises BadInputError if the controller
    never starts.
    """
    _require("times", times, _Count)
    _require("jobs", jobs, _Count)
    if isinstance(trace, Trace):
        failing = FailingTrace("the trace", file.encode_trace(trace))
    else:
        failing = FailingTrace(os.fspath(trace), file.read_trace_bytes(Path(trace)))
    build = None if target is None else _target(target)
    if judge is not None:
        build = judged_by(_target(judge), build or failed_build(failing.cover))
    orders = [ReplayOrder(failing, build)] * times
    attempts = call_apart(partial(run_under_each_judge, LocalReplays(jobs), orders))
    if attempts and not any(each.has_run for each in attempts):
        raise BadInputError(attempts[-1].reason)
    return ReplaySummary(attempts, count(attempts))


def minimize(
    trace: Trace | PathLike,
    out: PathLike | None = None,
    jobs: int | None = None,
    max_seconds: float | None = None,
) -> Trace:
    """Shrinks a failing trace to a small one with the same violation, and returns it once fresh
    replays have confirmed it. Raises NotCertifiedError if the violation does not come back often
    enough.
    """
    with _scratch() as name:
        source = (
            Path(name) / "failure.trace" if isinstance(trace, Trace) else Path(trace).absolute()
        )
        if isinstance(trace, Trace):
            source.write_bytes(file.encode_trace(trace))
        result = Path(out).absolute() if out is not None else Path(name) / "minimal.trace"
        command = [sys.executable, "-P", "-m", "winnow", "minimize", str(source), "-o", str(result)]
        command += ["--json", *(["--jobs", str(jobs)] if jobs else [])]
        command += [] if max_seconds is None else ["--max-seconds", str(max_seconds)]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        # A caller that ignores SIGCHLD is told 0 whatever the status was, so the answer decides.
        has_ended = done.returncode in (0, _NOT_CERTIFIED) and done.stdout
        answer = json.loads(done.stdout) if has_ended else {}
        if answer.get("certified") is False:
            raise NotCertifiedError(answer["reason"])
        if not answer.get("certified"):
            kind = BadInputError if done.returncode == _BAD_INPUT else RuntimeError
            raise kind(done.stderr.strip())
        return file.read_trace(result)


def _require(name: str, value: object, shape: object) -> None:
    try:
        msgspec.json.encode(msgspec.convert(value, shape))
    except (msgspec.ValidationError, UnicodeError) as error:
        raise BadInputError(f"{name}: {error}") from None


def _target(target: Target | PathLike) -> Target:
    return target if isinstance(target, Target) else load_target(target)


def _lines_of(
    scenario: PathLike | Iterable[Mapping[str, object]], target: Target, topology: Topology
) -> list[Line]:
    with _scratch() as name:
        path = Path(name) / "scenario"  # so that an error names the line, as in "scenario:3"
        if isinstance(scenario, str | os.PathLike):
            path = Path(scenario)
        else:
            try:
                path.write_text("".join(f"{json.dumps(dict(line))}\n" for line in scenario))
            except (TypeError, ValueError) as error:
                remedy = "give a list of dictionaries with the values that JSON has"
                raise BadInputError(f"scenario: {error} ({remedy})") from error
        return load_scenario(path, topology, target.replicas, target=target)


def _traced(out: PathLike | None, run: Callable[..., object]) -> Trace:
    with _scratch() as name:
        path = Path(name) / "run.trace" if out is None else Path(out)
        check_output(path)  # only this process knows which files the call has read
        call_apart(partial(run, out=path))
        return file.read_trace(path)
