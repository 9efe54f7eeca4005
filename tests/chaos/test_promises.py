"""A bounded run of the whole check. `make chaos` is the long one."""

import subprocess
import sys
from pathlib import Path

import pytest

from chaos.history import FILE_NAME, History, read_events
from chaos.verdict import figures

ROUNDS = {
    "aimed": ("blackout", "destroy-the-holders", "lose-the-quorum"),
    "catching-up": ("kill-a-catch-up", "power-cut-a-catch-up", "kill-the-sources"),
    "one-clock": ("one-wrong-clock",),
    "early-results": ("kill:coordinator", "pause:coordinator", "kill-whoever-acknowledged") * 2,
    "one-key": (
        "pass-for-several-machines",
        "hold-uploads-open",
        "upload-junk",
        "revoke-and-restart",
    ),
    "overlapping": (
        "flipped-bit:store+clock-skew:coordinator+full-disk:worker",
        "mute:store+pause:coordinator+power-loss:worker",
        "old-disk:store+kill:coordinator+isolate:worker",
        "slow-disk:store+deafen:coordinator+pause:worker",
    ),
}


@pytest.mark.parametrize("name", ROUNDS)
def test_a_farm_under_load_keeps_its_promises_through_faults(name: str, tmp_path: Path) -> None:
    command = [sys.executable, "-m", "chaos", "--light", "--folder", str(tmp_path)]
    command += ["--early-results"] if name == "early-results" else []
    subprocess.run([*command, "--rounds", *ROUNDS[name]], cwd=Path(__file__).parents[2], check=True)
    counts = figures(History(read_events(tmp_path / FILE_NAME)))
    for what in ("faults", "traces acknowledged", "results examined", "replays started"):
        assert counts[what], f"the run had no {what}, so it shows nothing"
    if name == "early-results":
        assert counts["jobs that reported twice"], "no result could have grown"
