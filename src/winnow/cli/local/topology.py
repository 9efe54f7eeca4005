"""The command `winnow topology`, which prints a generated topology as a file."""

from typing import Annotated

import typer

from winnow.cli.options import TOPOLOGY_HELP
from winnow.cli.output import example, note
from winnow.trace.words import counted

app = typer.Typer()


@app.command(epilog=example("winnow topology fat-tree:20,hosts=16 > topology.json"))
def topology(
    spec: Annotated[str, typer.Argument(metavar="TOPOLOGY", help=TOPOLOGY_HELP)],
) -> None:
    """Print a topology as a file, to read or edit."""
    from winnow.trace.topologies.topology_file import format_topology, load_topology

    network = load_topology(spec)
    # The file is one JSON object already, so --json changes only how an error is reported.
    print(format_topology(network), flush=True)
    note(
        f"{counted(len(network.switches), 'switch', 'switches')}, "
        f"{counted(len(network.links), 'link')}, {counted(len(network.hosts), 'host')}"
    )
