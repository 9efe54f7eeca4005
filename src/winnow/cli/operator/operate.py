"""`winnow up` and `down`, which run a farm on this machine, and `winnow configure`, for many."""

import os
import re
import signal
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from msgspec.structs import astuple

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
    from winnow.farm.config import BucketConfig
    from winnow.farm.operate.configure import Farm
    from winnow.farm.operate.local import LocalFarm

app = typer.Typer()

_ON_A_WORKER = (
    "Copy worker.json to each workers' machine, with its own machines/HOST.key as machine.key, and"
    " run: winnow worker --each-core --config worker.json --dir DIR"
)

_AFTER_A_ROTATION = (
    "Every token is void then, those of `winnow token make` too: make them anew. If the farm has a"
    " webhook, a bucket or certificates of your own, change their secrets and keys yourself."
)

FarmFolder = Annotated[Path, typer.Option("--dir", metavar="DIR", help="The farm's folder.")]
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
    """Start a farm on this machine: five stores, three coordinators, and workers.

    On a folder that holds a farm, it starts the nodes that are not running. The URL and the token
    stay the same.
    """
    import asyncio

    from winnow.farm.operate.local import LocalFarm
    from winnow.farm.operate.readiness import NotReadyError, bring_up

    if bucket_endpoint and not bucket:
        raise BadInputError("--bucket-endpoint needs --bucket")
    farm = LocalFarm(folder)
    farm.create_if_new(bucket=_bucket(bucket, bucket_endpoint) if bucket else None)
    farm.require_no_running_twin()
    kept = farm.config().store.bucket
    if bucket and (not kept or bucket != kept.url or bucket_endpoint not in (None, kept.endpoint)):
        raise BadInputError(f"the farm in {folder} keeps its blobs elsewhere: choose a new folder")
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
        str | None,
        typer.Option(
            metavar="HOSTS", help="Five machines or more, separated by commas. Default: this one."
        ),
    ] = None,
    coordinators: Annotated[
        str | None,
        typer.Option(
            metavar="HOSTS", help="Three machines or more, separated by commas. Default: this one."
        ),
    ] = None,
    workers: Annotated[
        str | None,
        typer.Option(metavar="HOSTS", help="Make a key for each of these workers' machines."),
    ] = None,
    # `CoordinatorConfig.trust_one_machine` in farm/config.py says what this gains and risks. See
    # journal/an-identity-for-each-machine.md.
    trust_one_machine: Annotated[
        bool,
        typer.Option("--trust-one-machine", help="Certify results with under three machines too."),
    ] = False,
    listen: Annotated[
        str | None,
        typer.Option(metavar="ADDRESS", help="Where nodes listen. Default: at their own hosts."),
    ] = None,
    port: Annotated[
        int | None,
        typer.Option(
            min=1,
            max=65000,
            metavar="N",
            help="Coordinators use N, by default 9640; stores N+10 to N+13.",
        ),
    ] = None,
    # TLS keeps passwords and traces from crossing the network in the clear. Neither that gain nor
    # its cost was measured. It is off because every client then needs the farm's certificate, and
    # every machine a clock that is about right. Turn it on unless you trust the whole network. See
    # journal/an-identity-for-each-machine.md.
    tls: Annotated[bool, typer.Option("--tls", help="Use TLS, with new certificates.")] = False,
    add_stores: Annotated[
        str | None,
        typer.Option(metavar="HOSTS", help="Add stores to the farm that is in DIR."),
    ] = None,
    # This voids every stolen secret; that gain was not measured. It is off because the whole farm
    # must stop for some seconds, and every client needs a new token. Turn it on after a leak. See
    # journal/operating.md.
    rotate_secrets: Annotated[
        bool,
        typer.Option(
            "--rotate-secrets",
            help="Give the farm in DIR new passwords, keys, tokens and certificates.",
        ),
    ] = False,
    certificate: Annotated[
        Path | None,
        typer.Option(
            metavar="PEM", help="Your own TLS key and certificates, for the coordinators."
        ),
    ] = None,
    store_certificate: Annotated[
        Path | None,
        typer.Option(metavar="PEM", help="Your own TLS key and certificates, for the stores."),
    ] = None,
    authority: Annotated[
        Path | None, typer.Option(metavar="PEM", help="The CA that signed --store-certificate.")
    ] = None,
    bucket: BucketUrl = None,
    bucket_endpoint: BucketEndpoint = None,
) -> None:
    """Make the configuration of a farm on many machines: a file for each role, with new secrets.

    Run it again on the same folder to add workers or stores, or to replace secrets or certificates.
    """
    from winnow.farm.operate import certificates
    from winnow.farm.operate import configure as files

    is_new = not (add_stores or rotate_secrets or (out / files.STORE_FILE).exists())
    needs_restart = rotate_secrets or add_stores or certificate or authority or trust_one_machine
    if (store_certificate is None) != (authority is None):
        raise BadInputError("--store-certificate and --authority go together")
    if not (is_new or needs_restart or workers):
        raise BadInputError(f"{out} holds a farm's secrets already: choose another folder")
    if bucket_endpoint and not bucket:
        raise BadInputError("--bucket-endpoint needs --bucket")
    if is_new:
        files.require_no_secrets(out)
        store_hosts = [files.LOOPBACK] * 5 if stores is None else _hosts(stores)
        hosts = [files.LOOPBACK] * 3 if coordinators is None else _hosts(coordinators)
        farm = files.new_farm(store_hosts, hosts, port or files.FIRST_PORT, tls)
        farm.store.listen = farm.coordinator.listen = listen
        if bucket is not None:
            farm.use_bucket(_bucket(bucket, bucket_endpoint))
    else:
        farm = files.load_farm(out)
        wanted: dict[str, object] = {
            "--stores": None if stores is None else _hosts(stores),
            "--coordinators": None if coordinators is None else _hosts(coordinators),
            "--listen": listen,
            "--port": port,
            "--tls": tls or None,
            "--bucket": bucket,
            "--bucket-endpoint": bucket_endpoint,
        }
        _require_as_it_is(farm, wanted)
    old_stores = () if is_new else farm.store.access.stores
    if add_stores:
        farm.add_stores(_hosts(add_stores))
    if rotate_secrets:
        farm.renew_secrets()
    old_authority = farm.store.access.authority
    if store_certificate and authority:
        if farm.has_its_own_authority and not certificate and farm.vouches_for_its_coordinators:
            raise BadInputError(
                "the farm's own authority would go, and nothing could then verify or renew the"
                " coordinators' certificate, which it has signed: give --certificate too"
            )
        identity = certificates.read_identity(store_certificate)
        farm.use_stores_certificate(identity, certificates.read_pem(authority))
    if certificate:
        farm.coordinator.identity = certificates.read_identity(certificate)
    farm.add_machines(_hosts(workers) if workers else ())
    farm.coordinator.trust_one_machine |= trust_one_machine
    farm.check_certificates()
    try:
        farm.save(out)
    except OSError as error:
        raise BadInputError(f"{out}: {error.strerror}") from error

    nodes = [("store", each.name, each.host) for each in farm.store.access.stores]
    new_nodes = nodes[len(old_stores) :]
    nodes += [("coordinator", each.name, each.host) for each in farm.coordinator.coordinators]
    steps = []
    for role, name, host in nodes if is_new else new_nodes:
        command = f"winnow {role} --config {role}.json --name {name} --dir DIR"
        steps.append(f"Copy {role}.json to {host}, and run: {command}")
    if rotate_secrets or (farm.store.access.authority != old_authority and not is_new):
        steps.append(f"Stop every node, give it its new file from {out}, and start them all again.")
    elif needs_restart and not is_new:
        steps.append(f"Restart every node in turn, stores first, with its new file from {out}.")
    if rotate_secrets:
        steps.append(_AFTER_A_ROTATION)
    if is_new or workers:
        steps.append(_ON_A_WORKER)
    if len(farm.machine_keys) < 3 and not farm.coordinator.trust_one_machine:
        steps.append("A result needs three workers' machines: --workers HOSTS makes their keys.")
    url = ",".join(farm.urls)
    steps.append(f"Clients need WINNOW_URL={url}, and a WINNOW_TOKEN from coordinator.json.")
    result = {
        "url": url,
        "tokens": {token.name: token.secret for token in farm.coordinator.tokens},
        "nodes": [{"name": name, "role": role, "host": host} for role, name, host in nodes],
    }
    finish("\n".join(steps), result)


def _require_as_it_is(farm: "Farm", wanted: dict[str, object]) -> None:
    """Refuses any option that only a new farm can follow, unless this farm is that way already."""
    store, coordinators = farm.store, farm.coordinator.coordinators
    actual = {
        "--stores": [each.host for each in store.access.stores],
        "--coordinators": [each.host for each in coordinators],
        "--listen": store.listen,
        "--port": coordinators[0].port,
        "--tls": store.access.authority is not None and farm.coordinator.identity is not None,
        "--bucket": store.bucket and store.bucket.url,
        "--bucket-endpoint": store.bucket and store.bucket.endpoint,
    }
    if refused := [name for name, value in wanted.items() if value not in (None, actual[name])]:
        raise BadInputError(
            f"{' and '.join(refused)} cannot be changed in a farm that exists, so nothing was"
            " changed (configure a new farm in another folder, and restore a backup to it)"
        )


def _bucket(url: str, endpoint: str | None) -> "BucketConfig":
    """Copies the bucket's keys from this environment, which the stores' services will not have."""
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
        {"name": name, "role": role, "pid": pid, "dir": str(farm.folder_of(name))}
        for name, role, pid, _ in map(astuple, farm.nodes())
    ]
    return {"url": ",".join(config.urls), "token": config.token("admin"), "nodes": nodes}


def _announce(farm: "LocalFarm") -> None:
    from winnow.farm.operate.configure import WORKER_FILE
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
    tell_result("" if invocation.wants_json else exports, described)
