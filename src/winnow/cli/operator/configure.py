"""`winnow configure`, which makes and changes the files of a farm on many machines."""

import os
import re
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from winnow.cli.operator import stores as stores_command
from winnow.cli.output import (
    example,
    finish,
)
from winnow.farm.config import COPIES
from winnow.trace.errors import BadInputError

if TYPE_CHECKING:
    from winnow.farm.config import Access, BucketConfig
    from winnow.farm.operate.configure import Farm

app = typer.Typer()

_ON_A_WORKER = (
    "Copy worker.json to each workers' machine, with its own machines/HOST.key as machine.key, and"
    " run: winnow worker --each-core --config worker.json --dir DIR"
)

_AFTER_A_ROTATION = (
    "Every token is void then, those of `winnow token make` too: make them anew. If the farm has a"
    " webhook, a bucket or certificates of your own, change their secrets and keys yourself."
)

BucketUrl = Annotated[
    str | None,
    typer.Option(metavar="s3://NAME", help="Keep a new farm's traces and logs in this S3 bucket."),
]
BucketEndpoint = Annotated[
    str | None, typer.Option(metavar="URL", help="The S3 server, if it is not Amazon's.")
]


@app.command(
    epilog=example(
        "winnow configure -o config --stores s1,s2,s3,s4,s5,s6 --coordinators c1,c2,c3",
        "winnow configure -o config --zones s1=a,s2=a,s3=b,s4=b,s5=c,s6=c",
        "winnow configure -o config --workers w1,w2,w3",
        "winnow configure -o config --add-stores s7 --zones s7=a",
        "winnow configure -o config --replace-store store2=s8",
        "winnow configure -o config --erased store2",
        "winnow configure -o config --remove-store store7",
    )
)
def configure(
    out: Annotated[Path, typer.Option("-o", "--out", metavar="DIR", help="Where the files go.")],
    stores: Annotated[
        str | None,
        typer.Option(
            metavar="HOSTS", help="Six machines or more, separated by commas. Default: this one."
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
    tls: Annotated[
        bool | None,
        typer.Option(
            "--tls/--no-tls",
            help="Use TLS, with new certificates. Default: unless the farm is all on loopback.",
        ),
    ] = None,
    add_stores: Annotated[
        str | None,
        typer.Option(metavar="HOSTS", help="Add stores to the farm that is in DIR."),
    ] = None,
    add_coordinators: Annotated[
        str | None,
        typer.Option(metavar="HOSTS", help="Add coordinators to the farm that is in DIR."),
    ] = None,
    zones: Annotated[
        str | None,
        typer.Option(metavar="HOST=ZONE,...", help="The zone of each store's machine."),
    ] = None,
    replace_store: Annotated[
        list[str] | None,
        typer.Option(
            metavar="STORE[=HOST]",
            help="Give a store's place to a new machine, and shut the old one out for good.",
        ),
    ] = None,
    remove_store: Annotated[
        str | None,
        typer.Option(
            metavar="STORE",
            help="Take a store out of the running farm, once its copies are elsewhere.",
        ),
    ] = None,
    erased: Annotated[
        list[str] | None,
        typer.Option(
            metavar="STORE", help="Declare that no old machine of this store can ever run again."
        ),
    ] = None,
    # With six voters a store may forget writes unnoticed, and none is lost. A new farm and
    # --add-stores have them anyway. It is off only because a sixth store that has held just blobs
    # must be restarted. Turn it on when `winnow stores` asks. See journal/blobs-in-zones.md.
    six_voters: Annotated[
        bool, typer.Option("--six-voters", help="Let a sixth store that holds only blobs vote too.")
    ] = False,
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
    renew_certificates: Annotated[
        bool,
        typer.Option(
            "--renew-certificates",
            help="Renew the farm's own certificates. Tokens and keys stay, and it need not stop.",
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

    Run it again on the same folder to add workers, coordinators or stores, to set zones, to turn
    TLS on, or to replace a store, the secrets or certificates.
    """
    from winnow.farm.operate import certificates, store_list
    from winnow.farm.operate import configure as files
    from winnow.farm.operate.zones import overfull_zones
    from winnow.farm.storage.access.members import Members

    changes_nodes = add_stores is not None or replace_store or erased or six_voters
    changes_nodes = changes_nodes or remove_store is not None or add_coordinators is not None
    renews = rotate_secrets or renew_certificates
    is_new = not (changes_nodes or renews or (out / files.STORE_FILE).exists())
    needs_restart = renews or certificate or authority or trust_one_machine
    zone_of = {} if zones is None else _zones(zones)
    if (store_certificate is None) != (authority is None):
        raise BadInputError("--store-certificate and --authority go together")
    if not (is_new or needs_restart or workers or changes_nodes or zone_of or tls is not None):
        raise BadInputError(f"{out} holds a farm's secrets already: choose another folder")
    if bucket_endpoint and not bucket:
        raise BadInputError("--bucket-endpoint needs --bucket")
    if is_new:
        files.require_no_secrets(out)
        store_hosts = files.LOCAL_STORES if stores is None else _hosts(stores)
        hosts = [files.LOOPBACK] * 3 if coordinators is None else _hosts(coordinators)
        farm = files.new_farm(store_hosts, hosts, port or files.FIRST_PORT, zones=zone_of)
        farm.store.listen = farm.coordinator.listen = listen
        if bucket is not None:
            farm.use_bucket(bucket_config(bucket, bucket_endpoint))
    else:
        farm = files.load_farm(out)
        wanted: dict[str, object] = {
            "--stores": None if stores is None else sorted(_hosts(stores)),
            "--coordinators": None if coordinators is None else _hosts(coordinators),
            "--listen": listen,
            "--port": port,
            "--no-tls": tls is False or None,
            "--bucket": bucket,
            "--bucket-endpoint": bucket_endpoint,
        }
        _require_as_it_is(farm, wanted)
    before, had = farm.store.access, farm.coordinator.coordinators
    has_chosen_on_tls = not (is_new or farm.is_all_on_loopback)
    removed = None if remove_store is None else farm.remove_store(remove_store.strip())
    for replacement in replace_store or ():
        name, has_host, host = replacement.partition("=")
        farm.replace_store(name.strip(), host_in(host) if has_host else None)
    for name in erased or ():
        farm.note_erased(name.strip())
    if add_stores is not None:
        farm.add_stores(_hosts(add_stores))
    if add_coordinators is not None:
        farm.add_coordinators(_hosts(add_coordinators))
    if six_voters:
        farm.use_six_voters()
    store_list.require_few_old_machines(Members.of(farm.store.access))
    if not before.has_bucket:
        store_list.require_a_copy_to_stay(Members.of(before), Members.of(farm.store.access))
    farm.set_zones(zone_of)
    if rotate_secrets:
        farm.renew_secrets()
    if renew_certificates:
        farm.renew_certificates()
    old_authority = farm.store.access.authority
    if tls is None:
        tls = not (has_chosen_on_tls or farm.is_all_on_loopback)
    if tls and old_authority is None:
        farm.issue_certificates(certificates.Authority.new())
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
    if tls and farm.coordinator.identity is None:
        raise BadInputError(
            "the stores have your own certificate, so the farm has no authority that could issue"
            " one for the coordinators: give --certificate too"
        )
    farm.add_machines(_hosts(workers) if workers else ())
    farm.coordinator.trust_one_machine |= trust_one_machine
    warnings = farm.check_certificates()
    if removed is not None:
        stores_command.remove_store(before, removed)
    try:
        farm.save(out)
    except OSError as error:
        raise BadInputError(f"{out}: {error.strerror}") from error

    nodes = [("store", each.name, each.host) for each in farm.store.access.stores]
    nodes += [("coordinator", each.name, each.host) for each in farm.coordinator.coordinators]
    steps = [_to_start(*node) for node in nodes] if is_new else _after_a_change(before, farm)
    added = farm.coordinator.coordinators[len(had) :]
    steps += [_to_start("coordinator", each.name, each.host) for each in added]
    steps += [
        f"Zone {zone} has so many of the voters that the farm would stop without it."
        for zone in overfull_zones(farm.store.access)
    ]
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
    if farm.vouches_for_its_coordinators:
        steps.append(f"They also need a copy of {out / files.AUTHORITY_FILE} as WINNOW_CA_FILE.")
    result: dict[str, object] = {
        "url": url,
        "tokens": {token.name: token.secret for token in farm.coordinator.tokens},
        "nodes": [{"name": name, "role": role, "host": host} for role, name, host in nodes],
    }
    finish("\n".join([*steps, *warnings]), result | {"warnings": warnings})


def _to_start(role: str, name: str, host: str) -> str:
    command = f"winnow {role} --config {role}.json --name {name} --dir DIR"
    return f"Copy {role}.json to {host}, and run: {command}"


def _after_a_change(before: "Access", farm: "Farm") -> list[str]:
    """What the operator must do for a change in the list of stores to take effect."""
    after, known = farm.store.access, {store.identity for store in before.stores}
    promoted = after.voters[before.voter_count :]
    new = [each for each in after.stores if each.identity not in known or each in promoted]
    steps = [_to_start("store", store.name, store.host) for store in new]
    steps += [
        f"{name} is no longer in the farm. Stop it, and erase its disk once `winnow stores` exits"
        " with 0."
        for name in sorted({*after.removed} - {*before.removed})
    ]
    if not new and {*after.stores} - {*before.stores}:
        steps.append("For the zones, restart any one store with its new file.")
    if steps:
        steps.append("The other nodes need no restart. Give them their new files for their next.")
    elif after.sole != before.sole:
        steps.append("Tell the stores with `winnow stores --config store.json`, from the new file.")
    replaced = [each for each in new if each.is_a_replacement and not after.has_bucket]
    if any(store.identity not in after.sole for store in replaced):
        steps.append(
            "Leave each old machine running until `winnow stores` exits with 0. It hands over its"
            " traces meanwhile."
        )
    if sum(store.identity in after.sole for store in replaced) >= COPIES:
        steps.append(
            "A trace that was only on the erased machines is lost, unless a backup has it. If one"
            " of them is in fact still running, leave it so until `winnow stores` exits with 0."
        )
    steps += [
        f"Once the old machine of {store.name} is erased for good, say so: --erased {store.name}"
        for store in new
        if store in after.voters and store.is_a_replacement and store.identity not in after.sole
    ]
    return steps


def _require_as_it_is(farm: "Farm", wanted: dict[str, object]) -> None:
    """Refuses any option that only a new farm can follow, unless this farm is that way already."""
    store, coordinators = farm.store, farm.coordinator.coordinators
    actual = {
        "--stores": sorted(each.host for each in store.access.stores),
        "--coordinators": [each.host for each in coordinators],
        "--listen": store.listen,
        "--port": coordinators[0].port,
        "--no-tls": store.access.authority is None,
        "--bucket": store.bucket and store.bucket.url,
        "--bucket-endpoint": store.bucket and store.bucket.endpoint,
    }
    if refused := [name for name, value in wanted.items() if value not in (None, actual[name])]:
        raise BadInputError(
            f"{' and '.join(refused)} cannot be changed in a farm that exists, so nothing was"
            " changed (configure a new farm in another folder, and restore a backup to it)"
        )


def bucket_config(url: str, endpoint: str | None) -> "BucketConfig":
    """Copies the bucket's keys from this environment, which the stores' services will not have."""
    from winnow.farm.config import BucketConfig

    if not re.match("s3://[^/]", url):
        raise BadInputError(f"--bucket is s3://NAME or s3://NAME/PREFIX, and not {url}")
    variables = ("AWS_REGION", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")
    return BucketConfig(url, endpoint or "", *(os.environ.get(name, "") for name in variables))


def _hosts(text: str) -> list[str]:
    return [host_in(part) for part in text.split(",")]


def host_in(text: str) -> str:
    host = text.strip()
    if not host or host.count(":") == 1 or any(mark in host for mark in " /@[]=,"):
        raise BadInputError(
            f"{host!r} is not a host's name or address (ports go in --port, and zones in --zones)"
        )
    return host


def _zones(text: str) -> dict[str, str]:
    zones: dict[str, str] = {}
    for part in text.split(","):
        host, _, zone = map(str.strip, part.partition("="))
        if not (host and zone):
            raise BadInputError(f"--zones takes HOST=ZONE, separated by commas, and not {part!r}")
        if zones.setdefault(host, zone) != zone:
            raise BadInputError(f"--zones puts {host} in both {zones[host]} and {zone}")
    return zones
