"""The folder of `winnow replay --keep`, which gets the evidence of each replay."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from winnow.cli.output import made_folder
from winnow.report.pcapng import pcapng_of
from winnow.trace.errors import BadInputError
from winnow.trace.file import read_trace
from winnow.trace.removal import remove_folder
from winnow.trace.saving import save

_RUNS = ".runs"


@contextmanager
def folder_for_runs(keep: Path | None) -> Iterator[Path | None]:
    """Where each run leaves its evidence, under its id. A replay can take several runs."""
    if keep is None:
        yield None
        return
    if any(made_folder(keep).iterdir()):
        raise BadInputError(f"{keep} holds files already (give --keep a new or empty folder)")
    runs = made_folder(keep.absolute() / _RUNS)
    try:
        yield runs
    finally:
        remove_folder(runs)


def keep_replay(runs: Path, run_id: str, number: int, log: Path) -> Path:
    """Gives the evidence of the run that counts its name, and adds the trace and its packets."""
    kept = runs.with_name(f"replay-{number}")
    made_folder(runs / run_id).rename(kept)
    if log.exists():  # a run that could not start has none
        save(kept / "replay.trace", log.read_bytes())
        save(kept / "packets.pcapng", b"".join(pcapng_of(read_trace(log))))
    return kept
