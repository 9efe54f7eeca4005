"""Commands that set up and run a farm."""

import os
import re
import signal
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from winnow.cli.output import (
    CommandError,
    JsonFlag,
    Status,
    example,
    finish,
    note,
    print_json,
    say,
)
from winnow.trace.errors import BadInputError
from winnow.trace.words import counted

if TYPE_CHECKING:
    from winnow.farm.config import Access, BucketConfig
    from winnow.farm.operate.local import LocalFarm
    from winnow.farm.store.calls import Report

app = typer.Typer()

FarmFolder = Annotated[Path, typer.Option("--dir", metavar="DIR", help="The farm's folder.")]
WhichFolder = Annotated[
    Path | None, typer.Option("--dir", metavar="DIR", help="A folder of `winnow up`.")
]
WhichConfig = Annotated[
    Path | None, typer.Option(metavar="FILE", help="The stores' file, or the coordinators'.")
]
BucketUrl = Annotated[
    str | None,
    typer.Option(metavar="s3://NAME", help="Keep a new farm's traces and logs in this S3 bucket."),
]
BucketEndpoint = Annotated[
    str | None, typer.Option(metavar="URL", help="The S3 server, if it is not Amazon's.")
]


@app.command(epilog=example("winnow up --dir farm --workers 8 --detach"))
def up(
    folder: FarmFolder,
    workers: Annotated[
        int | None,
        typer.Option(min=0, metavar="N", help="By default as before, or one for every two cores."),
    ] = None,
    detach: Annotated[
        bool, typer.Option("--detach", help="Return once the farm is ready, and leave it running.")
    ] = False,
    bucket: BucketUrl = None,
    bucket_endpoint: BucketEndpoint = None,
    as_json: JsonFlag = False,
) -> None:
    """Start a farm on this machine: five stores, three coordinators, and workers.

    On a folder that holds a farm, it starts the nodes that are not running. The URL and the token
    stay the same.
    """
    import asyncio

    from winnow.farm.operate.local import LocalFarm
    from winnow.farm.operate.readiness import NotReadyError, bring_up

    farm = LocalFarm(folder)
    farm.create_if_new(bucket=_bucket(bucket, bucket_endpoint) if bucket else None)
    if bucket and bucket != getattr(farm.config().store.bucket, "url", None):
        raise BadInputError(f"the farm in {folder} keeps its blobs elsewhere: choose a new folder")
    wanted = farm.plan(workers)
    names = {node.name for node in wanted}
    farm.retire([node for node in farm.nodes() if node.name not in names])
    for number in () if detach else (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.default_int_handler)
    try:
        asyncio.run(bring_up(farm, wanted))
        _announce(farm, as_json)
        if not detach:
            note("Press Ctrl-C to stop it.")
            _wait_while_running(farm)
    except NotReadyError as error:
        left = f"\nThe other nodes still run: `winnow down --dir {folder}` stops them."
        raise CommandError(f"{error}{left if detach else ''}", Status.REFUSED) from error
    finally:
        if not detach:
            farm.stop()


@app.command(epilog=example("winnow down --dir farm"))
def down(folder: FarmFolder, as_json: JsonFlag = False) -> None:
    """Stop the farm that `winnow up` started. Its data stays."""
    from winnow.farm.operate.local import LocalFarm

    farm = LocalFarm(folder)
    farm.config()
    running = sum(node.alive for node in farm.nodes())
    farm.stop()
    finish(f"Stopped {counted(running, 'node')}.", _describe(farm), as_json)


@app.command(
    epilog=example(
        "winnow configure -o config --stores s1,s2,s3,s4,s5 --coordinators c1,c2,c3 --tls",
        "winnow configure -o config --workers w1,w2,w3",
        "winnow configure -o config --add-stores s6",
    )
)
def configure(
    out: Annotated[Path, typer.Option("-o", "--out", metavar="DIR", help="Where the files go.")],
    stores: Annotated[
        str, typer.Option(metavar="HOSTS", help="Five machines or more, with commas between.")
    ] = ",".join(["127.0.0.1"] * 5),
    coordinators: Annotated[
        str, typer.Option(metavar="HOSTS", help="Three machines or more.")
    ] = ",".join(["127.0.0.1"] * 3),
    workers: Annotated[
        str | None,
        typer.Option(metavar="HOSTS", help="Make a key for each. More can be added at any time."),
    ] = None,
    trust_one_machine: Annotated[
        bool,
        typer.Option("--trust-one-machine", help="Certify with under three workers' machines too."),
    ] = False,
    listen: Annotated[
        str | None,
        typer.Option(metavar="ADDRESS", help="Such as 0.0.0.0. By default, each node's own host."),
    ] = None,
    port: Annotated[
        int,
        typer.Option(
            min=1, max=65000, metavar="N", help="The coordinators'. Stores take N+10 to N+13."
        ),
    ] = 9640,
    tls: Annotated[bool, typer.Option("--tls", help="Encrypt, with new certificates.")] = False,
    nats_server: Annotated[
        str | None, typer.Option(metavar="PATH", help="Your own NATS server, on the stores.")
    ] = None,
    add_stores: Annotated[
        str | None,
        typer.Option(metavar="HOSTS", help="Add stores to the farm that is in DIR."),
    ] = None,
    rotate_secrets: Annotated[
        bool,
        typer.Option(
            "--rotate-secrets", help="Give the farm in DIR new passwords, and a new authority."
        ),
    ] = False,
    certificate: Annotated[
        Path | None,
        typer.Option(metavar="PEM", help="Your own key and chain, for the coordinators."),
    ] = None,
    store_certificate: Annotated[
        Path | None,
        typer.Option(metavar="PEM", help="Likewise for the stores. It needs --authority."),
    ] = None,
    authority: Annotated[
        Path | None, typer.Option(metavar="PEM", help="Whoever signed --store-certificate.")
    ] = None,
    bucket: BucketUrl = None,
    bucket_endpoint: BucketEndpoint = None,
    as_json: JsonFlag = False,
) -> None:
    """Make the configuration of a farm on many machines: a file for each role, with new secrets."""
    from winnow.farm.operate import certificates
    from winnow.farm.operate import configure as files

    is_new = not (out / files.STORE_FILE).exists()
    needs_restart = any(
        (add_stores, rotate_secrets, certificate, store_certificate, trust_one_machine)
    )
    if add_stores is not None or rotate_secrets or not is_new:
        if not (needs_restart or workers):
            raise BadInputError(f"{out} holds a farm's secrets already: choose another folder")
        farm = files.load_farm(out)
        farm = files.with_more_stores(farm, _hosts(add_stores)) if add_stores else farm
        farm = files.with_new_secrets(farm) if rotate_secrets else farm
    else:
        farm = files.new_farm(
            _hosts(stores),
            _hosts(coordinators),
            first_port=port,
            listen=listen,
            tls=tls,
            nats_server=nats_server,
        )
        if bucket is not None:
            farm = files.with_bucket(farm, _bucket(bucket, bucket_endpoint))
    farm = files.with_machines(farm, _hosts(workers)) if workers else farm
    farm = files.trusting_one_machine(farm) if trust_one_machine else farm
    if (store_certificate is None) != (authority is None):
        raise BadInputError("--store-certificate and --authority go together")
    if store_certificate is not None and authority is not None:
        identity = certificates.read_identity(store_certificate)
        farm = files.with_stores_certificate(farm, identity, certificates.read_pem(authority))
    if certificate is not None:
        farm = files.with_coordinators_certificate(farm, certificates.read_identity(certificate))
    files.check_certificates(farm)
    try:
        files.save_farm(farm, out)
    except OSError as error:
        raise BadInputError(f"{out}: {error.strerror}") from error
    places = [("store", each.name, each.host) for each in farm.store.access.stores]
    places += [("coordinator", each.name, each.host) for each in farm.coordinator.coordinators]
    url = ",".join(farm.urls)
    commands = [
        f"  on {host}: winnow {role} --config {role}.json --name {name} --dir DIR"
        for role, name, host in places
    ]
    on_a_worker = [
        "  on each worker: winnow worker --each-core --config worker.json --dir DIR",
        f"Beside worker.json goes that machine's own {out}/machines/HOST.key, as machine.key.",
    ]
    if len(farm.machine_keys) < 3 and not farm.coordinator.trust_one_machine:
        on_a_worker.append("A result needs three such machines: --workers HOSTS makes their keys.")
    if not is_new and not needs_restart:
        lines = ["No node needs a restart. Run:", *on_a_worker]
    elif rotate_secrets:
        lines = [f"Stop every node, give it its new files from {out}, and start them all again."]
    elif not is_new and add_stores is None:
        lines = [f"Restart every node, in turn, with its new file from {out}."]
    elif add_stores is None:
        lines = [
            f"Copy each role's file from {out} to its machines, and run:",
            *commands,
            *on_a_worker,
            f"Clients need WINNOW_URL={url}, and a WINNOW_TOKEN from {files.COORDINATOR_FILE}.",
        ]
    else:
        lines = [
            f"First restart every node, in turn, with its new file from {out}.",
            f"Only then copy {files.STORE_FILE} to the new stores, and run:",
            *commands[: len(farm.store.access.stores)][-len(_hosts(add_stores)) :],
        ]
    result = {
        "url": url,
        "tokens": {token.name: token.secret for token in farm.coordinator.tokens},
        "nodes": [{"name": name, "role": role, "host": host} for role, name, host in places],
    }
    finish("\n".join(lines), result, as_json)


@app.command(epilog=example("winnow store --config store.json --name store1 --dir /var/lib/winnow"))
def store(
    config: Annotated[Path, typer.Option(metavar="FILE", help="From `winnow configure`.")],
    name: Annotated[str, typer.Option("--name", metavar="NAME", help="store1, store2, ...")],
    folder: Annotated[Path, typer.Option("--dir", metavar="DIR", help="Where its data goes.")],
) -> None:
    """Run one store, until SIGTERM."""
    from winnow.farm.launcher.store import run_store

    run_store(config, name, folder)


@app.command(
    epilog=example("winnow stores --dir farm", "winnow stores --config store.json --wait 600")
)
def stores(
    folder: WhichFolder = None,
    config: WhichConfig = None,
    wait_s: Annotated[
        float, typer.Option("--wait", min=0, metavar="SECONDS", help="Until all are whole.")
    ] = 0,
    go_on: Annotated[
        bool,
        typer.Option(
            "--go-on",
            help="Stop waiting: start a new epoch from the most advanced store that answers."
            " Whatever only the absent stores hold is lost for good.",
        ),
    ] = False,
    as_json: JsonFlag = False,
) -> None:
    """Ask each store how it is. This needs no quorum. Exits with 3 unless all are whole."""
    import asyncio

    from winnow.farm.operate.readiness import all_whole, hear_from_stores

    access = access_to_stores(folder, config)
    if go_on:
        _go_on(access, as_json)
        return
    reports = asyncio.run(hear_from_stores(access, wait_s))
    rows = [_store_row(store.name, reports.get(store.name)) for store in access.stores]
    whole = all_whole(access, reports)
    result = {"whole": whole, "stores": [row for _, row in rows]}
    status = Status.DONE if whole else Status.REFUSED
    finish("\n".join(line for line, _ in rows), result, as_json, status)


def access_to_stores(folder: Path | None, config: Path | None) -> "Access":
    from winnow.farm.config import AnyConfig, load_config
    from winnow.farm.operate.local import LocalFarm

    if folder is not None and config is None:
        return LocalFarm(folder).config().coordinator.access
    if config is None or folder is not None:
        raise BadInputError("say which farm, with either --dir or --config")
    access = load_config(config, AnyConfig).access
    if not access.ledger_secret:
        raise BadInputError(f"{config}: a worker may not ask; use the stores' file")
    return access


def _go_on(access: "Access", as_json: bool) -> None:
    import asyncio

    from winnow.farm.launcher.epochs import decree
    from winnow.farm.store.interface import StoreError

    try:
        started = asyncio.run(decree(access))
    except StoreError as error:
        raise CommandError(str(error), Status.REFUSED) from error
    absent = [store.name for store in access.voters if store.name not in started.heads]
    text = f"Epoch {started.epoch.number} has started, from the ledger of {started.source}."
    if absent:
        text += (
            f"\nWhatever only {' and '.join(absent)} held is given up. If they return, they follow"
            " this epoch, and keep such writes in a separate file."
        )
    result = {"epoch": started.epoch.number, "source": started.source, "absent": absent}
    finish(text, result, as_json)


def _store_row(name: str, report: "Report | None") -> tuple[str, dict[str, object]]:
    if report is None:
        return f"{name:8} unreachable", {"name": name, "state": "unreachable", "whole": False}
    remarks, ledger = [], None
    if (head := report.head) is not None:
        ledger = {"epoch": head.epoch.number, "version": head.version, "digest": head.digest}
        remarks.append(f"epoch {head.epoch.number}, version {head.version} ({head.digest[:8]})")
    remarks += ["leads"] if report.leads else []
    remarks += ["NEARLY FULL"] if report.nearly_full else []
    remarks += [report.detail] if report.detail else []
    line = f"{name:8} {report.shown_state:11} {report.free_bytes / 2**30:7.1f} GiB free  "
    fields = ("name", "detail", "free_bytes", "nearly_full", "leads")
    row = {"state": report.shown_state} | {field: getattr(report, field) for field in fields}
    return (line + "; ".join(remarks)).rstrip(), row | {"ledger": ledger, "whole": report.is_whole}


def _bucket(url: str, endpoint: str | None) -> "BucketConfig":
    """Its keys are taken from the environment now, since a store's service may have none."""
    from winnow.farm.config import BucketConfig

    if not re.match("s3://[^/]", url):
        raise BadInputError(f"--bucket is s3://NAME or s3://NAME/PREFIX, and not {url}")
    variables = ("AWS_REGION", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")
    return BucketConfig(url, endpoint or "", *(os.environ.get(name, "") for name in variables))


def _hosts(text: str) -> list[str]:
    hosts = [host.strip() for host in text.split(",")]
    for host in hosts:
        if not host or host.count(":") == 1 or any(mark in host for mark in " /@[]"):
            raise BadInputError(f"{host!r} is not a host's name or address (ports go in --port)")
    return hosts


def _describe(farm: "LocalFarm") -> dict[str, object]:
    config = farm.config()
    nodes = [
        {
            "name": node.name,
            "role": node.role,
            "pid": node.pid,
            "dir": str(farm.folder_of(node.name)),
        }
        for node in farm.nodes()
    ]
    return {"url": ",".join(config.urls), "token": config.token("admin"), "nodes": nodes}


def _announce(farm: "LocalFarm", as_json: bool) -> None:
    described = _describe(farm)
    workers = sum(node.role == "worker" for node in farm.nodes())
    if workers and (warning := _sandbox_warning(farm)):
        note(f"Warning: {warning}. Install bubblewrap, and allow user namespaces.")
    note(f"The farm in {farm.folder} is up, with {counted(workers, 'worker')}.")
    if as_json:
        print_json(described)
    else:
        say(f"export WINNOW_URL={described['url']}\nexport WINNOW_TOKEN={described['token']}")


def _sandbox_warning(farm: "LocalFarm") -> str:
    import tempfile

    from winnow.farm.operate.configure import WORKER_FILE
    from winnow.farm.worker.sandbox import sandbox_for

    with tempfile.TemporaryDirectory() as folder:
        config_path = farm.config_folder / WORKER_FILE
        return sandbox_for(farm.config().worker, config_path, Path(folder)).warning


def _wait_while_running(farm: "LocalFarm") -> None:
    import contextlib
    import time

    with contextlib.suppress(KeyboardInterrupt):
        while any(node.alive for node in farm.nodes()):
            time.sleep(0.5)
