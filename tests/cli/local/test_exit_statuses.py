"""Status 1 means a violation and 0 a clean run. Trouble with a file is 2, with no traceback."""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.minimize.toy import cuts, failure, make_target, winnow
from winnow.fuzz.campaign import fuzz
from winnow.trace.file import read_trace
from winnow.trace.scenarios.kinds import FAULT_KINDS
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.generators import generate

WRONG_ARGUMENTS = [sys.executable, "-m", "winnow", "record"]
SOUND = "def react(switch):\n    pass"
INTERRUPTED_AFTER_A_FORK = """
from multiprocessing.process import BaseProcess
from winnow.cli.main import main
def start_and_be_interrupted(process, start=BaseProcess.start):
    start(process)
    raise KeyboardInterrupt
BaseProcess.start = start_and_be_interrupted
"""


def record_command(folder: Path, target: Path) -> list[str]:
    words = ["record", target, "-t", "ring:8", "-s", cuts(folder, 4)]
    return [sys.executable, "-m", "winnow", *map(str, words)]


def status_of_a_search(folder: Path, program: str, timeout_s: float | None = None) -> int:
    """Minimizes a toy's failure with `program`, which stands for the command `winnow`."""
    target = make_target(folder / "toy", "def react(switch):\n    assert switch != 7")
    words = ["minimize", str(failure(folder, target)), "-o", str(folder / "minimal.trace")]
    command = [sys.executable, "-c", program, *words]
    return subprocess.run(command, check=False, timeout=timeout_s).returncode


def test_a_clean_run_whose_log_is_on_a_full_disk_is_no_violation(tmp_path: Path) -> None:
    command = record_command(tmp_path, make_target(tmp_path / "toy", SOUND))
    with Path("/dev/full").open("w") as full:
        status = subprocess.run(command, stdout=full, stderr=full, check=False).returncode
    assert status == 2, "its result was lost, and 1 would say that a violation was seen"


@pytest.mark.parametrize("argument", ["'cannot read the policy'", "0"])
def test_an_invariant_that_exits_gives_no_verdict(argument: str, tmp_path: Path) -> None:
    target = make_target(tmp_path / "toy", SOUND, '"crash", "rules.py:holds"')
    (target / "rules.py").write_text(f"import sys\ndef holds(network):\n    sys.exit({argument})\n")
    status = subprocess.run(record_command(tmp_path, target), check=False).returncode
    assert status == 2, f"nothing was judged, and the command exited with {status}"


def test_a_violation_is_told_though_its_trace_cannot_be_written(tmp_path: Path) -> None:
    target = make_target(tmp_path / "toy", "def react(switch):\n    assert switch != 7")
    command = [*record_command(tmp_path, target), "-o", "/dev/full"]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert done.returncode in (1, 2) and "Traceback" not in done.stderr, (
        f"a full disk gave status {done.returncode}: {done.stderr.splitlines()[-1]}"
    )
    assert "AssertionError" in done.stdout + done.stderr, "the violation was never mentioned"


BAD_INPUTS = {
    "a-huge-number-in-a-scenario": (
        "cuts.jsonl",
        json.dumps({"do": "drop", "hex": "00", "offset": 2**64}),
    ),
    "a-huge-number-in-a-target": ("toy/target.toml", f"[fuzz]\ndrops_per_burst = {2**64}"),
    "a-value-too-long-for-the-environment": (
        "toy/target.toml",
        f'[env]\nA = "{200_000 * chr(120)}"',
    ),
}


@pytest.mark.parametrize("case", BAD_INPUTS)
def test_a_bad_file_is_no_internal_error(case: str, tmp_path: Path) -> None:
    command = record_command(tmp_path, make_target(tmp_path / "toy", SOUND))
    name, text = BAD_INPUTS[case]
    with (tmp_path / name).open("a") as file:
        file.write(f"\n{text}\n")
    command += ["-o", str(tmp_path / "run.trace")]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    assert done.returncode == 2, f"status {done.returncode}: {done.stderr.splitlines()[-1]}"


def test_a_recording_that_is_terminated_leaves_nothing_behind(tmp_path: Path) -> None:
    command = record_command(tmp_path, make_target(tmp_path / "toy", SOUND))
    (tmp_path / "cuts.jsonl").write_text('{"do": "settle", "wait": 60}')
    out = tmp_path / "out"
    out.mkdir()
    command += ["--real-time", "-o", str(out / "run.trace")]
    with subprocess.Popen(command, env=os.environ | {"TMPDIR": str(out)}) as run:
        while not list(out.glob("winnow-run-*/state-0")) and run.poll() is None:
            time.sleep(0.05)
        time.sleep(0.5)
        run.terminate()
    left = [each.name for each in out.iterdir()]
    assert not left, f"SIGTERM, as from `timeout`, left these: {left}"


@pytest.mark.parametrize(
    ("limit", "lowered"),
    [("blocks.MAX_UNPACKED_BYTES", 256 << 20), ("file.MAX_RECORDS", 10_000)],
)
def test_a_fuzz_run_that_fills_its_trace_ends_with_a_verdict_and_keeps_it(
    limit: str, lowered: int, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    size = 60_000 if "BYTES" in limit else 8
    code = f"""
        def react(switch):
            connection = next(each for each in reversed(names) if names[each] == switch)
            connection.sendall(message(3, bytes({size})) * 15)
    """
    only_links = {kind: 0.0 for kind in FAULT_KINDS if kind != "link-down"}
    target = replace(load_target(make_target(tmp_path / "toy", code)), fuzz_weights=only_links)
    monkeypatch.setattr(f"winnow.trace.{limit}", lowered)
    fuzz(target, generate("ring:8"), 1, 10**9, tmp_path / "run.trace")
    summary = read_trace(tmp_path / "run.trace").summary
    assert summary.violation is None
    assert any("no more room" in warning for warning in summary.warnings)


def test_a_violation_keeps_its_status_though_nothing_can_be_printed(tmp_path: Path) -> None:
    target = make_target(tmp_path / "toy", "def react(switch):\n    assert switch != 7")
    with Path("/dev/full").open("w") as full:
        for words, status in ((record_command(tmp_path, target), 1), (WRONG_ARGUMENTS, 2)):
            assert subprocess.run(words, stdout=full, stderr=full, check=False).returncode == status


@pytest.mark.parametrize(
    "words",
    [("-o", "x" * 300), ("-t", "x" * 300), ("--env", "A=\udcff")],
    ids=["output", "topology", "env"],
)
def test_a_bad_argument_is_no_internal_error(words: tuple[str, str], tmp_path: Path) -> None:
    command = [*record_command(tmp_path, make_target(tmp_path / "toy", SOUND)), *words]
    done = subprocess.run(command, capture_output=True, text=True, cwd=tmp_path, check=False)
    assert done.returncode == 2, done.stderr


def test_an_invariants_file_may_hold_a_dataclass(tmp_path: Path) -> None:
    target = make_target(tmp_path / "toy", SOUND, '"crash", "rules.py:holds"')
    (target / "rules.py").write_text(
        "from __future__ import annotations\nfrom dataclasses import dataclass\n"
        "@dataclass\nclass Rule:\n    port: int\ndef holds(network):\n    return 'no'\n"
    )
    assert winnow("record", target, "-t", "ring:8", "-s", cuts(tmp_path, 1))[0] == 1


@pytest.mark.parametrize(
    "words",
    [
        "replay --times 1000",
        "minimize -o minimal.trace",
        "fixed --target toy",
        "regress toy",
    ],
)
def test_a_replay_or_search_that_is_terminated_leaves_no_folder(words: str, tmp_path: Path) -> None:
    target = make_target(tmp_path / "toy", "def react(switch):\n    assert switch != 7")
    command = [sys.executable, "-m", "winnow", *words.split(), str(failure(tmp_path, target))]
    (scratch := tmp_path / "scratch").mkdir()
    with subprocess.Popen(command, cwd=tmp_path, env=os.environ | {"TMPDIR": str(scratch)}) as run:
        while not any("state-0" in folders for _, folders, _ in os.walk(scratch)):
            assert run.poll() is None
            time.sleep(0.01)
        run.terminate()
    assert run.returncode == 130
    assert not [each for each in scratch.iterdir() if not each.name.startswith("winnow-run-")]


@pytest.mark.parametrize("name", ["SIGINT", "SIGTERM"])
def test_a_search_ends_on_a_signal_that_comes_while_it_forks(name: str, tmp_path: Path) -> None:
    """Python drops what a hook of a fork raises, and the module `logging` has such hooks."""
    program = f"""if True:
        import os, signal
        from winnow.cli.main import main
        signal.signal(signal.SIGINT, signal.default_int_handler)
        unsent = [signal.{name}]
        os.register_at_fork(after_in_parent=lambda: unsent and signal.raise_signal(unsent.pop()))
        main()
    """
    assert status_of_a_search(tmp_path, program) == 130


def test_a_search_ends_on_a_signal_that_comes_just_after_it_has_forked(tmp_path: Path) -> None:
    assert status_of_a_search(tmp_path, INTERRUPTED_AFTER_A_FORK + "main()", timeout_s=60) == 130


def test_a_search_ends_though_a_second_signal_comes_while_it_waits_for_a_child(
    tmp_path: Path,
) -> None:
    program = f"""{INTERRUPTED_AFTER_A_FORK}if True:
        def be_interrupted_once(process, timeout=None, join=BaseProcess.join):
            BaseProcess.join = join
            raise KeyboardInterrupt
        BaseProcess.join = be_interrupted_once
        main()
    """
    assert status_of_a_search(tmp_path, program, timeout_s=10) == 130


def test_a_search_ends_though_a_second_signal_comes_while_the_first_is_raised_again(
    tmp_path: Path,
) -> None:
    """Python drops what its hook for dropped exceptions raises, so both would be lost."""
    program = """if True:
        import os, signal
        from winnow.cli import main
        unsent = [signal.SIGTERM]
        os.register_at_fork(after_in_parent=lambda: unsent and signal.raise_signal(unsent.pop()))
        main._repeat_a_lost_interrupt = lambda lost: signal.raise_signal(signal.SIGTERM)
        main.main()
    """
    assert status_of_a_search(tmp_path, program) == 130


@pytest.mark.parametrize("option", ["--logs", "--keep"])
def test_a_replay_whose_files_cannot_be_kept_still_gives_its_verdict(
    tmp_path: Path, option: str
) -> None:
    trace = failure(tmp_path, make_target(tmp_path / "toy", "def react(switch):\n    assert 0"))
    program = """
import errno, os
from winnow.cli.main import main
def full(*_):
    raise OSError(errno.ENOSPC, "No space left on device")
os.fsync = full
main()
"""
    words = "replay", str(trace), option, str(tmp_path / "kept"), "--json"
    done = subprocess.run([sys.executable, "-c", program, *words], capture_output=True, text=True)
    assert (done.returncode, json.loads(done.stdout).get("reproduced")) == (1, 1)
    assert "could not be kept" in done.stderr


def test_a_mistake_in_the_arguments_is_told_in_json() -> None:
    status, answer, _ = winnow("replay", "any.trace", "--times", 0)
    assert status == 2 and "--times" in answer["error"]


def test_a_closed_stderr_changes_neither_the_status_nor_the_json(tmp_path: Path) -> None:
    target = make_target(tmp_path / "toy", "def react(switch):\n    assert 0")
    words = "fuzz", str(target), "-t", "ring:4", "-o", str(tmp_path / "run.trace"), "--json"
    command = ["sh", "-c", 'exec "$@" 2>&-', "sh", sys.executable, "-m", "winnow", *words]
    done = subprocess.run(command, stdout=subprocess.PIPE)
    assert done.returncode == 1 and json.loads(done.stdout)["violation"]


def test_a_search_on_the_whole_topology_does_not_carry_on_one_that_cut_it(tmp_path: Path) -> None:
    target = make_target(tmp_path / "toy", "def react(switch):\n    assert 0")
    (scenario := tmp_path / "inputs").write_text('{"do": "switch-down", "switch": 40}')
    trace = tmp_path / "run.trace"
    assert winnow("record", target, "-t", "leaf-spine:40", "-s", scenario, "-o", trace)[0] == 1
    words = "minimize", trace, "--work", tmp_path / "work"
    sizes = []
    for name, options in (("cut", ()), ("whole", ("--no-topology",))):
        assert winnow(*words, "-o", tmp_path / name, *options)[0] == 0
        sizes.append(len(read_trace(tmp_path / name).header.topology.switches))
    assert sizes[0] < sizes[1] == 40
