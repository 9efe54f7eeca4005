"""Commands that copy all that a running farm holds to a folder, and back."""

from collections.abc import Coroutine
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import msgspec
import typer

from winnow.cli.operator.operate import WhichConfig, WhichFolder, access_to_stores
from winnow.cli.output import CommandError, JsonFlag, Status, example, finish
from winnow.trace.errors import BadInputError
from winnow.trace.words import counted

if TYPE_CHECKING:
    from winnow.farm.operate.backup import Transfer

app = typer.Typer()


@app.command(epilog=example("winnow backup /mnt/backup --config coordinator.json"))
def backup(
    dest: Annotated[Path, typer.Argument(metavar="FOLDER", help="New, or an earlier backup.")],
    folder: WhichFolder = None,
    config: WhichConfig = None,
    as_json: JsonFlag = False,
) -> None:
    """Copy a running farm's jobs, bugs, traces and logs to a folder.

    It holds all that was acknowledged before it began. Only what the folder lacks is fetched.
    """
    from winnow.farm.operate.backup import back_up

    _carry_out("Backed up", back_up(access_to_stores(folder, config), dest), as_json)


@app.command(epilog=example("winnow restore /mnt/backup --config coordinator.json"))
def restore(
    source: Annotated[Path, typer.Argument(metavar="FOLDER", help="From `winnow backup`.")],
    folder: WhichFolder = None,
    config: WhichConfig = None,
    replace: Annotated[
        bool,
        typer.Option("--replace", help="Even if the farm has jobs of its own, which are lost."),
    ] = False,
    as_json: JsonFlag = False,
) -> None:
    """Take a running farm, new or old, back to a backup. Jobs that were open in it go on."""
    from winnow.farm.operate import backup

    access = access_to_stores(folder, config)
    _carry_out("Restored", backup.restore(access, source, replace), as_json)


def _carry_out(done: str, work: Coroutine[Any, Any, "Transfer"], as_json: bool) -> None:
    import asyncio

    from winnow.farm.store.interface import StoreError

    try:
        transfer = asyncio.run(work)
    except StoreError as error:
        raise CommandError(f"{error}\nIt is safe to run this again.", Status.REFUSED) from error
    except OSError as error:
        raise BadInputError(f"{error.filename or 'the folder'}: {error.strerror}") from error
    lines = [
        f"{done} the ledger at version {transfer.version:,}, and {counted(transfer.blobs, 'blob')}"
        f" ({transfer.copied_bytes / 1e6:,.1f} MB copied)."
    ]
    if transfer.damaged:
        lines += ["These are damaged, and were left out:", *(f"  {n}" for n in transfer.damaged)]
    status = Status.REFUSED if transfer.damaged else Status.DONE
    finish("\n".join(lines), msgspec.structs.asdict(transfer), as_json, status)
