"""`winnow export`."""

from pathlib import Path
from typing import Annotated, Literal

import typer

from winnow.cli.output import example
from winnow.trace.errors import BadInputError

app = typer.Typer()


@app.command(epilog=example("winnow export minimal.trace --format scenario -o regression.jsonl"))
def export(
    trace_path: Annotated[Path, typer.Argument(metavar="TRACE", help="A recording or a result.")],
    kind: Annotated[
        Literal["scenario", "topology"],
        typer.Option("--format", help="Its inputs as a scenario, or the network that they need."),
    ] = "scenario",
    out: Annotated[
        Path | None, typer.Option("--output", "-o", metavar="PATH", help="Instead of stdout.")
    ] = None,
    numbered: Annotated[
        bool, typer.Option("--numbered", help="Name replicas by number, not by their part.")
    ] = False,
) -> None:
    """Write a trace in a form that other commands and tools can read."""
    from winnow.report.scenario import scenario_of
    from winnow.trace.file import read_trace
    from winnow.trace.scenario import format_line
    from winnow.trace.topology_file import format_topology

    trace = read_trace(trace_path)
    if kind == "topology":
        text = format_topology(trace.header.topology).rstrip() + "\n"
    else:
        text = "".join(format_line(line) + "\n" for line in scenario_of(trace, numbered))
    if out is None:
        print(text, end="", flush=True)
        return
    try:
        out.write_text(text)
    except OSError as error:
        raise BadInputError(f"{out}: cannot be written: {error.strerror}") from error
