"""`winnow store`, `coordinator` and `worker`, each of which runs one node of a farm."""

import socket
from pathlib import Path
from typing import Annotated

import typer

from winnow.cli.output import example

app = typer.Typer()

ConfigOption = Annotated[
    Path, typer.Option("--config", metavar="FILE", help="This role's file from `winnow configure`.")
]
FolderOption = Annotated[Path, typer.Option("--dir", metavar="DIR", help="This node's own folder.")]
NameOption = Annotated[
    str, typer.Option("--name", help="This node's, as the configuration has it.")
]


@app.command(epilog=example("winnow store --config store.json --name store1 --dir /var/lib/winnow"))
def store(config: ConfigOption, name: NameOption, folder: FolderOption) -> None:
    """Run one store, which keeps the farm's data, until it is stopped."""
    from winnow.farm.storage.ledger.store import run_store

    run_store(config, name, folder)


@app.command(
    epilog=example("winnow coordinator --config coordinator.json --name coordinator1 --dir data")
)
def coordinator(config: ConfigOption, name: NameOption, folder: FolderOption) -> None:
    """Run one coordinator, which gives workers their tasks, until it is stopped."""
    from winnow.farm.coordinator.__main__ import serve
    from winnow.farm.service import run_node

    run_node(serve, config, name, folder)


@app.command(epilog=example("winnow worker --each-core --config worker.json --dir /var/lib/winnow"))
def worker(
    config: ConfigOption,
    folder: FolderOption,
    name: Annotated[str | None, typer.Option(help="By default, the machine's name.")] = None,
    # This puts a whole machine to work. Pinning costs replays little: 449 of 450 came back, against
    # 450 unpinned. It is off because it takes every core. Turn it on for a machine that has only
    # workers. See journal/gated-replay.md.
    each_core: Annotated[
        bool,
        typer.Option("--each-core", help="Run one on each core, as NAME-0, NAME-1 and so on."),
    ] = False,
) -> None:
    """Run one worker, until it is stopped. It does one replay at a time.

    A worker runs the code of whoever submits a trace or a controller to fuzz.
    """
    from winnow.farm.service import run_node

    if each_core:
        from winnow.farm.worker.each_core import serve
    else:
        from winnow.farm.worker.__main__ import serve

    run_node(serve, config, name or socket.gethostname(), folder)
