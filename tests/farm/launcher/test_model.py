"""Has Spin check epochs.pml in every state within some bounds, and with each rule taken out.

For wider bounds: python -m tests.farm.launcher.test_model WRITES=1 BAD_DISKS=2 TRIES=2
"""

import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

MODEL = Path(__file__).with_name("epochs.pml")
BOUNDS = ("WRITES", "BAD_DISKS", "TRIES", "WORDS", "REVERTS", "HANGS", "UNFIT", "MAJORITIES")

RETURNS = "WRITES=2 BAD_DISKS=2 REVERTS=1"
COLD_STARTS = "WRITES=1 BAD_DISKS=2 TRIES=1"
WORDS = "WRITES=1 BAD_DISKS=1 TRIES=1 WORDS=1"
REVERTS = "WRITES=2 REVERTS=1 TRIES=1"
UNFIT_STORES = "WRITES=1 BAD_DISKS=1 TRIES=1 UNFIT=1"
MAJORITIES = "WRITES=1 BAD_DISKS=2 TRIES=1 MAJORITIES=1"
UNNOTICED_REVERTS = "WRITES=2 REVERTS=1 UNNOTICED"
AFTER_HANGS = "WRITES=1 BAD_DISKS=2 REVERTS=1 HANGS=1 PROGRESS"
AFTER_FAILED_STARTS = "WRITES=1 BAD_DISKS=1 TRIES=1 PROGRESS"
AFTER_WORDS = "WRITES=1 TRIES=1 WORDS=1 PROGRESS"

A_LOSS, A_STANDSTILL = "assertion violated", "acceptance cycle"

pytestmark = pytest.mark.skipif(
    not (shutil.which("spin") and shutil.which("gcc")), reason="needs spin and gcc"
)


def check(settings: str, folder: Path) -> str:
    """What Spin's verifier prints."""
    defaults = [f"{bound}=0" for bound in BOUNDS if f"{bound}=" not in settings]
    definitions = [f"-D{each}" for each in (*defaults, *settings.split())]
    is_about_progress = "PROGRESS" in settings
    # The sorting of the stores is beyond Spin's own reduction of the states.
    options = ["-O1", "-w", "-DNOREDUCE", *([] if is_about_progress else ["-DSAFETY"])]
    shutil.copy(MODEL, folder)
    subprocess.run(["spin", *definitions, "-a", MODEL.name], cwd=folder, check=True)
    subprocess.run(["gcc", *options, "-o", "pan", "pan.c"], cwd=folder, check=True)
    search = ["./pan", "-n", "-m100000", *(["-a"] if is_about_progress else [])]
    return subprocess.run(search, cwd=folder, capture_output=True, text=True, check=True).stdout


@pytest.mark.parametrize(
    "settings",
    [
        *(RETURNS, COLD_STARTS, WORDS, REVERTS, UNNOTICED_REVERTS, UNFIT_STORES, MAJORITIES),
        *(AFTER_HANGS, AFTER_FAILED_STARTS, AFTER_WORDS),
    ],
)
def test_no_write_is_lost_and_the_farm_becomes_whole(settings: str, tmp_path: Path) -> None:
    report = check(settings, tmp_path)
    assert "errors: 0" in report
    assert "Search not completed" not in report
    assert "max search depth too small" not in report


@pytest.mark.parametrize(
    ("rule", "settings", "harm"),
    [
        ("THE_FRESH_WRITE", RETURNS, A_LOSS),
        ("WITNESSES", RETURNS, A_LOSS),
        ("LEAVING_AFTER_A_STANDSTILL", RETURNS, A_LOSS),
        ("DOUBTING_STRANGERS", RETURNS, A_LOSS),
        ("ASKING_THE_UNFIT", UNFIT_STORES, A_LOSS),
        ("STILL_RUNNING", MAJORITIES, A_LOSS),
        ("THE_LEAST_VERSION", RETURNS, A_LOSS),
        ("ALL_FIVE", COLD_STARTS, A_LOSS),
        ("THE_TOKEN", COLD_STARTS, A_LOSS),
        ("STOPPING_AT_THE_FENCE", COLD_STARTS, A_LOSS),
        ("RESERVING", "WRITES=1 BAD_DISKS=1 TRIES=3", A_LOSS),
        ("THE_LAST_WORD", REVERTS, A_LOSS),
        ("SETTING_ASIDE", UNNOTICED_REVERTS, A_LOSS),
        ("THE_WATCHDOG", AFTER_HANGS, A_STANDSTILL),
        ("GIVING_UP", AFTER_FAILED_STARTS, A_STANDSTILL),
        ("LEAVING_AN_OLD_EPOCH", AFTER_WORDS, A_STANDSTILL),
    ],
)
def test_each_rule_is_needed(rule: str, settings: str, harm: str, tmp_path: Path) -> None:
    assert f"pan:1: {harm}" in check(f"{settings} WITHOUT_{rule}", tmp_path)


def test_a_paused_store_may_not_stay_even_if_only_three_have_been_running(tmp_path: Path) -> None:
    """An operator may have had it go on with the absent two, before it was reverted."""
    assert f"pan:1: {A_LOSS}" in check("WRITES=1 TRIES=1 WORDS=1 STAYING_AMONG_THREE", tmp_path)


def test_a_third_bad_disk_is_one_too_many(tmp_path: Path) -> None:
    assert f"pan:1: {A_LOSS}" in check("WRITES=1 BAD_DISKS=3", tmp_path)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        print(check(" ".join(sys.argv[1:]), Path(scratch)))
