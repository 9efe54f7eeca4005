"""The commands `winnow export` and `winnow report`, which turn a trace into other kinds of file."""

import json
import sys
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated, Literal

import typer

from winnow.cli.options import output_option
from winnow.cli.output import example, finish, invocation
from winnow.cli.trace_argument import TraceArgument
from winnow.trace.errors import BadInputError
from winnow.trace.events import Trace
from winnow.trace.file import parse_cover, parse_trace, read_trace, read_trace_bytes
from winnow.trace.saving import save
from winnow.trace.scenarios.scenario import format_line
from winnow.trace.standalone import write_standalone
from winnow.trace.topologies.topology_file import format_topology

app = typer.Typer()


@app.command(
    epilog=example(
        "winnow export minimal.trace --format scenario -o regression.jsonl",
        "winnow export minimal.trace --format pcapng -o minimal.pcapng",
    )
)
def export(
    trace_path: TraceArgument,
    kind: Annotated[
        Literal["scenario", "topology", "pcapng", "perfetto", "standalone"],
        typer.Option(
            "--format",
            help="scenario: its inputs. topology: its network. pcapng: a capture for Wireshark. "
            "perfetto: a timeline. standalone: the trace and its large build in one file.",
        ),
    ] = "scenario",
    out: Annotated[Path | None, output_option("PATH", "Write to this file, not to stdout.")] = None,
    # Numbers name the very replicas of the recording. This is off because another replica may be
    # the master next time. Turn it on if each replica always has the same part. The gain was not
    # measured, and the journal has no entry on it.
    numbered: Annotated[
        bool, typer.Option("--numbered", help='Name replicas by number, not as "master" or so.')
    ] = False,
) -> None:
    """Write a trace in a form that other commands and tools can read."""
    is_binary = kind == "standalone" or (
        kind == "pcapng" and (invocation.wants_json or sys.stdout.isatty())
    )
    if out is None and is_binary:
        raise BadInputError("name a file for it with -o")
    data = read_trace_bytes(trace_path)
    if out is not None and kind == "standalone":
        try:
            write_standalone(data, parse_cover(data, str(trace_path)).header.target.bundles, out)
        except OSError as error:
            raise BadInputError(f"{out}: cannot write it: {error.strerror}") from error
        finish("", {"path": str(out)})
    pieces = _exported(parse_trace(data, str(trace_path)), kind, numbered)
    if out is not None:
        save(out, b"".join(pieces))
        finish("", {"path": str(out)})
    if invocation.wants_json and kind == "scenario":
        finish("", {"lines": [json.loads(piece) for piece in pieces]})
    sys.stdout.buffer.writelines(pieces)
    sys.stdout.flush()


def _exported(trace: Trace, kind: str, numbered: bool) -> Iterable[bytes]:
    from winnow.report.pcapng import pcapng_of
    from winnow.report.perfetto import perfetto_of
    from winnow.report.scenario import scenario_of

    if kind == "scenario":
        return [f"{format_line(line)}\n".encode() for line in scenario_of(trace, numbered)]
    if kind == "topology":
        return [f"{format_topology(trace.header.topology).rstrip()}\n".encode()]
    return pcapng_of(trace) if kind == "pcapng" else [perfetto_of(trace)]


@app.command(epilog=example("winnow report minimal.trace -o bug.html"))
def report(
    trace_path: TraceArgument,
    out: Annotated[Path | None, output_option("PATH", "Default: TRACE, ending in .html.")] = None,
    beside: Annotated[
        Path | None,
        typer.Option(metavar="TRACE", help="A passing run to compare with, from `replay --logs`."),
    ] = None,
) -> None:
    """Explain a bug on one HTML page, which needs no farm and loads nothing.

    The page lists the inputs, and draws the network with the broken path. It shows where the run
    first differs from one that passes, which replica wrote the faulty flow entry, a space-time
    diagram with the race marked, and the five replays that certified the result. For a trace that
    has not been minimized, it shows only the end of the run.
    """
    from winnow.minimize.certificate import CertificateError
    from winnow.report.page.explanation import explain
    from winnow.report.page.render import page_of

    passing = read_trace(beside) if beside else None
    if passing and passing.summary.violation:
        raise BadInputError(f"--beside {beside}: that run fails too (give one that passes)")
    try:
        explanation = explain(read_trace(trace_path), passing)
    except CertificateError as error:
        raise BadInputError(f"{trace_path}: not certified: {error}") from error
    out = out or trace_path.with_name(f"{trace_path.stem}.html")
    save(out, page_of(explanation, trace_path.name).encode(errors="replace"))
    finish(f"Wrote {out}.", {"path": str(out)})
