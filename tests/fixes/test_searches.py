"""A bug that is now a small step away from its result is still there."""

import json
from pathlib import Path

import pytest

from tests.cli.test_commands import winnow
from tests.fixes.scripted import DOWN, build, minimized, record
from winnow.trace.file import read_trace


def _verdict(result: Path, new: Path) -> str:
    done = winnow("fixed", result, "--target", new, "--confidence", "0.5", "--json")
    return str(json.loads(done.stdout)["verdict"])


@pytest.fixture(scope="module")
def result(tmp_path_factory: pytest.TempPathFactory) -> Path:
    return minimized(record(build(tmp_path_factory.mktemp("old"), "crash()"), DOWN))


def test_a_crash_that_has_moved_to_a_switch_which_the_result_lacks_is_not_fixed(
    result: Path, tmp_path: Path
) -> None:
    source = build(tmp_path, "crash()") / "toy.py"
    other = max(read_trace(result).header.topology.switches) + 1
    source.write_text(source.read_text().replace("switches.get(1)", f"switches.get({other})"))
    assert _verdict(result, tmp_path) == "still-there"


@pytest.mark.parametrize(
    "react",
    ["if len(changed_at) == 3: crash()", "if time.monotonic() - sys.began > 100: crash()"],
    ids=["at the link's second failure", "after 100 s of uptime"],
)
def test_a_crash_that_now_comes_later_is_not_fixed(
    result: Path, tmp_path: Path, react: str
) -> None:
    new = build(tmp_path, react, "sys.began = time.monotonic()")
    assert _verdict(result, new) == "still-there"


def test_a_true_fix_passes_though_it_takes_no_other_switches_than_its_own(
    result: Path, tmp_path: Path
) -> None:
    own = set(read_trace(result).header.topology.switches)
    strict = f"if switches.keys() - {own}: crash('LookupError: not in the configuration')"
    assert _verdict(result, build(tmp_path, strict)) == "fixed"
