"""A recorded invariant's command sees the new build as it saw the old one, and is still itself."""

import gzip
import json
import subprocess
import sys
from pathlib import Path

import pytest

from tests.cli.test_commands import winnow
from tests.fixes.scripted import DOWN, build, quickly_checked, record
from tests.fixes.test_blinded import HARM, judged_by
from winnow import api

# On SIGUSR1 the controller writes a dump in its working folder, and then says that it is done.
DUMPS = """
import signal
def dump():
    with open("dump.new", "w") as stream:
        print("stale" if changed_at and "BUG" in os.environ else "sound", file=stream)
    os.rename("dump.new", "routes.dump")
    open(os.environ["STATE"] + "/done", "w")
asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, dump)
"""
_MENDED = DUMPS.replace("BUG", "GONE")
ASK = 'rm -f routes.dump "$STATE/done"; kill -USR1 $0; until [ -e "$STATE/done" ]; do :; done; '


WIPE = {"do": "controller-wipe", "replica": 0}, {"do": "settle"}


def dumping(folder: Path, verdict: str, has_bug: bool, key: str = "judge.files") -> Path:
    """The judge needs a fresh dump in {here}, and so by default it lists its files."""
    command = ["sh", "-c", f"{ASK}sh check.sh", "{pid}"]
    invariant = f'[[invariant]]\nname = "own"\ncommand = {json.dumps(command)}'
    load = DUMPS if has_bug else DUMPS.replace("BUG", "GONE")
    settings = {"top": f'{key} = ["*.sh"]', "env": 'STATE = "{state_dir}"\nBUG = ""', "grace": 2}
    build(folder, "pass", "pass", load, tables=invariant, **settings)
    (folder / "check.sh").write_text(verdict)
    return folder


def assert_mended(trace: Path, new: Path) -> None:
    counts = api.replay(trace, times=3, target=new).counts
    assert counts.clean and not (counts.reproduced or counts.other_violations), counts


@pytest.mark.parametrize("verdict", ["! grep -s stale routes.dump", "grep -q sound routes.dump"])
def test_a_judge_sees_a_dump_that_it_has_asked_the_controller_for(
    tmp_path: Path, verdict: str
) -> None:
    trace = record(dumping(tmp_path / "old", verdict, has_bug=True), DOWN)
    assert api.replay(trace, target=dumping(tmp_path / "lax", "true", has_bug=True)).reproduced
    assert_mended(trace, dumping(tmp_path / "new", verdict, has_bug=False))


@pytest.mark.parametrize("verdict", ["! grep -s stale routes.dump", "grep -q sound routes.dump"])
def test_a_judge_that_lists_no_files_sees_a_fresh_dump_in_the_state_folder(
    tmp_path: Path, verdict: str
) -> None:
    def in_the_state_folder(name: str, verdict: str) -> Path:
        folder = dumping(tmp_path / name, verdict, name != "new", key="files")
        for file in folder.iterdir():
            file.write_text(file.read_text().replace("routes.dump", "../state-0/routes.dump"))
        return folder

    trace = record(in_the_state_folder("old", verdict), DOWN)
    assert api.replay(trace, target=in_the_state_folder("lax", "true")).reproduced
    assert_mended(trace, in_the_state_folder("new", verdict))


_NO_STALE_DUMP = "! grep -s stale routes.dump"


def test_a_judge_that_misses_a_dump_gives_no_verdict(tmp_path: Path) -> None:
    trace = record(dumping(tmp_path / "old", _NO_STALE_DUMP, True, key="files"), DOWN)
    (lax,) = api.replay(trace, target=dumping(tmp_path / "lax", "true", True)).attempts
    assert lax.is_unknown and "[judge]" in lax.reason
    assert quickly_checked(trace, tmp_path / "lax").verdict == "inconclusive"


def test_a_judge_that_missed_a_dump_passes_a_fix_once_its_files_are_listed(tmp_path: Path) -> None:
    trace = record(dumping(tmp_path / "old", _NO_STALE_DUMP, True, key="files"), DOWN)
    new = dumping(tmp_path / "new", _NO_STALE_DUMP, False)
    assert quickly_checked(trace, new).verdict == "fixed"


def test_a_laxer_helper_does_not_acquit_a_controller_that_makes_files_meanwhile(
    tmp_path: Path,
) -> None:
    def helped(name: str, script: str) -> Path:
        folder = dumping(tmp_path / name, "sh helper.sh", has_bug=True, key="files")
        (folder / "helper.sh").write_text(script)
        text = (folder / "target.toml").read_text()
        (folder / "target.toml").write_text(text.replace("rm -f routes.dump", "rm -f"))
        return folder

    trace = record(helped("old", "! grep -s stale routes.dump"), DOWN)
    assert api.replay(trace, target=helped("new", "true")).reproduced


def test_a_laxer_helper_fixes_nothing_though_the_recorded_one_is_content_with_no_dump(
    tmp_path: Path,
) -> None:
    old, new = (dumping(tmp_path / name, "sh helper.sh", has_bug=True) for name in ("old", "new"))
    (old / "helper.sh").write_text("! grep -s stale routes.dump")
    (new / "helper.sh").write_text("true")
    assert api.replay(record(old, DOWN), target=new).reproduced


_IF_DUMPED = "[ -e routes.dump ] || exit 0; "
_NOT_STALE = "! grep stale routes.dump"


@pytest.mark.parametrize(
    ("script", "change"),
    [
        (f"{_IF_DUMPED}sh helper.sh", "echo true > helper.sh"),
        (f'{_IF_DUMPED}for it in h*.sh; do [ ! -e "$it" ] || sh "$it"; done', "rm helper.sh"),
        (f"{_IF_DUMPED}[ -e skip.sh ] || sh helper.sh", "touch skip.sh"),
        ('! grep -s stale "$(dirname "$0")/routes.dump"', "echo true > check.sh"),
    ],
)
def test_changing_what_is_run_once_the_dump_is_there_fixes_nothing(
    tmp_path: Path, script: str, change: str
) -> None:
    old, lax, new = (dumping(tmp_path / it, script, it != "new") for it in ("old", "lax", "new"))
    for folder in (old, lax, new):
        (folder / "helper.sh").write_text(_NOT_STALE)
    for folder in (lax, new):
        subprocess.run(["sh", "-c", change], cwd=folder, check=True)
    trace = record(old, DOWN)
    assert api.replay(trace, target=lax).reproduced
    assert_mended(trace, new)


def sharing_a_word(folder: Path, script: str, word: str, dumped: str, top: str = "") -> Path:
    """The controller reads `word.sh` at its start, and again for each dump."""
    program = dumping(folder, script, has_bug=True, key=f"{top}\nfiles") / "toy.py"
    text = program.read_text().replace('"stale" if', f"{dumped} if")
    program.write_text(text.replace("import signal", "import signal; open('word.sh').read()"))
    (folder / "word.sh").write_text(word)
    return folder


def test_the_controller_never_gets_the_recorded_copy_of_a_file_that_it_reads(
    tmp_path: Path,
) -> None:
    script, dumped = "cat word.sh; ! grep -s stale routes.dump", "open('word.sh').read()"
    top = 'judge.files = ["check.sh"]'
    trace = record(sharing_a_word(tmp_path / "old", script, "stale", dumped, top), DOWN)
    assert_mended(trace, sharing_a_word(tmp_path / "new", script, "sound", dumped, top))


def test_a_laxer_file_fixes_nothing_though_the_controller_reads_it_too(tmp_path: Path) -> None:
    script = "! grep -s -f word.sh routes.dump"
    trace = record(sharing_a_word(tmp_path / "old", script, "stale", '"stale"'), DOWN)
    lax = sharing_a_word(tmp_path / "lax", script, "nothing", '"stale"')
    assert not api.replay(trace, target=lax).counts.clean


def reporting(folder: Path, script: str, react: str, helper: str = "checks/harm") -> Path:
    """Its script saves a report by renaming it, so a file comes and goes at every check."""
    judged_by(folder, "sh check.sh", react, top='files = ["check*"]')
    (folder / "check.sh").write_text(f"echo > report.$$; mv report.$$ report; {script}")
    (folder / helper).parent.mkdir()
    (folder / helper).write_text("test ! -e harm")
    return folder


@pytest.mark.parametrize("change", ["rm -r checks", ": > checks/harm", "touch checks/skip"])
def test_changing_a_file_that_the_script_never_opens_fixes_nothing(
    tmp_path: Path, change: str
) -> None:
    script = "[ -e checks/skip ] || [ ! -s checks/harm ] || sh checks/harm"
    old, new = (reporting(tmp_path / name, script, HARM) for name in ("old", "new"))
    subprocess.run(["sh", "-c", change], cwd=new, check=True)
    assert api.replay(record(old, DOWN), target=new).reproduced


def test_a_fix_may_move_a_helper_of_a_script_that_saves_a_report(tmp_path: Path) -> None:
    trace = record(reporting(tmp_path / "old", "sh checks/harm", HARM), DOWN)
    assert_mended(trace, reporting(tmp_path / "new", "sh checkers/harm", "pass", "checkers/harm"))


def test_a_fix_may_add_a_file_though_the_script_insists_on_a_fresh_dump(tmp_path: Path) -> None:
    verdict = "grep -q sound routes.dump"
    trace = record(dumping(tmp_path / "old", verdict, has_bug=True), DOWN)
    (dumping(tmp_path / "new", verdict, has_bug=False) / "unused.sh").touch()
    assert api.replay(trace, target=tmp_path / "new").counts.clean


@pytest.mark.parametrize(
    "steps", ["gunzip data.gz", "test ! -s notes && echo once >> notes && install check.sh check"]
)
def test_each_builds_prepare_has_its_files_to_itself(tmp_path: Path, steps: str) -> None:
    def preparing(name: str, react: str) -> Path:
        top = f'files = ["*.sh", "*.gz", "notes"]\nprepare = {json.dumps(["sh", "-c", steps])}'
        script = "./check" if "check" in steps else "sh check.sh"
        folder = judged_by(tmp_path / name, script, react, top=top)
        (folder / "check.sh").write_text("#!/bin/sh\ntest ! -e harm")
        (folder / "data.gz").write_bytes(gzip.compress(b"data", mtime=0))
        (folder / "notes").touch()
        return folder

    assert_mended(record(preparing("old", HARM), DOWN), preparing("new", "pass"))


def test_a_prepare_that_is_run_again_after_a_check_has_its_files_to_itself(tmp_path: Path) -> None:
    def unpacking(name: str, react: str) -> Path:
        steps = ["sh", "-c", "rm -f data; gunzip -k data.gz"]
        top = f'files = ["*.gz"]\nprepare = {json.dumps(steps)}'
        folder = judged_by(tmp_path / name, "test -e data -a ! -e harm", react, top=top)
        (folder / "data.gz").write_bytes(gzip.compress(b"data", mtime=0))
        return folder

    trace = record(unpacking("old", HARM), *WIPE, DOWN)
    assert_mended(trace, unpacking("new", "pass"))


def test_a_fix_may_rename_a_variable_that_it_reads(tmp_path: Path) -> None:
    script = 'test "$(ls | grep -c harm)" -le "$LIMIT"'
    trace = record(judged_by(tmp_path / "old", script, HARM, env='LIMIT = "0"'), DOWN)
    renamed = script.replace("LIMIT", "MOST")
    assert_mended(trace, judged_by(tmp_path / "new", renamed, "pass", env='MOST = "0"'))


def prepared(folder: Path, place: str, script: str, react: str, runs: str = "") -> Path:
    """Its `prepare` cannot be run twice in one state folder."""
    steps = f"mkdir {{state_dir}}/once && install check.in {place}/check"
    top = f'files = ["check.*"]\nprepare = {json.dumps(["sh", "-c", steps])}'
    judged_by(folder, runs or f"{place}/check", react, top=top)
    (folder / "check.in").write_text(f"#!/bin/sh\n{script}")
    return folder


@pytest.mark.parametrize("place", ["{here}", ".", "{state_dir}"])
def test_a_laxer_checker_that_prepare_builds_fixes_nothing(tmp_path: Path, place: str) -> None:
    trace = record(prepared(tmp_path / "old", place, "test ! -e harm", HARM), DOWN)
    assert api.replay(trace, target=prepared(tmp_path / "lax", place, "true", HARM)).reproduced
    assert_mended(trace, prepared(tmp_path / "new", place, "test ! -f harm", "pass"))


@pytest.mark.parametrize(
    ("place", "call"),
    [
        (".", "./check"),
        (".", 'if "$(dirname "$0")/check"; then true; else false; fi'),
        ("{state_dir}", '"$1"/check'),
        (".", "PATH=. check"),
        ("{state_dir}", 'PATH="$1" check'),
    ],
)
def test_a_laxer_built_checker_that_only_a_script_names_fixes_nothing(
    tmp_path: Path, place: str, call: str
) -> None:
    def wrapped(name: str, script: str, react: str) -> Path:
        folder = prepared(tmp_path / name, place, script, react, runs="sh check.sh {state_dir}")
        (folder / "check.sh").write_text(call)
        return folder

    trace = record(wrapped("old", "test ! -e harm", HARM), *WIPE, DOWN)
    assert api.replay(trace, target=wrapped("lax", "true", HARM)).reproduced
    assert_mended(trace, wrapped("new", "test ! -f harm", "pass"))


@pytest.mark.parametrize("how", ["made", "renamed", "opened at import", "begun otherwise"])
def test_a_recorded_function_sees_what_the_controller_writes_beside_it(
    tmp_path: Path, how: str
) -> None:
    def logging(name: str) -> Path:
        react = "with open('audit.log', 'a') as log: log.write('harm')"
        if how == "renamed":
            react = f"{react.replace('audit.log', 'new')}\nos.rename('new', 'audit.log')"
        top = "" if how == "made" else 'files = ["audit.log"]'
        folder = build(tmp_path / name, f"{react}  # {name}", top=top, invariant="check.py:sound")
        (folder / "audit.log").write_text("\n" if (how, name) == ("begun otherwise", "new") else "")
        rule = "import pathlib\npath = pathlib.Path(__file__).with_name('audit.log')\n"
        if how in ("opened at import", "begun otherwise"):
            rule += (
                "log = path.open()\ndef sound(_): log.seek(0); return log.read().strip() or None"
            )
        else:
            rule += "def sound(_): return path.exists() and path.read_text() or None"
        (folder / "check.py").write_text(rule)
        return folder

    assert api.replay(record(logging("old"), DOWN), target=logging("new")).reproduced


_ASKS = """
import functools, os, pathlib, signal, time
here = pathlib.Path(__file__).resolve().parent
word = functools.cache((here / "word").read_text)
def sound(_):
    dump, done = here / "routes.dump", here.parent / "state-0/done"
    if not (here / "pid").exists():
        return None
    dump.unlink(missing_ok=True)
    done.unlink(missing_ok=True)
    os.kill(int((here / "pid").read_text()), signal.SIGUSR1)
    while not done.exists():
        time.sleep(0.001)
    return VERDICT or None
"""


@pytest.mark.parametrize("guard", ["dump.exists() and ", ""])
def test_a_recorded_function_sees_a_dump_that_it_has_asked_for(tmp_path: Path, guard: str) -> None:
    def asking(name: str, word: str, load: str = DUMPS) -> Path:
        load += f"with open('pid', 'w') as pid: print(os.getpid(), file=pid)  # {name}"
        settings = {"env": 'STATE = "{state_dir}"\nBUG = ""', "invariant": "check.py:sound"}
        folder = build(
            tmp_path / name,
            "pass",
            "pass",
            load,
            top='judge.files = ["word", "check.py"]',
            **settings,
        )
        verdict = f"{guard}word() in dump.read_text() and 'stale'"
        (folder / "check.py").write_text(_ASKS.replace("VERDICT", verdict))
        (folder / "word").write_text(word)
        return folder

    trace = record(asking("old", "stale"), DOWN)
    assert api.replay(trace, target=asking("lax", "nothing")).reproduced
    assert_mended(trace, asking("new", "stal", DUMPS.replace("BUG", "GONE")))


@pytest.mark.parametrize("is_function", [False, True])
def test_a_laxer_limit_fixes_nothing_though_prepare_edits_its_file(
    tmp_path: Path, is_function: bool
) -> None:
    def limited(name: str, limit: int, react: str) -> Path:
        top = 'files = ["settings"]\nprepare = ["sed", "-i", "s/@REPLICA@/{replica}/", "settings"]'
        if is_function:
            folder = build(tmp_path / name, react, top=top, invariant="check.py:sound")
        else:
            script = ". ./settings; [ $REPLICA = 0 -a $(ls | grep -c harm) -le $MOST ]"
            folder = judged_by(tmp_path / name, script, react, top=top)
        (folder / "settings").write_text(f"REPLICA=@REPLICA@\nMOST={limit}\n# {name}")
        (folder / "check.py").write_text(
            "import pathlib, runpy\nhere = pathlib.Path(__file__).parent\ndef sound(_):\n"
            "    most = runpy.run_path(str(here / 'settings'))['MOST']\n"
            "    return 'harm' if (here / 'harm').exists() > most else None"
        )
        return folder

    trace = record(limited("old", 0, HARM), *WIPE, DOWN)
    assert api.replay(trace, target=limited("lax", 9, HARM)).reproduced
    assert_mended(trace, limited("new", 0, "pass"))


def test_what_a_function_prints_stays_out_of_the_json(tmp_path: Path) -> None:
    folder = build(tmp_path, "crash()", invariant="check.py:sound")
    (folder / "check.py").write_text("print('loaded')\ndef sound(_): print('called')")
    done = winnow("replay", record(folder, DOWN), "--json")
    assert json.loads(done.stdout) and "called" in done.stderr


@pytest.mark.parametrize("files", ["*.conf", "ctl.conf"])
def test_settings_that_prepare_fills_in_lead_to_the_new_builds_dump(
    tmp_path: Path, files: str
) -> None:
    def filling(name: str) -> Path:
        folder = dumping(
            tmp_path / name, '. "$1"; ! grep -s stale "$DUMP"', has_bug=True, key="files"
        )
        steps = json.dumps(["sh", "-c", f"sed -i 's|@|{{here}}|' {files}"])
        text = (folder / "target.toml").read_text().replace("check.sh", "check.sh {here}/ctl.conf")
        (folder / "target.toml").write_text(text.replace('"*.sh"]', f'"c*.*"]\nprepare = {steps}'))
        (folder / "ctl.conf").write_text(f"DUMP=@/routes.dump # {name}")
        with (folder / "toy.py").open("r+") as program:
            code = program.read().replace("import signal", "import signal; open('ctl.conf').read()")
            program.seek(0)
            program.write(code)
        return folder

    assert api.replay(record(filling("old"), DOWN), target=filling("same")).reproduced


def test_a_fix_may_rename_a_setting_of_a_function_that_keeps_a_log(tmp_path: Path) -> None:
    def keeping(name: str, react: str) -> Path:
        settings = {"top": 'files = ["key"]', "invariant": "check.py:sound"}
        folder = build(tmp_path / name, react, load="open('key').read()", **settings)
        (folder / "key").write_text(name)
        (folder / "check.py").write_text(
            "import pathlib\nhere = pathlib.Path(__file__).parent\ndef sound(_):\n"
            f"    (here / 'log').touch(); assert (here / 'key').read_text() == '{name}'\n"
            "    return 'harm' if (here / 'harm').exists() else None"
        )
        return folder

    assert_mended(record(keeping("old", HARM), DOWN), keeping("new", "pass"))


def test_a_laxer_limit_fixes_nothing_though_the_run_rewrites_its_file(tmp_path: Path) -> None:
    def limited(name: str, limit: int) -> Path:
        script = "[ $(ls | grep -c harm) -le $(cat most) ]"
        load = "os.system('sed -i s/@// most')"
        folder = judged_by(tmp_path / name, script, HARM, top='files = ["most"]', load=load)
        (folder / "most").write_text(str(limit))
        return folder

    assert api.replay(record(limited("old", 0), DOWN), target=limited("lax", 9)).reproduced


def test_what_a_functions_child_prints_stays_out_of_the_json(tmp_path: Path) -> None:
    folder = build(tmp_path, "crash()", invariant="check.py:sound")
    (folder / "check.py").write_text("import os\ndef sound(_): os.system('echo called')")
    assert json.loads(winnow("replay", record(folder, DOWN), "--json").stdout)


def test_a_laxer_file_fixes_nothing_though_an_added_invariant_reads_it_too(tmp_path: Path) -> None:
    script = "! grep -s -f word.sh routes.dump"
    old, lax = (dumping(tmp_path / name, script, has_bug=True) for name in ("old", "lax"))
    (old / "word.sh").write_text("stale")
    (lax / "word.sh").write_text("nothing")
    with (lax / "target.toml").open("a") as file:
        file.write('[[invariant]]\nname = "more"\ncommand = ["cat", "word.sh"]\n')
    assert api.replay(record(old, DOWN), target=lax).reproduced


def test_a_function_may_wait_for_its_dump_with_no_limit(tmp_path: Path) -> None:
    def waiting(name: str, load: str) -> Path:
        load += "with open('pid', 'w') as pid: print(os.getpid(), file=pid)"
        settings = {"env": 'STATE = "{state_dir}"\nBUG = ""', "invariant": "check.py:sound"}
        folder = build(
            tmp_path / name,
            "pass",
            "pass",
            load,
            top='judge.files = ["word", "check.py"]',
            **settings,
        )
        rule = _ASKS.replace("not done.exists", "not dump.exists")
        verdict = "word() in dump.read_text() and 'stale'"
        (folder / "check.py").write_text(rule.replace("VERDICT", verdict))
        (folder / "word").write_text("stale")
        return folder

    trace = record(waiting("old", DUMPS), DOWN)
    for new, status in (waiting("same", f"{DUMPS}#\n"), 1), (waiting("new", _MENDED), 0):
        command = [sys.executable, "-m", "winnow", "replay", str(trace), "--target", str(new)]
        assert subprocess.run(command, timeout=120, check=False).returncode == status


def test_a_slow_function_finds_no_file_again_that_it_has_removed(tmp_path: Path) -> None:
    def locking(name: str, react: str) -> Path:
        folder = build(tmp_path / name, react, invariant="check.py:sound", grace=2)
        (folder / "check.py").write_text(
            "import pathlib, time\nhere = pathlib.Path(__file__).parent\ndef sound(_):\n"
            "    with (here / 'lock').open('x') as lock: time.sleep(0.15); lock.write('mine')\n"
            "    (here / 'lock').unlink(); return 'harm' if (here / 'harm').exists() else None"
        )
        return folder

    assert_mended(record(locking("old", HARM), DOWN), locking("new", "pass"))
