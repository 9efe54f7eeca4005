"""`winnow store`, `coordinator` and `worker`, each of which runs one node of a farm."""

import socket
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from winnow.cli.connection import FIRST_ANSWER_S, patiently
from winnow.cli.output import example
from winnow.trace.errors import BadInputError

if TYPE_CHECKING:
    from winnow.farm.config import Access

app = typer.Typer()

ConfigOption = Annotated[
    Path, typer.Option("--config", metavar="FILE", help="This role's file from `winnow configure`.")
]
_FOLDER = typer.Option("--dir", metavar="DIR", help="This node's own folder.")
FolderOption = Annotated[Path, _FOLDER]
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
    from winnow.farm.runtime.service import run_node

    run_node(serve, config, name, folder)


@app.command(
    epilog=example(
        "winnow worker --each-core --config worker.json --dir /var/lib/winnow",
        "winnow worker --each-core --join TOKEN --ephemeral",
    )
)
def worker(
    config: Annotated[
        Path | None,
        typer.Option(
            metavar="FILE",
            help="worker.json from `winnow configure`. With --join, only its settings count.",
        ),
    ] = None,
    folder: Annotated[Path | None, _FOLDER] = None,
    name: Annotated[str | None, typer.Option(help="By default, the machine's name.")] = None,
    # This puts a whole machine to work. Pinning costs replays little: 449 of 450 came back, against
    # 450 unpinned. It is off because it takes every core. Turn it on for a machine that has only
    # workers. See journal/gated-replay.md.
    each_core: Annotated[
        bool,
        typer.Option("--each-core", help="Run one on each core, as NAME-0, NAME-1 and so on."),
    ] = False,
    join: Annotated[
        str | None,
        typer.Option(
            metavar="TOKEN",
            envvar="WINNOW_JOIN_TOKEN",
            help="Enrol at the farm in WINNOW_URL with a pool's token.",
        ),
    ] = None,
    # This keeps machines that come and go off the list and out of the alerts. It is off because a
    # machine that dies would go unnoticed. Turn it on for spot machines, pods and batch jobs. See
    # journal/machines-that-enrol-themselves.md.
    ephemeral: Annotated[
        bool,
        typer.Option("--ephemeral", help="Leave no `missing` entry at the end. It needs no --dir."),
    ] = False,
) -> None:
    """Run one worker, until it is stopped. It does one replay at a time.

    A worker runs the code of whoever submits a trace or a controller to fuzz.
    """
    from winnow.farm.runtime.service import run_node

    if each_core:
        from winnow.farm.worker.each_core import serve
    else:
        from winnow.farm.worker.__main__ import serve

    from winnow.farm.worker.joining import enrol, own_folder

    name = name or socket.gethostname()
    if ephemeral and join is None:
        raise BadInputError("--ephemeral needs --join TOKEN")
    if folder is None and not ephemeral:
        raise BadInputError("give the worker a folder of its own with --dir")
    with own_folder(folder) as own:
        if join is not None:
            config = enrol(partial(_ask_to_join, join.strip(), name, ephemeral), own, config)
        if config is None:
            raise BadInputError("give --config FILE, or --join TOKEN")
        run_node(serve, config, name, own)


def _ask_to_join(token: str, host: str, is_ephemeral: bool, earlier_key: str) -> "Access":
    from winnow.farm.client import Client
    from winnow.farm.model.pools import JoinRequest

    if not (token and token.isascii() and token.isprintable()):
        raise BadInputError(
            "--join needs a token (`winnow token make NAME --right join` makes one)"
        )
    request = JoinRequest(host, is_ephemeral, earlier_key, socket.gethostname()[:64])
    return patiently(partial(Client.from_environment(token).join, request), FIRST_ANSWER_S)
