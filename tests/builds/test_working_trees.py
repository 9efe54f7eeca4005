"""A replay loses its verdict over later code, and not over a cache or a copy of the same code."""

import subprocess
import sys
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.testbed.toys import LINK_DOWN, run, toy
from winnow.trace.outcome import Reason, RunOutcome

_PYTHON = f"env -u PYTHONDONTWRITEBYTECODE -u PYTHONPYCACHEPREFIX '{sys.executable}' -S"


def _outcome_without_the_bug(folder: Path, before: str, script: str, change: str) -> RunOutcome:
    """Records the toy's crash, changes its machine, and runs it with the bug switched off. All
    scripts run in a folder that is no part of the build, and `script` does so within each run.
    """
    (library := folder / "library").mkdir()
    (library / "routes.py").write_text("HOPS = 1\n")
    (library / "spare.py").write_text("HOPS = 2\n")
    subprocess.run(["sh", "-ec", before], cwd=library, check=True)
    start = f'(cd {library}; {script}); [ -z "$BUG" ] || set -- timeout 3 "$@"; exec "$@"'
    target = replace(toy(), command=("sh", "-ec", start, "sh", *toy().command), env={"BUG": "on"})
    recorded = run(folder, target, LINK_DOWN | {"wait": 4})
    assert recorded.summary.violation
    subprocess.run(["sh", "-ec", change], cwd=library, check=True)
    return run(folder, replace(recorded.header.target, env={}), LINK_DOWN).summary.outcome


_INSTALL_AGAIN = "for each in *.py; do cp $each new; mv new $each; done"


@pytest.mark.parametrize("place", ["true", "mkdir .git"], ids=["a plain folder", "a repository"])
@pytest.mark.parametrize(
    ("flags", "change"),
    [("-B", "rm -r __pycache__"), ("", "touch -d tomorrow routes.py")],
    ids=["missing", "compiled anew"],
)
def test_other_bytecode_of_the_same_source_takes_no_verdict(
    tmp_path: Path, place: str, flags: str, change: str
) -> None:
    before = f"{place}; {_PYTHON} -c 'import routes'"
    script = f"{_PYTHON} {flags} -c 'import routes'"
    assert _outcome_without_the_bug(tmp_path, before, script, change).ending == "clean"


@pytest.mark.parametrize("change", ["echo HOPS = 30 > routes.py", "rm -r routes.py __pycache__"])
def test_a_change_is_noticed_though_each_run_reads_only_the_bytecode(
    tmp_path: Path, change: str
) -> None:
    script = f"{_PYTHON} -c 'import routes' 2> /dev/null || true"
    outcome = _outcome_without_the_bug(
        tmp_path, f"mkdir .git; {script}", script, f"{change}; {script}"
    )
    assert outcome.reason is Reason.LATER_CODE


@pytest.mark.parametrize("place", ["true", "mkdir .git"], ids=["a plain folder", "a repository"])
def test_a_later_install_of_the_same_code_takes_no_verdict_if_the_replay_reads_more_of_it(
    tmp_path: Path, place: str
) -> None:
    script = 'cat routes.py; [ -n "$BUG" ] || cat spare.py'
    assert _outcome_without_the_bug(tmp_path, place, script, _INSTALL_AGAIN).ending == "clean"


@pytest.mark.parametrize("place", ["true", "mkdir .git"], ids=["a plain folder", "a repository"])
def test_an_edit_is_noticed_though_only_the_replay_reads_that_file(
    tmp_path: Path, place: str
) -> None:
    script = 'cat routes.py; [ -n "$BUG" ] || cat spare.py'
    outcome = _outcome_without_the_bug(tmp_path, place, script, "echo HOPS = 3 > spare.py")
    assert outcome.reason is Reason.LATER_CODE


def test_data_that_a_run_saves_by_renaming_takes_no_verdict(tmp_path: Path) -> None:
    script = "echo $$ > state.new; mv state.new state; cat state routes.py"
    assert _outcome_without_the_bug(tmp_path, "mkdir .git", script, "true").ending == "clean"
