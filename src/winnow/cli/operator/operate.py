"""`winnow up` and `down`, which run a farm on this machine."""

import shlex
import signal
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from msgspec.structs import astuple

from winnow.cli.operator.configure import BucketEndpoint, BucketUrl, bucket_config
from winnow.cli.output import (
    CommandError,
    Status,
    example,
    finish,
    invocation,
    note,
    tell_result,
)
from winnow.trace.errors import BadInputError
from winnow.trace.words import counted

if TYPE_CHECKING:
    from winnow.farm.operate.local import LocalFarm

app = typer.Typer()

FarmFolder = Annotated[Path, typer.Option("--dir", metavar="DIR", help="The farm's folder.")]


@app.command(epilog=example("winnow up --dir farm --workers 8 --detach"))
def up(
    folder: FarmFolder,
    workers: Annotated[
        int | None,
        typer.Option(min=0, metavar="N", help="Default: as last time, or one for every two cores."),
    ] = None,
    # This frees the terminal. It is off so that Ctrl-C stops the farm, and none is left running
    # unseen. Turn it on in scripts, and end with `winnow down`. The gain was not measured, and the
    # journal has no entry on it.
    detach: Annotated[
        bool, typer.Option("--detach", help="Return once the farm is ready, and leave it running.")
    ] = False,
    bucket: BucketUrl = None,
    bucket_endpoint: BucketEndpoint = None,
) -> None:
    """Start a farm on this machine: six stores in three zones, three coordinators, and workers.

    On a folder that holds a farm, it starts the nodes that are not running. The URL and the token
    stay the same.
    """
    import asyncio

    from winnow.farm.operate.local import LocalFarm
    from winnow.farm.operate.readiness import NotReadyError, bring_up, require_no_other_release

    if bucket_endpoint and not bucket:
        raise BadInputError("--bucket-endpoint needs --bucket")
    farm = LocalFarm(folder)
    farm.create_if_new(bucket=bucket_config(bucket, bucket_endpoint) if bucket else None)
    farm.require_no_running_twin()
    asyncio.run(require_no_other_release(farm))
    kept = farm.config().store.bucket
    if bucket and (not kept or bucket != kept.url or bucket_endpoint not in (None, kept.endpoint)):
        raise BadInputError(f"the farm in {folder} keeps its blobs elsewhere: choose a new folder")
    if farm.settle_sandbox():
        note("No sandbox works here, so the farm takes work only with the token below.")
    wanted = farm.plan(workers)
    names = {node.name for node in wanted}
    farm.retire([node for node in farm.nodes() if node.name not in names])
    for number in () if detach else (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.default_int_handler)
    try:
        asyncio.run(bring_up(farm, wanted))
        _announce(farm)
        if not detach:
            note("Press Ctrl-C to stop it.")
            with suppress(KeyboardInterrupt):
                while any(node.alive for node in farm.nodes()):
                    time.sleep(0.5)
    except NotReadyError as error:
        left = f"\nThe other nodes still run: `winnow down --dir {folder}` stops them."
        raise CommandError(f"{error}{left if detach else ''}", Status.REFUSED) from error
    finally:
        if not detach:
            farm.stop()


@app.command(epilog=example("winnow down --dir farm"))
def down(folder: FarmFolder) -> None:
    """Stop the farm that `winnow up` started. Its data stays."""
    from winnow.farm.operate.local import LocalFarm

    farm = LocalFarm(folder)
    farm.config()
    if not farm.has_a_store_running():  # a copy lists the nodes of its original
        farm.require_no_running_twin()
    running = sum(node.alive for node in farm.nodes())
    farm.stop()
    finish(f"Stopped {counted(running, 'node')}.", _describe(farm))


def _describe(farm: "LocalFarm") -> dict[str, object]:
    config = farm.config()
    nodes = [
        {"name": name, "role": role, "pid": pid, "dir": str(farm.folder_of(name))}
        for name, role, pid, _ in map(astuple, farm.nodes())
    ]
    return {"url": ",".join(config.urls), "token": config.token("admin"), "nodes": nodes}


def _announce(farm: "LocalFarm") -> None:
    from winnow.farm.operate.configure import AUTHORITY_FILE, WORKER_FILE
    from winnow.farm.worker.sandbox import sandbox_for

    described = _describe(farm)
    workers = sum(node.role == "worker" for node in farm.nodes())
    with tempfile.TemporaryDirectory() as folder:
        worker_file = farm.config_folder / WORKER_FILE
        if workers and (
            flaw := sandbox_for(farm.config().worker, worker_file, Path(folder)).warning
        ):
            note(f"Warning: {flaw}. Install bubblewrap, and allow user namespaces.")
    note(f"The farm in {farm.folder} is up, with {counted(workers, 'worker')}.")
    exports = f"export WINNOW_URL={described['url']}\nexport WINNOW_TOKEN={described['token']}"
    if farm.config().vouches_for_its_coordinators:
        authority = str((farm.config_folder / AUTHORITY_FILE).absolute())
        exports += f"\nexport WINNOW_CA_FILE={shlex.quote(authority)}"
    tell_result("" if invocation.wants_json else exports, described)
