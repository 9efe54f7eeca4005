"""`winnow up` and `down`, which run a farm on this machine, and `grow`, which spreads it."""

import shlex
import signal
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from msgspec.structs import astuple

from winnow.cli.operator.configure import BucketEndpoint, BucketUrl, bucket_config, host_in
from winnow.cli.operator.stores import run_on_the_stores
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


@app.command(
    epilog=example(
        "winnow up --dir farm --workers 8 --detach",
        "winnow up --dir farm --host farm.example.com --bucket s3://traces --detach",
    )
)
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
    host: Annotated[
        str | None,
        typer.Option(metavar="NAME", help="Share a new farm, with TLS, at this machine's name."),
    ] = None,
    listen: Annotated[
        str | None,
        typer.Option(metavar="ADDRESS", help="Where a shared farm listens. Default: at --host."),
    ] = None,
    port: Annotated[
        int | None,
        typer.Option(
            min=1, max=65000, metavar="N", help="A shared farm uses N to N+33. Default: 9640."
        ),
    ] = None,
    bucket: BucketUrl = None,
    bucket_endpoint: BucketEndpoint = None,
) -> None:
    """Start a farm on this machine: six stores in three zones, three coordinators, and workers.

    On a folder that holds a farm, it starts the nodes that are not running. The URL and the token
    stay the same.
    """
    import asyncio

    from winnow.farm.operate.configure import FIRST_PORT
    from winnow.farm.operate.local import LocalFarm, SharedAddress
    from winnow.farm.operate.readiness import (
        NotReadyError,
        bring_up,
        renew_the_buckets_keys,
        require_no_other_release,
    )

    if bucket_endpoint and not bucket:
        raise BadInputError("--bucket-endpoint needs --bucket")
    if host is None and (listen or port):
        raise BadInputError("--listen and --port need --host")
    farm = LocalFarm(folder)
    address = None if host is None else SharedAddress(host_in(host), listen, port or FIRST_PORT)
    new_bucket = bucket_config(bucket, bucket_endpoint) if bucket else None
    farm.create_if_new(bucket=new_bucket, address=address)
    farm.complete_the_config(address.host if address else None)
    serving = farm.config().coordinator
    if address and (
        address.host != farm.host
        or listen not in (None, serving.listen)
        or port not in (None, serving.coordinators[0].port)
    ):
        raise BadInputError(
            f"the farm in {folder} has another address, which cannot be changed (choose a new"
            " folder, and restore a backup to it)"
        )
    farm.require_no_running_twin()
    asyncio.run(require_no_other_release(farm))
    kept = farm.config().store.bucket
    if bucket and (not kept or bucket != kept.url or bucket_endpoint not in (None, kept.endpoint)):
        raise BadInputError(f"the farm in {folder} keeps its blobs elsewhere: choose a new folder")
    if new_bucket and asyncio.run(renew_the_buckets_keys(farm, new_bucket)):
        note("The stores now have the bucket's keys from this environment.")
    if farm.settle_sandbox():
        note("No sandbox works here, so the farm takes work only with the token below.")
    wanted = farm.plan(workers)
    names = {node.name for node in wanted}
    # A store that is being moved still hands its blobs over, and `grow` stops it.
    names |= {store.name for store in farm.config().store.access.stores}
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


@app.command(epilog=example("winnow grow store2 s2.example.com --dir farm"))
def grow(
    store: Annotated[str, typer.Argument(metavar="STORE", help="Its name, such as store2.")],
    host: Annotated[str, typer.Argument(metavar="HOST", help="The machine that it moves to.")],
    folder: FarmFolder,
) -> None:
    """Move a store of a farm on one server to a machine of its own.

    It says what to run there, waits until that machine has all the data, and then erases the store
    here. The farm works meanwhile. If it is interrupted, run it again.
    """
    from winnow.farm.operate import growth
    from winnow.farm.operate.local import LocalFarm
    from winnow.farm.operate.readiness import NotReadyError

    farm = LocalFarm(folder)
    farm.require_no_running_twin()
    try:
        moved, remarks = run_on_the_stores(growth.move_store(farm, store, host_in(host), note))
    except NotReadyError as error:
        raise CommandError(f"{error}\nIt is safe to run this again.", Status.REFUSED) from error
    risk = _risk_of(farm)
    lines = [f"{moved.name} is now at {moved.host}, in zone {moved.zone}.", *remarks]
    finish(
        "\n".join([*lines, risk or "The loss of any one machine is survived."]),
        {
            "name": moved.name,
            "host": moved.host,
            "zone": moved.zone,
            "risk": risk or None,
            "remarks": remarks,
        },
    )


def _risk_of(farm: "LocalFarm") -> str:
    from winnow.farm.operate.readiness import hear_from_stores
    from winnow.farm.operate.zones import what_one_loss_costs

    access = farm.config().coordinator.access
    return what_one_loss_costs(access, run_on_the_stores(hear_from_stores(access, 0)))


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
    if farm.host is not None:
        risk = _risk_of(farm)
        tokens = farm.config().coordinator.tokens
        join = next((token.secret for token in tokens if token.right == "join"), "TOKEN")
        described |= {"join_token": join, "risk": risk or None}
        note(
            f"To add a machine's cores, give it WINNOW_URL, and a copy of {AUTHORITY_FILE} as"
            f" WINNOW_CA_FILE, and run there: winnow worker --each-core --join {join} --dir DIR"
        )
        if farm.config().coordinator.trust_one_machine:
            note("One workers' machine can certify a result, so join only those that you trust.")
        if risk:
            note(risk)
    tell_result("" if invocation.wants_json else exports, described)
