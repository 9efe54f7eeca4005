"""`winnow export` and `winnow report`."""

import json
import sys
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated, Literal

import typer

from winnow.cli.output import JsonFlag, example, finish, write_file
from winnow.cli.trace_argument import TraceArgument
from winnow.trace.errors import BadInputError
from winnow.trace.events import Trace

app = typer.Typer()

Rendering = Literal["scenario", "topology", "pcapng", "perfetto"]
Format = Literal[Rendering, "standalone"]


@app.command(
    epilog=example(
        "winnow export minimal.trace --format scenario -o regression.jsonl",
        "winnow export minimal.trace --format pcapng -o minimal.pcapng",
    )
)
def export(
    trace_path: TraceArgument,
    kind: Annotated[
        Format,
        typer.Option(
            "--format",
            help="Its inputs as a scenario, the network that they need, a capture for Wireshark, "
            "a timeline for Perfetto, or the trace with its large build in one file.",
        ),
    ] = "scenario",
    out: Annotated[
        Path | None, typer.Option("--output", "-o", metavar="PATH", help="Instead of stdout.")
    ] = None,
    numbered: Annotated[
        bool, typer.Option("--numbered", help="Name replicas by number, not by their part.")
    ] = False,
    as_json: JsonFlag = False,
) -> None:
    """Write a trace in a form that other commands and tools can read."""
    from winnow.trace.file import read_trace

    if kind == "standalone":
        _export_standalone(trace_path, out)
        finish("", {"path": str(out)}, as_json)
        return
    if out is None and kind == "pcapng" and (as_json or sys.stdout.isatty()):
        raise BadInputError("name a file for it with -o")
    pieces = _exported(read_trace(trace_path), kind, numbered)
    if out is None and as_json and kind == "scenario":
        finish("", {"lines": [json.loads(piece) for piece in pieces]}, as_json)
        return
    if out is None:
        sys.stdout.buffer.writelines(pieces)
        sys.stdout.flush()
        return
    write_file(out, b"".join(pieces))
    finish("", {"path": str(out)}, as_json)


def _export_standalone(trace_path: Path, out: Path | None) -> None:
    from winnow.trace.file import parse_cover, read_trace_bytes
    from winnow.trace.standalone import write_standalone

    if out is None:
        raise BadInputError("name a file for it with -o")
    data = read_trace_bytes(trace_path)
    try:
        write_standalone(data, parse_cover(data, str(trace_path)).header.target.bundle, out)
    except OSError as error:
        raise BadInputError(f"{out}: cannot write it: {error.strerror}") from error


def _exported(trace: Trace, kind: Rendering, numbered: bool) -> Iterable[bytes]:
    from winnow.report.pcapng import pcapng_of
    from winnow.report.perfetto import perfetto_of
    from winnow.report.scenario import scenario_of
    from winnow.trace.scenarios.scenario import format_line
    from winnow.trace.topologies.topology_file import format_topology

    match kind:
        case "scenario":
            return [f"{format_line(line)}\n".encode() for line in scenario_of(trace, numbered)]
        case "topology":
            return [f"{format_topology(trace.header.topology).rstrip()}\n".encode()]
        case "pcapng":
            return pcapng_of(trace)
        case "perfetto":
            return [perfetto_of(trace)]


@app.command(epilog=example("winnow report minimal.trace -o bug.html"))
def report(
    trace_path: TraceArgument,
    out: Annotated[
        Path | None,
        typer.Option("--output", "-o", metavar="PATH", help="By default TRACE, ending in .html."),
    ] = None,
    beside: Annotated[
        Path | None,
        typer.Option(
            metavar="TRACE", help="A run that passes, to compare with, as from `replay --logs`."
        ),
    ] = None,
    as_json: JsonFlag = False,
) -> None:
    """Explain a bug on one HTML page, which needs no farm and loads nothing.

    It has the story, the network with its broken path, where the run parts from one that passes,
    who wrote the entry at fault, a space-time diagram with the race marked, and the five replays.
    Of a trace that has not been minimized, it shows the end.
    """
    from winnow.minimize.certificate import CertificateError
    from winnow.report.page.explanation import explain
    from winnow.report.page.render import page_of
    from winnow.trace.file import read_trace

    passing = read_trace(beside) if beside else None
    if passing and passing.summary.violation:
        raise BadInputError(f"--beside {beside}: that run fails too (give one that passes)")
    try:
        explanation = explain(read_trace(trace_path), passing)
    except CertificateError as error:
        raise BadInputError(f"{trace_path}: not certified: {error}") from error
    out = out or trace_path.with_name(f"{trace_path.stem}.html")
    if out.exists() and out.samefile(trace_path):
        raise BadInputError(f"{out} is the trace itself (name another file with -o)")
    write_file(out, page_of(explanation, trace_path.name).encode(errors="replace"))
    finish(f"Wrote {out}.", {"path": str(out)}, as_json)
