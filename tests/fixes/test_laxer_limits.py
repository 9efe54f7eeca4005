"""A limit stays the recording's, although `prepare` makes its file or the run rewrites that."""

import json
from pathlib import Path

import pytest

from tests.fixes.scripted import DOWN, build, record
from tests.fixes.test_blinded import HARM, judged_by
from tests.fixes.test_recorded_judges import WIPE, assert_mended, dumping
from winnow import api

_SETTLE = {"do": "settle"}
_WITHIN = "[ $(ls | grep -c harm) -le $MOST ]"


def limited(folder: Path, most: int, react: str, prepare: str, reads: str, load: str) -> Path:
    top = f'files = ["*.conf"]\nprepare = {json.dumps(["sh", "-c", prepare])}'
    folder = judged_by(folder, f"{reads} && {_WITHIN}", react, top=top, load=load)
    (folder / "ctl.conf").write_text(f"WHERE=@ MOST={most} # {folder.name}\n")
    (folder / "limits.conf").write_text(f"MOST={most}\n")
    return folder


_RANDOM_KEY = "od -N8 /dev/urandom > key; cp key {state_dir}/theirs"
_HAS_KEY = "{ [ ! -e asked ] || cat {state_dir}/th* | cmp - key; }; touch asked"


@pytest.mark.parametrize(
    ("prepare", "reads", "load"),
    [
        ("true", ". ./ctl.conf", "os.system('sed -i s/@/1/ ctl.conf')"),
        ("true", ". ./ctl.conf", "os.system('echo PORT=1 >> ctl.conf')"),
        ("sed -i s/@/1/ *.conf", "echo > r.$$; mv r.$$ report; . ./ctl.conf", "pass"),
        ("sed -i s/@/1/ *.conf", ". ./ctl.conf && [ $WHERE = 1 ]", "pass"),
        ("sed -i 's|@|{here}|' ctl.conf", ". ./ctl.conf && . $WHERE/limits.conf", "pass"),
        ("echo WHERE={here} > made", ". ./made && . $WHERE/limits.conf", "pass"),
        (". ./limits.conf; echo MOST=$((2 * MOST)) > made", ". ./made", "pass"),
        ("cat lim* > {state_dir}/made", ". {state_dir}/made", "pass"),
        (f"cat lim* > made; {_RANDOM_KEY}", f". ./made; {_HAS_KEY}", "pass"),
    ],
)
def test_a_laxer_limit_fixes_nothing_however_it_gets_to_the_command(
    tmp_path: Path, prepare: str, reads: str, load: str
) -> None:
    old, lax, new = (
        limited(tmp_path / name, most, react, prepare, reads, load)
        for name, most, react in (("old", 0, HARM), ("lax", 9, HARM), ("new", 1, "pass"))
    )
    trace = record(old, *WIPE, DOWN)
    assert api.replay(trace, target=lax).reproduced
    assert api.replay(trace, target=new).counts.clean


def test_a_laxer_limit_in_the_command_of_prepare_fixes_nothing(tmp_path: Path) -> None:
    def making(name: str, most: int) -> Path:
        top = f'prepare = ["sh", "-c", "echo MOST={most} > made"]'
        return judged_by(tmp_path / name, f". ./made; {_WITHIN}", HARM, top=top)

    assert api.replay(record(making("old", 0), DOWN), target=making("lax", 9)).reproduced


def test_a_laxer_limit_fixes_nothing_though_a_function_keeps_what_it_has_read(
    tmp_path: Path,
) -> None:
    def keeping(name: str, most: int, react: str) -> Path:
        settings = {"top": 'files = ["most"]', "invariant": "check.py:sound"}
        folder = build(tmp_path / name, react, load="os.system('sed -i s/@// most')", **settings)
        (folder / "most").write_text(f"@ {most}")
        (folder / "check.py").write_text(
            "import functools, pathlib\nhere = pathlib.Path(__file__).parent\n"
            "most = functools.cache((here / 'most').read_text)\n"
            "def sound(_): return 'harm' if int(most()) < (here / 'harm').exists() else None"
        )
        return folder

    trace = record(keeping("old", 0, HARM), DOWN)
    assert api.replay(trace, target=keeping("lax", 9, HARM)).reproduced
    assert_mended(trace, keeping("new", 9, "pass"))


@pytest.mark.parametrize(
    "guard", ["", 'echo >> "$STATE/n"; [ $(wc -l < "$STATE/n") -gt 3 ] || exit 0; ']
)
def test_a_fix_may_change_a_rewritten_file_though_the_command_insists_on_a_dump(
    tmp_path: Path, guard: str
) -> None:
    def rewriting(name: str) -> Path:
        verdict = f"{guard}grep -q sound routes.dump"
        folder = dumping(
            tmp_path / name, verdict, has_bug=name == "old", key='judge.files = ["check.sh"]\nfiles'
        )
        program = (folder / "toy.py").read_text()
        edit = "import signal; os.system('sed -i s/@/1/ settings.sh')"
        (folder / "toy.py").write_text(program.replace("import signal", edit))
        (folder / "settings.sh").write_text(f"PORT=@ # {name}")
        return folder

    assert_mended(record(rewriting("old"), *3 * [_SETTLE], DOWN), rewriting("new"))


@pytest.mark.parametrize(
    ("prepare", "reads", "load"),
    [
        ("cat lim* > made", ". ./ma*", "pass"),
        ("(cat lim*; od -N8 /dev/urandom | sed s/^/#/) > made", ". ./made", "pass"),
        ("cat lim* > {state_dir}/made", ". {state_dir}/made", "os.system('cat ../state-0/made')"),
        ("mkdir ../once && cat lim* > made", ". ./made", "pass"),
    ],
)
def test_a_limit_that_prepare_generates_cannot_make_a_bug_look_fixed(
    tmp_path: Path, prepare: str, reads: str, load: str
) -> None:
    old, lax = (
        limited(tmp_path / name, most, HARM, prepare, reads, load)
        for name, most in (("old", 0), ("lax", 9))
    )
    assert not api.replay(record(old, DOWN), target=lax).counts.clean


def test_a_limit_that_the_controller_passes_on_is_the_judges_if_the_judge_lists_it(
    tmp_path: Path,
) -> None:
    """Without that list it is a setting of the controller's: see test_limits.py."""
    old, lax = (
        limited(tmp_path / name, most, HARM, "true", ". ./made", "os.system('cat lim* > made')")
        for name, most in (("old", 0), ("lax", 9))
    )
    (old / "target.toml").write_text(
        f'judge.files = ["limits.conf"]\n{(old / "target.toml").read_text()}'
    )
    assert api.replay(record(old, DOWN), target=lax).reproduced
