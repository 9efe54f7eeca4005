"""A bounded run of the whole check. `make chaos` is the long one."""

import subprocess
import sys
from pathlib import Path

from chaos.history import FILE_NAME, History, read_events
from chaos.verdict import figures

ROUNDS = (
    "flipped-bit:store+pause:coordinator+full-disk:worker",
    "blackout",
    "destroy-the-holders",
    "lose-the-quorum",
    "mute:store+kill:coordinator+pause:worker",
)


def test_a_farm_under_load_keeps_its_promises_through_faults(tmp_path: Path) -> None:
    command = [sys.executable, "-m", "chaos", "--light", "--folder", str(tmp_path)]
    subprocess.run([*command, "--rounds", *ROUNDS], cwd=Path(__file__).parents[2], check=True)
    counts = figures(History(read_events(tmp_path / FILE_NAME)))
    for what in ("faults", "traces acknowledged", "results examined", "replays started"):
        assert counts[what], f"the run had no {what}, so it shows nothing"
