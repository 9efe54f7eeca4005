"""The invariants `exception` and `never`.

The files under logs/ are what real runtimes printed. Only the folders in their paths were changed.
"""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.testbed.verdict.bridges import CHANGE, bridge, fault_of, run
from winnow.replay.driver import Replayer
from winnow.testbed.logs.log_files import LineReader
from winnow.testbed.logs.log_watch import LogWatch
from winnow.testbed.system.addresses import ProcessId
from winnow.trace.errors import BadInputError
from winnow.trace.events import StateChange
from winnow.trace.file import read_trace
from winnow.trace.sameness import same_violation
from winnow.trace.targets.build import build_of
from winnow.trace.targets.target import Check, StatePattern, Target
from winnow.trace.targets.target_file import load_target
from winnow.trace.violation import Violation

LOGS = Path(__file__).with_name("logs")
NAMES = {
    "erlang": "badkey,#},",
    "java-chained": "java.lang.IllegalStateException: cannot poll in App.lambda$main$0, with "
    "java.util.NoSuchElementException in App.poll",
    "java-thread": "java.util.NoSuchElementException in App.poll",
    "node": "TypeError: Cannot read properties of undefined (reading #) in poll",
    "perl": "no port # at poll.pl line #",
    "python-chained": "RuntimeError in run: cannot poll, with KeyError in poll: #",
    "python-many-threads": "KeyError in poll",
    "ruby": "# #: key not found: # (KeyError)",
    "rust": "poll.rs: index out of bounds: the len is # but the index is #",
    "twisted": "builtins.KeyError in poll: #",
    "zookeeper": "java.util.NoSuchElementException in App.poll",
}


def judged(log: str, *never: str) -> Violation | None:
    watch = LogWatch(Target(check=Check(never=never)))
    LineReader(lambda line: watch.saw(ProcessId(0, "controller"), line)).feed(log.encode())
    return watch.take_violation() if watch.has_seen_any else None


def died(name: str) -> str:
    return (LOGS / "died" / f"{name}.txt").read_text()


@pytest.mark.parametrize("name", sorted(each.stem for each in LOGS.glob("died/*")))
def test_a_death_is_named_by_its_error_whatever_else_is_logged(name: str) -> None:
    violation = judged(f"leader is 2\n{died(name)}ERROR no answer from peer 1\n")
    assert violation and violation.invariant == "exception"
    assert violation.witnesses[0].place == NAMES.get(name, "KeyError in poll: #")


@pytest.mark.parametrize("path", sorted(LOGS.glob("survived/*")), ids=lambda path: path.stem)
def test_an_exception_that_was_caught_and_logged_is_no_death(path: Path) -> None:
    assert judged(f"Process list:\n1 poller\n{path.read_text()}") is None


@pytest.mark.parametrize(
    "words", ["ERROR:root:Exception in thread poll:", "Exception in thread poll:", "Process poll:"]
)
def test_a_handler_that_logs_the_runtimes_words_is_no_death_and_hides_none(words: str) -> None:
    caught = f"{words}\n{(LOGS / 'survived' / 'python-printed.txt').read_text()}"
    assert judged(caught) is None
    violation = judged(caught + died("python-thread").replace("KeyError", "ValueError"))
    assert violation and violation.witnesses[0].place == "ValueError in poll: #"


def test_colours_hide_neither_a_forbidden_word_nor_a_death() -> None:
    for start in ("", "route " * 50_000):
        assert judged(f"{start}\x1b[1;31mCRITICAL\x1b[0m lost\n", r"\bCRITICAL lost$")
    coloured = "".join(f"\x1b[35m{line}\x1b[0m\n" for line in died("python-thread").splitlines())
    assert judged(coloured) == judged(died("python-thread"))


def test_deaths_are_the_same_if_their_errors_and_functions_are() -> None:
    def is_same(log: str) -> bool:
        recorded, seen = judged(died("python-thread")), judged(log)
        assert recorded and seen
        return same_violation(recorded, seen) and same_violation(seen, recorded)

    assert is_same(died("python-many-threads"))
    assert is_same(died("python-thread").replace("7", "12"))
    assert not is_same(died("python-thread").replace("KeyError", "ValueError"))
    assert not is_same(died("python-thread").replace("KeyError: 7", "KeyError: no lease"))
    assert not is_same(died("python-many-threads").replace("poll", "poll_ports"))


@pytest.mark.parametrize("bug", ["thread-dies", "task-dies", "thread-dies-at-once"])
def test_a_death_in_a_process_that_lives_on_is_a_violation(tmp_path: Path, bug: str) -> None:
    fault = fault_of(run(tmp_path, bridge(BUG=bug), CHANGE))
    assert fault == ("exception", "uncaught", "KeyError in renew_lease: #")


def test_a_death_that_ends_the_process_is_a_crash(tmp_path: Path) -> None:
    violation = run(tmp_path, bridge(BUG="dies-with-its-thread"), CHANGE).violation
    assert violation and violation.invariant == "crash"


def test_a_target_that_lists_its_invariants_without_exception_bears_one(tmp_path: Path) -> None:
    target = replace(bridge(BUG="thread-dies"), check=Check(("crash", "blackhole")))
    summary = run(tmp_path, target, CHANGE)
    assert fault_of(summary) is None
    assert any("died of an exception" in each for each in summary.warnings)


@pytest.mark.parametrize("bug", ["complains", ""])
def test_a_forbidden_line_is_a_violation(tmp_path: Path, bug: str) -> None:
    fault = fault_of(run(tmp_path, bridge(never=("panic", "^ERROR"), BUG=bug), CHANGE))
    assert fault == (("never", "forbidden-line", "ERROR: lease # is inconsistent") if bug else None)


def test_a_forbidden_line_in_a_log_file_is_a_violation(tmp_path: Path) -> None:
    target = bridge(never=("^ERROR",), BUG="complains")
    command = ("sh", "-c", '"$@" >> {state_dir}/log', "sh", *target.command)
    summary = run(tmp_path, replace(target, command=command, logs=("{state_dir}/log",)), CHANGE)
    assert summary.violation and summary.violation.invariant == "never"


@pytest.mark.parametrize("is_made", [False, True])
def test_never_has_judged_nothing_if_a_log_was_never_made(tmp_path: Path, is_made: bool) -> None:
    prepare = ("touch", "{state_dir}/log") if is_made else ()
    target = replace(bridge(never=("^ERROR",)), logs=("{state_dir}/log",), prepare=prepare)
    summary = run(tmp_path, target, CHANGE)
    assert summary.idle_invariants == (() if is_made else ("exception", "never"))
    assert any("{state_dir}/log" in each for each in summary.warnings) != is_made


def test_a_forbidden_line_that_is_never_flushed_is_a_violation(tmp_path: Path) -> None:
    target = bridge(never=("^ERROR",), BUG="complains", PYTHONUNBUFFERED="")
    assert run(tmp_path, target, CHANGE).violation


def printing(target: Target, text: str) -> Target:
    """Makes the controller print a Python expression as it starts, and flush nothing."""
    python, script, *words = target.command
    code = f"import runpy, sys; print({text}); runpy.run_path('{script}', run_name='__main__')"
    return replace(target, command=(python, "-c", code, *words))


@pytest.mark.parametrize("never", [("^ERROR",), ()])
def test_an_exception_that_is_never_flushed_is_a_violation(
    tmp_path: Path, never: tuple[str, ...]
) -> None:
    target = printing(bridge(never=never, PYTHONUNBUFFERED=""), repr(died("java-thread")))
    violation = run(tmp_path, target, CHANGE).violation
    assert violation and violation.invariant == "exception"


def test_a_line_is_forbidden_though_a_terminal_would_get_other_words(tmp_path: Path) -> None:
    text = "'ERRO[0001] lost' if sys.stdout.isatty() else 'level=error msg=lost'"
    assert run(tmp_path, printing(bridge(never=("level=error",)), text), CHANGE).violation


@pytest.mark.parametrize(("never", "unbuffered"), [((), "1"), (("^ERROR",), "")])
def test_a_log_keeps_the_order_of_stdout_and_stderr_and_the_words_for_a_pipe(
    tmp_path: Path, never: tuple[str, ...], unbuffered: str
) -> None:
    turns = "[print(at, file=(sys.stderr, sys.stdout)[at % 2]) for at in range(20)]"
    target = bridge(never=never, PYTHONUNBUFFERED=unbuffered)
    summary = run(tmp_path, printing(target, f"{turns} and sys.stdout.isatty()"), CHANGE)
    assert summary.log_tails[0].split() == [*map(str, range(20)), "False"]


@pytest.mark.parametrize(
    ("never", "text"),
    [
        ((), "'INFO leader 1' if sys.stdout.isatty() else 'leader=1'"),
        (("^ERROR",), "'INFO leader 1' if sys.stderr.isatty() else 'leader=1', file=sys.stderr"),
        (("^ERROR",), r"'\33[1mleader\33[0m=\33[33m1\33[0m'"),
    ],
    ids=["format", "stderr", "colours"],
)
def test_a_state_is_seen_though_its_program_would_print_it_otherwise_to_a_terminal(
    tmp_path: Path, never: tuple[str, ...], text: str
) -> None:
    states = (StatePattern("leader", r"^leader=(?P<who>\S+)$"),)
    run(tmp_path, replace(printing(bridge(never=never), text), states=states), CHANGE)
    records = read_trace(tmp_path / "run.trace").records
    assert [each.groups for each in records if isinstance(each, StateChange)] == [(("who", "1"),)]


@pytest.mark.parametrize("redirect", ["", ">> {state_dir}/log"], ids=["output", "file"])
def test_a_last_line_needs_no_newline_to_be_forbidden(tmp_path: Path, redirect: str) -> None:
    target = bridge(never=("inconsistent$",), BUG="complains", END="")
    command = ("sh", "-c", f'"$@" {redirect}', "sh", *target.command)
    summary = run(tmp_path, replace(target, command=command, logs=("{state_dir}/log",)), CHANGE)
    assert fault_of(summary) == ("never", "forbidden-line", "ERROR: lease # is inconsistent")
    attempt = Replayer(read_trace(tmp_path / "run.trace")).attempt()
    assert attempt.violation or attempt.doubted_violation


@pytest.mark.parametrize("was_flushed", [True, False])
def test_a_replay_flushes_lines_only_if_its_recording_did(
    tmp_path: Path, was_flushed: bool
) -> None:
    run(tmp_path, printing(bridge(PYTHONUNBUFFERED=""), "'started'"), CHANGE)
    trace = read_trace(tmp_path / "run.trace")
    trace = replace(trace, header=replace(trace.header, flushes_lines=was_flushed))
    Replayer(trace).attempt(log=tmp_path / "log.trace")
    assert ("started" in read_trace(tmp_path / "log.trace").summary.log_tails[0]) == was_flushed


def test_a_line_that_a_full_buffer_has_cut_is_not_taken_for_a_last_one() -> None:
    reader = LineReader(lambda _line: None)
    reader.feed((b"errors: 0\n" * 500)[:4096])
    assert reader.unfinished and not reader.last_words


def test_a_forbidden_word_is_found_far_into_a_long_line() -> None:
    assert judged("route " * 50_000 + "corrupt\n", "corrupt")


def test_forbidden_lines_are_the_same_if_only_their_values_differ() -> None:
    lines = ("Mon 09:00 ERROR no port 7", "Tue 10:30 ERROR no port 12", "Mon 09:00 ERROR no lease")
    first, again, other = (judged(f"{line}\n", "ERROR") for line in lines)
    assert first and again and other
    assert same_violation(first, again) and not same_violation(first, other)


@pytest.mark.parametrize(
    ("pattern", "why"),
    [
        ("(", "no regular expression"),
        ("a|", "empty line"),
        (r"\bERROR\b", "backspace"),
        (r"\\x1b.31m", "colours"),
    ],
)
def test_a_useless_pattern_is_refused(tmp_path: Path, pattern: str, why: str) -> None:
    (tmp_path / "target.toml").write_text(f'command = ["true"]\n[check]\nnever = ["{pattern}"]\n')
    with pytest.raises(BadInputError, match=rf"target\.toml:3: .*{why}"):
        load_target(tmp_path)


def test_a_stored_build_is_the_same_as_its_file_though_the_defaults_have_grown() -> None:
    stored = Check(("crash", "one-master", "loop", "isolation", "blackhole"))
    assert build_of(Target(name="toy", check=stored)) == build_of(Target(name="toy"))


def test_an_excused_exception_hides_no_forbidden_line_and_no_other_death() -> None:
    for other, line in ((0, "FATAL\n"), (1, died("java-thread"))):
        watch = LogWatch(Target(check=Check(never=("FATAL",))))
        for machine, log in ((0, died("python-thread")), (other, line)):
            for each in log.splitlines():
                watch.saw(ProcessId(machine, "controller"), each)
        watch.excuse(ProcessId(0, "controller"))
        assert watch.take_violation().invariant == ("exception" if other else "never")


@pytest.mark.parametrize(
    "log",
    [
        "Exception: java.lang.OutOfMemoryError thrown from the UncaughtExceptionHandler\n",
        "Exception in thread Thread-1:\nTraceback (most recent call last):\n"
        + '  File "app.py", line 2, in search\n' * 3
        + "  [Previous line repeated 997 more times]\nRecursionError: too deep\n",
        "Process routes.worker 1:\nTraceback (most recent call last):\n"
        '  File "multiprocessing/process.py", line 314, in _bootstrap\nKeyError: 7\n',
    ],
    ids=["a full heap", "a cut traceback", "a name with a dot"],
)
def test_a_death_is_seen_though_its_runtime_words_it_unusually(log: str) -> None:
    violation = judged(log)
    assert violation and "Error" in violation.witnesses[0].place
