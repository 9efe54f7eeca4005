"""The command of last resort."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from winnow.cli.output import CommandError, JsonFlag, Status, counted, example, finish, note
from winnow.trace.errors import BadInputError

if TYPE_CHECKING:
    from winnow.farm.config import Access
    from winnow.farm.operate.salvage import Remains, Salvaged

app = typer.Typer()

NAMES_SHOWN = 20


@app.command(
    epilog=example(
        "winnow salvage old/nodes/store2 old/nodes/store5 --dir new",
        "winnow salvage /mnt/store2 /mnt/store5 --config new/coordinator.json",
    )
)
def salvage(
    disks: Annotated[
        list[Path],
        typer.Argument(metavar="DISK...", help="The folders of the stores that are left."),
    ],
    folder: Annotated[
        Path | None,
        typer.Option("--dir", metavar="DIR", help="Make the new farm here, for `winnow up`."),
    ] = None,
    config: Annotated[
        Path | None,
        typer.Option(
            metavar="FILE", help="The coordinators' file of a new farm, of which only stores run."
        ),
    ] = None,
    as_json: JsonFlag = False,
) -> None:
    """Fill a new farm from the disks of one that has lost three or more stores for good.

    The old disks are only read. It ends by saying what it cannot vouch for.
    """
    import asyncio

    from winnow.farm.config import CoordinatorConfig, load_config
    from winnow.farm.operate.local import LocalFarm
    from winnow.farm.operate.readiness import NotReadyError, bring_up
    from winnow.farm.operate.salvage import survey
    from winnow.farm.store.interface import StoreError

    try:
        if config is not None and folder is None:
            access = load_config(config, CoordinatorConfig).access
            salvaged = asyncio.run(_fill(survey(disks, access.farm_id), access))
        elif folder is not None and config is None:
            farm = LocalFarm(folder)
            if any(node.role != "store" for node in farm.nodes()):
                raise BadInputError(f"the farm in {folder} has been used: choose a new folder")
            farm.create_if_new()
            access = farm.config().coordinator.access
            remains = survey(disks, access.farm_id)
            try:
                asyncio.run(bring_up(farm, [node for node in farm.plan(0) if node.role == "store"]))
                salvaged = asyncio.run(_fill(remains, access))
            finally:
                farm.stop()
        else:
            raise BadInputError("say where the data goes, with either --dir or --config")
    except (StoreError, NotReadyError) as error:
        raise CommandError(f"{error}\nSalvage can be run again.", Status.REFUSED) from error
    finish(_in_words(salvaged), msgspec.structs.asdict(salvaged), as_json)


async def _fill(remains: "Remains", access: "Access") -> "Salvaged":
    import tempfile

    from winnow.farm.operate.salvage import salvage
    from winnow.farm.store.client import connect

    note(f"Copying {counted(len(remains.pieces), 'blob')}, and then the ledger.")
    with tempfile.TemporaryDirectory() as scratch:
        async with connect(access, Path(scratch)) as storage:
            return await salvage(remains, storage, Path(scratch))


def _in_words(salvaged: "Salvaged") -> str:
    lines = [
        f"Salvaged {counted(salvaged.blobs, 'blob')} and {counted(salvaged.logs, 'log')}"
        f" ({counted(salvaged.appends, 'append')}).",
        "It cannot vouch for:",
        f"  anything acknowledged after {salvaged.vouched_until:%Y-%m-%d %H:%M:%S} UTC."
        " Submit those traces again.",
    ]
    if salvaged.lost_messages:
        lost = counted(salvaged.lost_messages, "earlier message")
        lines.append(f"  {lost} of the ledger. A job may have gone back to an earlier state.")
    if salvaged.cut_logs:
        lines += _listed("logs that were cut short at a hole", salvaged.cut_logs)
    if salvaged.broken_blobs:
        lines += _listed("blobs that were damaged or unfinished", salvaged.broken_blobs)
    if salvaged.unread_blob_bytes:
        unread = counted(salvaged.unread_blob_bytes, "unreadable byte")
        lines.append(f"  {unread} among the blobs, which may have held whole blobs.")
    return "\n".join(lines)


def _listed(heading: str, names: tuple[str, ...]) -> list[str]:
    more = ["... (--json lists all)"] if len(names) > NAMES_SHOWN else []
    return [f"  {heading}:", *(f"    {name}" for name in [*names[:NAMES_SHOWN], *more])]
