"""`winnow topology`."""

from typing import Annotated

import typer

from winnow.cli.output import JsonFlag, example, note
from winnow.trace.words import counted

app = typer.Typer()

TOPOLOGY_HELP = (
    "A topology file, or fat-tree:N, leaf-spine:N, tree:N, ring:N or mesh:N for N switches. "
    'Add ",hosts=H" to choose the count of hosts. '
    '"none" is for a target that brings its own switches.'
)


@app.command(epilog=example("winnow topology fat-tree:20,hosts=16 > topology.json"))
def topology(
    spec: Annotated[str, typer.Argument(metavar="TOPOLOGY", help=TOPOLOGY_HELP)],
    as_json: JsonFlag = False,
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
