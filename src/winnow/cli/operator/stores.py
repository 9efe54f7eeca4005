"""`winnow stores`, `backup` and `restore`, which talk to the stores and need no coordinator."""

from collections.abc import Coroutine
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, NoReturn, TypeVar

import typer
from msgspec.structs import asdict

from winnow.cli.output import CommandError, Status, example, finish, note
from winnow.farm.config import Access, AnyConfig, CoordinatorConfig, is_loopback, load_config
from winnow.trace.errors import BadInputError
from winnow.trace.words import counted

if TYPE_CHECKING:
    from winnow.farm.operate.backup import Transfer
    from winnow.farm.operate.reclaim import Reclaimed
    from winnow.farm.storage.access.calls import Report

app = typer.Typer()

Result = TypeVar("Result")

WhichFolder = Annotated[
    Path | None, typer.Option("--dir", metavar="DIR", help="The folder of a `winnow up` farm.")
]
WhichConfig = Annotated[
    Path | None, typer.Option(metavar="FILE", help="The farm's store.json or coordinator.json.")
]


@app.command(
    epilog=example("winnow stores --dir farm", "winnow stores --config store.json --wait 600")
)
def stores(
    folder: WhichFolder = None,
    config: WhichConfig = None,
    wait_s: Annotated[
        float,
        typer.Option("--wait", min=0, metavar="SECONDS", help="Wait so long for all to be whole."),
    ] = 0,
    # This ends a wait for stores that will not return; that gain was not measured. It is off
    # because it can lose acknowledged writes. Turn it on only if the absent disks are gone for
    # good. See journal/a-ledger-that-waits.md.
    go_on: Annotated[
        bool,
        typer.Option(
            "--go-on",
            help="Stop waiting: start a new epoch from the most advanced store that answers."
            " Whatever only the absent stores hold is lost for good.",
        ),
    ] = False,
    # This ends the alarm about blobs of which no copy is left, which would hold up every rolling
    # upgrade. It is off because a backup may still have them. Turn it on once none has. See
    # journal/bugs/whole-though-every-copy-had-vanished.md.
    give_up: Annotated[
        bool,
        typer.Option("--give-up", help="Stop looking for the blobs that are called LOST now."),
    ] = False,
) -> None:
    """Ask each store how it is, and whether a zone could be lost. This needs no quorum.

    It exits with 3 unless every store is whole, which means that it serves and lacks no data.
    """
    from winnow.farm.operate.configure import COORDINATOR_FILE
    from winnow.farm.operate.lost_blobs import find_lost_blobs
    from winnow.farm.operate.readiness import (
        all_whole,
        as_reported,
        awaiting_a_restart,
        hear_from_stores,
    )
    from winnow.farm.operate.zones import risks_by_zone, what_one_loss_costs
    from winnow.farm.storage.access.members import Members

    if go_on and (wait_s or give_up):
        raise BadInputError(
            "--go-on only starts a new epoch: run it by itself, and then use --wait or --give-up"
        )
    access = _access(folder, config)
    if go_on:
        _go_on(access)
    reports = run_on_the_stores(hear_from_stores(access, wait_s))
    access = as_reported(access, reports)
    rows = [_store_row(store.name, reports.get(store.name)) for store in access.stores]
    is_each_whole = all_whole(access, reports)
    members = Members.of(access)
    old = [
        it.name for it in access.stores if members.has_an_old_machine(it) and not access.has_bucket
    ]
    is_asked_to_give_up, give_up = give_up, give_up and not old
    can_search = sum(report.is_whole for report in reports.values()) == len(access.stores)
    lost = run_on_the_stores(find_lost_blobs(access, give_up)) if can_search else []
    whole = is_each_whole and (give_up or not lost)
    risks, voter_count = risks_by_zone(access, reports), _committed_voters(access, reports)
    file = config or Path(folder or "", "config", COORDINATOR_FILE)
    advice = [*_advice(access, voter_count, folder), *_about_certificates(access, file)]
    result = {
        "whole": whole,
        "stores": [
            row | {"zone": it.zone} for (_, row), it in zip(rows, access.stores, strict=True)
        ],
        "lost": lost,
        "voters": voter_count,
        "survives_a_zone": bool(risks) and not any(risks.values()),
        "zones": [{"name": zone, "risk": risk or None} for zone, risk in risks.items()],
        "advice": advice,
    }
    status = Status.DONE if whole else Status.REFUSED
    lines = [line for line, _ in rows]
    lines += [f"{'Given up' if give_up else 'LOST'}: no store has blob {blob}" for blob in lost]
    if old and (lost or any("LOST" in report.detail for report in reports.values())):
        lines.append(
            f"The old machine of {' or '.join(old)} may still have what is LOST: let it run with"
            " its disk. Nothing can be given up until it is declared erased."
        )
    elif lost and not give_up:
        lines.append(
            "Put each back with `winnow submit BACKUP/blobs/XX/ID --no-minimize`."
            " If none has them, run this with --give-up."
        )
    if is_asked_to_give_up and not can_search:
        lines.append("Nothing was given up, since not every store is whole.")
    lines += [
        f"The loss of zone {zone} might NOT be survived: {risk}."
        for zone, risk in risks.items()
        if risk
    ]
    if not all(is_loopback(it.host) for it in access.stores) and (
        risk := what_one_loss_costs(access, reports)
    ):
        lines.append(risk)
        result["survives_a_zone"] = False  # that machine has stores of several zones
    lines += ["The loss of any one zone would be survived."] if result["survives_a_zone"] else []
    lines += advice
    # The playbook reads this line.
    if not is_each_whole and (names := awaiting_a_restart(access, reports)) is not None:
        cure = f", and that may cure {' and '.join(names)}" if names else ""
        lines.append(f"All the same, it is safe to restart one store{cure}.")
    finish("\n".join(lines), result, status)


def _about_certificates(access: Access, file: Path) -> list[str]:
    """A store's file lists no coordinators, so theirs is looked for beside it."""
    from winnow.farm.operate.configure import COORDINATOR_FILE
    from winnow.farm.runtime import expiry

    servers, expiries = dict[str, tuple[str, int]](), {}
    if access.authority is not None:
        servers = {it.name: (it.host, it.blob_port) for it in access.stores}
        expiries["the stores' authority"] = expiry.expiry_of(access.authority, of_any=True)
    for path in (file.with_name(COORDINATOR_FILE), file):
        with suppress(BadInputError):
            if (serving := load_config(path, CoordinatorConfig)).identity is not None:
                servers |= {it.name: (it.host, it.port) for it in serving.coordinators}
    expiries |= run_on_the_stores(expiry.expiries_at(servers))
    warnings = (expiry.warning_about(*each) for each in sorted(expiries.items()))
    return [f"{warning} ({expiry.ADVICE})." for warning in warnings if warning]


def _committed_voters(access: Access, reports: "dict[str, Report]") -> int:
    epochs = [report.head.epoch for report in reports.values() if report.head is not None]
    latest = max((epoch for epoch in epochs if epoch.number), default=None)
    return latest.voter_count if latest else access.voter_count


def _advice(access: Access, voter_count: int, folder: Path | None) -> list[str]:
    """What the operator should change, for the farm to survive all that a new one does."""
    from winnow.farm.operate.store_list import VOTERS

    advice, configure = [], f"winnow configure -o {folder / 'config' if folder else 'CONFIG'}"
    if voter_count < VOTERS:
        step = "start store6 with its new store.json"
        if len(access.stores) < VOTERS:
            host = access.stores[0].host if folder else "HOST"
            step = f"run `{configure} --add-stores {host}`, and start store6"
        elif access.voter_count < VOTERS:
            step = f"run `{configure} --six-voters`, and restart store6"
        advice.append(
            "Only five stores vote, so the farm waits while two of them are lost."
            f" For a sixth, {step} (docs/operations.md, From five stores to six)."
        )
    if not any(store.zone for store in access.stores):
        advice.append(
            "The stores have no zones, so the loss of a zone might not be survived."
            f" Name them with `{configure} --zones HOST=ZONE,...`."
        )
    if access.crowded_host is not None and not access.has_bucket:
        advice.append(
            f"{access.crowded_host} has several stores, and so more than one copy of some traces:"
            " give each a machine of its own (docs/operations.md, Replacing a machine)."
        )
    return advice


def _access(folder: Path | None, config: Path | None) -> Access:
    from winnow.farm.operate.local import LocalFarm

    if folder is not None and config is None:
        farm = LocalFarm(folder)
        farm.require_no_running_twin()
        return farm.config().coordinator.access
    if config is None or folder is not None:
        raise BadInputError("say which farm, with either --dir or --config")
    access = load_config(config, AnyConfig).access
    if not access.ledger_secret:
        raise BadInputError(
            f"{config}: this is a worker's file; use store.json or coordinator.json"
        )
    return access


def run_on_the_stores(work: Coroutine[Any, Any, Result]) -> Result:
    """Runs work that talks to the stores, and gives each failure its exit status."""
    import asyncio

    from winnow.farm.storage.access.interface import StoreError

    try:
        return asyncio.run(work)
    except StoreError as error:
        raise CommandError(f"{error}\nIt is safe to run this again.", Status.REFUSED) from error
    except OSError as error:
        raise BadInputError(f"{error.filename or 'the folder'}: {error.strerror}") from error


def _go_on(access: Access) -> NoReturn:
    from winnow.farm.storage.access.calls import as_in_use
    from winnow.farm.storage.ledger.epochs import decree

    access = run_on_the_stores(as_in_use(access))
    started = run_on_the_stores(decree(access))
    absent = [store.name for store in access.voters if store.name not in started.heads]
    text = f"Epoch {started.epoch.number} has started, from the ledger of {started.source}."
    if absent:
        text += (
            f"\nWhatever only {' and '.join(absent)} held is given up. If they return, they follow"
            " this epoch, and keep such writes in a separate file."
        )
    result = {"epoch": started.epoch.number, "source": started.source, "absent": absent}
    finish(text, result)


def remove_store(access: Access, name: str) -> None:
    """The part of `winnow configure --remove-store` that talks to the stores."""
    from winnow.farm.operate import store_removal

    def tell(count: int) -> None:
        note(f"Waiting for other stores to fetch {counted(count, 'blob')} of {name}.")

    run_on_the_stores(store_removal.remove_store(access, name, tell))


def _store_row(name: str, report: "Report | None") -> tuple[str, dict[str, object]]:
    """One store's line of text, and the same for `--json`."""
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


@app.command(epilog=example("winnow backup /mnt/backup --config coordinator.json"))
def backup(
    dest: Annotated[Path, typer.Argument(metavar="FOLDER", help="A new one, or an old backup.")],
    folder: WhichFolder = None,
    config: WhichConfig = None,
    # This frees the room of junk and abandoned uploads. It is off because the backup then has their
    # only copy. Turn it on for a daily backup, or once a machine that was OVER QUOTA is revoked.
    # See journal/bugs/junk-is-never-removed.md.
    reclaim: Annotated[
        bool,
        typer.Option(
            "--reclaim",
            help="Then delete from the stores what no record names, if such a run has found that"
            " over a day ago. The backup keeps it.",
        ),
    ] = False,
) -> None:
    """Copy a running farm's jobs, bugs, traces and logs to a folder.

    The backup holds everything that the farm had acknowledged before the command began. If the
    folder holds an earlier backup, only what is new is fetched. It exits with 3 if any blob is
    missing or damaged.
    """
    from winnow.farm.operate.backup import back_up
    from winnow.farm.operate.reclaim import back_up_and_reclaim

    access = _access(folder, config)
    if reclaim:
        _tell_of("Backed up", *run_on_the_stores(back_up_and_reclaim(access, dest)))
    _tell_of("Backed up", run_on_the_stores(back_up(access, dest)))


@app.command(epilog=example("winnow restore /mnt/backup --config coordinator.json"))
def restore(
    source: Annotated[Path, typer.Argument(metavar="FOLDER", help="From `winnow backup`.")],
    folder: WhichFolder = None,
    config: WhichConfig = None,
    # This restores over a farm that is in use, with no need to empty its disks. It is off because
    # that farm's jobs are lost. Turn it on only to go back to the backup. The gain was not
    # measured, and the journal has no entry on it.
    replace: Annotated[
        bool,
        typer.Option("--replace", help="Even if the farm has jobs of its own. They are lost."),
    ] = False,
    # This spares a farm that has lost its ledger new secrets, and a restart; that gain was not
    # measured. It is off because whatever was revoked after the backup works again. Turn it on only
    # if nothing was. See journal/only-the-present-ledger-confirms.md.
    keep_secrets: Annotated[
        bool,
        typer.Option("--keep-secrets", help="Declare that no present secret was revoked."),
    ] = False,
) -> None:
    """Take a running farm, new or old, back to a backup. Its unfinished jobs then go on."""
    from winnow.farm.operate import backup

    transfer = run_on_the_stores(
        backup.restore(_access(folder, config), source, replace, keep_secrets)
    )
    _tell_of("Restored", transfer)


def _tell_of(done: str, transfer: "Transfer", reclaimed: "Reclaimed | None" = None) -> NoReturn:
    lines = [
        f"{done} the ledger at version {transfer.version:,}, and {counted(transfer.blobs, 'blob')}"
        f" ({transfer.copied_bytes / 1e6:,.1f} MB copied)."
    ]
    if not transfer.is_fully_listed:
        lines += ["The stores are not whole, so it may lack blobs that the ledger does not name."]
    if transfer.damaged:
        lines += ["These are damaged, and were left out:", *(f"  {n}" for n in transfer.damaged)]
    if transfer.missing:
        lines += ["The ledger names these, and no copy of them was found:"]
        lines += [f"  {name}" for name in transfer.missing]
    status = Status.REFUSED if transfer.damaged or transfer.missing else Status.DONE
    if reclaimed is None:
        finish("\n".join(lines), transfer, status)
    lines.append(
        f"Moved {counted(reclaimed.moved, 'blob')} ({reclaimed.moved_bytes / 1e6:,.1f} MB)"
        f" off the stores, and put {reclaimed.put_back:,} back. Another {reclaimed.waiting:,} must"
        f" wait for a day, and {reclaimed.spared:,} stay since an earlier ledger may have"
        " acknowledged them."
    )
    finish("\n".join(lines), asdict(transfer) | {"reclaimed": reclaimed}, status)
