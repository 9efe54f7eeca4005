"""Has Spin check epochs.pml in every state within some bounds, and with each rule taken out.

For wider bounds:

    python -m tests.farm.storage.ledger.test_model VOTERS=6 WRITES=1 BAD_DISKS=2 TRIES=2
"""

import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

MODEL = Path(__file__).with_name("epochs.pml")
BOUNDS = (
    *("WRITES", "BAD_DISKS", "TRIES", "WORDS", "REVERTS", "SHORT_REVERTS", "LONG_REVERTS"),
    *("HANGS", "UNFIT", "LOST", "UPGRADE"),
)
SWITCHES = (
    *("SLOW_RETURNS", "SLOW_FENCES", "LATE_CRASHES", "LATE_FAULTS", "ONLY_EMPTY"),
    *("GROWTH", "REPLACEMENT", "MOVES", "QUICK_TRIES"),
)

# Crashes are not limited unless CRASHES is given. The larger checks have them in this cheaper form.
LATE_CRASHES = "CRASHES=0 LATE_CRASHES=1"
RETURNS = "VOTERS=6 WRITES=2 BAD_DISKS=2 SLOW_RETURNS=1"
NEW_EPOCHS = "VOTERS=6 WRITES=1 BAD_DISKS=2 TRIES=1"
FIVE = "VOTERS=5 UPGRADE=1 WRITES=1 BAD_DISKS=2 TRIES=1"
UNFIT_STORES = f"{FIVE} UNFIT=1 SLOW_FENCES=1"
WORDS = f"VOTERS=6 WRITES=1 BAD_DISKS=1 TRIES=1 WORDS=1 {LATE_CRASHES}"
REVERTS = f"VOTERS=6 WRITES=2 REVERTS=1 TRIES=1 {LATE_CRASHES}"
A_REVERT_BESIDE_EMPTY_DISKS = f"{NEW_EPOCHS} REVERTS=1 ONLY_EMPTY=1 {LATE_CRASHES}"
A_SHORT_REVERT = "VOTERS=6 WRITES=1 SHORT_REVERTS=1 BAD_DISKS=1 TRIES=1 LATE_FAULTS=1 CRASHES=0"
LONG_REVERTS = f"{NEW_EPOCHS} LONG_REVERTS=1 {LATE_CRASHES}"
RETURNS_AFTER_A_REVERT = f"{RETURNS} LONG_REVERTS=1"
REVERTS_OF_FIVE = f"VOTERS=5 WRITES=2 REVERTS=1 BAD_DISKS=1 TRIES=1 {LATE_CRASHES}"
# With three acknowledgements a revert can undo a write, which must then be found on some disk.
UNDONE_WRITES = "VOTERS=5 UPGRADE=1 WRITES=2 REVERTS=1 ONLY_SETTING_ASIDE"
GROWTH = f"VOTERS=5 UPGRADE=1 GROWTH=1 WRITES=1 BAD_DISKS=2 TRIES=1 {LATE_CRASHES}"
REPLACEMENT = f"VOTERS=6 REPLACEMENT=1 WRITES=1 BAD_DISKS=2 TRIES=1 {LATE_CRASHES}"
A_MOVE = f"{REPLACEMENT} MOVES=1"
TWO_REPLACEMENTS = f"VOTERS=6 REPLACEMENT=2 BAD_DISKS=2 TRIES=3 QUICK_TRIES=1 {LATE_CRASHES}"
# Only an unfit store has saved a list without a copy of the ledger that names it too.
A_LIST_SAVED_ALONE = f"{TWO_REPLACEMENTS} UNFIT=1"
AFTER_HANGS = "VOTERS=6 WRITES=1 BAD_DISKS=1 HANGS=1 LOST=1 PROGRESS"
AFTER_FAILED_STARTS = "VOTERS=6 TRIES=1 LOST=2 PROGRESS"
AFTER_BAD_DISKS = "VOTERS=6 WRITES=1 BAD_DISKS=2 LONG_REVERTS=1 HANGS=1 PROGRESS"
AFTER_FAILED_STARTS_OF_FIVE = "VOTERS=5 WRITES=1 BAD_DISKS=1 TRIES=1 PROGRESS"
AFTER_WORDS = "VOTERS=5 WRITES=1 TRIES=1 WORDS=1 PROGRESS"

A_LOSS, A_STANDSTILL = "assertion violated", "acceptance cycle"

pytestmark = pytest.mark.skipif(
    not (shutil.which("spin") and shutil.which("gcc")), reason="needs spin and gcc"
)


def check(settings: str, folder: Path) -> str:
    """What Spin's verifier prints."""
    given = {each.partition("=")[0] for each in settings.split()}
    defaults = [f"{bound}=0" for bound in (*BOUNDS, *SWITCHES) if bound not in given]
    definitions = [f"-D{each}" for each in (*defaults, *settings.split())]
    is_about_progress = "PROGRESS" in settings
    # The sorting of the stores is beyond Spin's own reduction of the states.
    options = ["-O2", "-w", "-DNOREDUCE"]
    # To store states unpacked is quicker, but leaves no room for the marks of a search for cycles.
    options += [] if is_about_progress else ["-DSAFETY", "-DNOCOMP"]
    shutil.copy(MODEL, folder)
    subprocess.run(["spin", *definitions, "-a", MODEL.name], cwd=folder, check=True)
    subprocess.run(["gcc", *options, "-o", "pan", "pan.c"], cwd=folder, check=True)
    search = ["./pan", "-n", "-m100000", *(["-a"] if is_about_progress else [])]
    return subprocess.run(search, cwd=folder, capture_output=True, text=True, check=True).stdout


@pytest.mark.parametrize(
    "settings",
    [
        *(RETURNS, NEW_EPOCHS, FIVE, WORDS, REVERTS, REVERTS_OF_FIVE, GROWTH, REPLACEMENT),
        *(TWO_REPLACEMENTS, UNFIT_STORES, AFTER_HANGS, AFTER_FAILED_STARTS, AFTER_WORDS),
        *(UNDONE_WRITES, LONG_REVERTS, RETURNS_AFTER_A_REVERT, A_LIST_SAVED_ALONE),
        *(AFTER_BAD_DISKS, AFTER_FAILED_STARTS_OF_FIVE, A_REVERT_BESIDE_EMPTY_DISKS, A_MOVE),
        A_SHORT_REVERT,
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
        ("HOLDING", REVERTS, A_LOSS),
        ("WITNESSES", LONG_REVERTS, A_LOSS),
        ("LEAVING_AFTER_A_STANDSTILL", LONG_REVERTS, A_LOSS),
        ("DOUBTING_STRANGERS", LONG_REVERTS, A_LOSS),
        ("DOUBT", NEW_EPOCHS, A_LOSS),
        ("COUNTING_THE_EMPTY_AS_ABSENT", A_REVERT_BESIDE_EMPTY_DISKS, A_LOSS),
        ("THE_FIFTH", A_SHORT_REVERT, A_LOSS),
        ("SETTLING", A_SHORT_REVERT, A_LOSS),
        ("NAMING_IN_BATCHES", A_SHORT_REVERT, A_LOSS),
        ("DISCOUNTING_THE_LEFT_OUT", A_SHORT_REVERT, A_LOSS),
        ("ASKING_THE_UNFIT", UNFIT_STORES, A_LOSS),
        ("THE_LEAST_VERSION", RETURNS, A_LOSS),
        ("THE_TOKEN", UNFIT_STORES, A_LOSS),
        ("STOPPING_AT_THE_FENCE", NEW_EPOCHS, A_LOSS),
        ("RESERVING", "VOTERS=5 WRITES=1 TRIES=3 CRASHES=0", A_LOSS),
        ("SETTING_ASIDE", UNDONE_WRITES, A_LOSS),
        ("THE_FOURTH_OF_FIVE", "VOTERS=5 WRITES=1 REVERTS=1", A_LOSS),
        ("PROOF_FOR_A_MAJORITY", FIVE, A_LOSS),
        ("THE_OLD_QUORUM", GROWTH, A_LOSS),
        ("THE_RECORD_OF_MEMBERS", A_LIST_SAVED_ALONE, A_LOSS),
        ("IDENTITIES", REPLACEMENT.replace("VOTERS=6", "VOTERS=5"), A_LOSS),
        ("IDENTITIES", A_MOVE.replace("VOTERS=6", "VOTERS=5"), A_LOSS),
        ("COUNTING_OLD_MACHINES", TWO_REPLACEMENTS, A_LOSS),
        ("GIVING_UP", AFTER_FAILED_STARTS, A_STANDSTILL),
        ("THE_WATCHDOG", AFTER_HANGS, A_STANDSTILL),
        ("LEAVING_AN_OLD_EPOCH", AFTER_WORDS, A_STANDSTILL),
    ],
)
def test_each_rule_is_needed(rule: str, settings: str, harm: str, tmp_path: Path) -> None:
    assert f"pan:1: {harm}" in check(f"{settings} WITHOUT_{rule}", tmp_path)


@pytest.mark.parametrize(
    "settings",
    [
        "VOTERS=6 WRITES=1 REVERTS=1 BAD_DISKS=1 TRIES=1 CRASHES=0",
        "VOTERS=6 WRITES=1 SHORT_REVERTS=2 TRIES=1 LATE_FAULTS=1 CRASHES=0",
        "VOTERS=6 WRITES=1 BAD_DISKS=3 TRIES=1 CRASHES=0",
    ],
)
def test_one_fault_more_than_is_promised_can_lose_a_write(settings: str, tmp_path: Path) -> None:
    assert f"pan:1: {A_LOSS}" in check(settings, tmp_path)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        print(check(" ".join(sys.argv[1:]), Path(scratch)))
