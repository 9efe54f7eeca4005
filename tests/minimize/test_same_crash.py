"""A search and a replay keep to the crash that was recorded, and know it again in other words."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.minimize.toy import failure, make_target, winnow
from winnow.minimize.outline import outline_of
from winnow.trace.crashes import without_last_words
from winnow.trace.events import Trace
from winnow.trace.file import encode_trace, parse_trace, read_trace
from winnow.trace.violation import Witness

TWO_TASKS = """
    import asyncio

    async def reroute():
        return {}[3]

    async def rebalance():
        return 1 / 0

    async def supervise(job):
        async with asyncio.TaskGroup() as group:
            group.create_task(job())

    def react(switch):
        if switch == 7:
            asyncio.run(supervise(reroute if 1 in down else rebalance))
"""


def test_a_result_has_the_recorded_exception_of_a_task_group(tmp_path: Path) -> None:
    trace = failure(tmp_path, make_target(tmp_path / "toy", TWO_TASKS))
    _, found, _ = winnow("minimize", trace, "-o", tmp_path / "minimal.trace", "--jobs", 2)
    assert found["inputs"] == 2, (
        "the recording died of a KeyError in reroute(), which takes two inputs. The certified "
        f"result has {found['inputs']} and dies of a ZeroDivisionError in rebalance(). "
        f"Its doubt is {found['doubt']!r}"
    )


# What Go, Java and Rust print when they die, for a fault in the function FUNCTION at line LINE.
LAST_WORDS = {
    "go": "panic: runtime error: invalid memory address or nil pointer dereference\n"
    "[signal SIGSEGV: segmentation violation code=0x1 addr=0x0 pc=0x47e1a2]\n\n"
    "goroutine 1 [running]:\nmain.FUNCTION(...)\n\t/src/main.go:LINE\n"
    "main.main()\n\t/src/main.go:90 +0x12",
    "java": 'Exception in thread "main" java.util.NoSuchElementException\n'
    "\tat Main.FUNCTION(Main.java:LINE)\n\tat Main.main(Main.java:90)",
    "rust": "thread 'main' panicked at src/FUNCTION.rs:LINE:5:\nFUNCTION has failed\n"
    "note: run with `RUST_BACKTRACE=1` environment variable to display a backtrace",
}


@pytest.mark.parametrize("language", LAST_WORDS)
def test_a_crash_in_another_function_is_not_reproduced(language: str, tmp_path: Path) -> None:
    def build(function: str, line: str) -> Path:
        words = LAST_WORDS[language].replace("FUNCTION", function).replace("LINE", line)
        code = f"def react(switch):\n    if switch == 7:\n        sys.exit({words!r})"
        return make_target(tmp_path / function, code)

    trace = failure(tmp_path, build("reroute", "12"))
    other = build("rebalance", "47")
    _, replayed, _ = winnow("replay", trace, "--target", other, "--times", 3)
    assert replayed["reproduced"] == 0, (
        "a crash in rebalance() was called a reproduction of a crash in reroute()"
    )


def test_a_crash_that_logs_the_date_comes_back_on_the_next_day(tmp_path: Path) -> None:
    code = """
        def react(switch):
            if switch == 7:
                sys.exit(f"{time.ctime()} FATAL no route")
    """
    # These two time zones are 24 hours apart.
    trace = failure(tmp_path, make_target(tmp_path / "toy", code), TZ="WEST+12")
    _, replayed, _ = winnow("replay", trace, "--times", 3, TZ="EAST-12")
    assert replayed["reproduced"] and not replayed["missed"], (
        f"the very same crash, a day later, is a miss: {replayed['attempts'][0]['reason']}"
    )


LISTS_ITS_STATE = """
    def react(switch):
        assert switch != 7, f"still pending: {sorted(down - {7, 8})}"
"""
WARNS_AND_LATER_DIES = """
    def react(switch):
        if switch == 1:
            print("warning: link fault on an uplink")
        if switch == 7:
            os.kill(os.getpid(), 11)
"""


@pytest.mark.parametrize("code", [LISTS_ITS_STATE, WARNS_AND_LATER_DIES], ids=["list", "warning"])
def test_inputs_that_only_change_the_words_of_a_crash_are_left_out(
    code: str, tmp_path: Path
) -> None:
    trace = failure(tmp_path, make_target(tmp_path / "toy", code))
    _, found, _ = winnow("minimize", trace, "-o", tmp_path / "minimal.trace", "--jobs", 2)
    assert found["inputs"] == 1, (
        f"the last input alone brings the same crash, but the result has {found['inputs']}. "
        f"The same crash was filed as another violation: {found['findings']}"
    )


def test_a_search_keeps_to_the_recorded_stack_when_that_comes_back_every_time(
    tmp_path: Path,
) -> None:
    code = f"""
        def react(switch):
            function, line = ("reroute", "12") if 21 in down else ("rebalance", "47")
            if switch == 119:
                sys.exit({LAST_WORDS["go"]!r}.replace("FUNCTION", function).replace("LINE", line))
    """
    trace = failure(tmp_path, make_target(tmp_path / "toy", code), 60, "ring:128")
    _, found, _ = winnow("minimize", trace, "-o", tmp_path / "minimal.trace", "--jobs", 2)
    assert found["inputs"] == 2, (
        "two inputs always bring the recorded crash at main.go:12, but the result is another bug: "
        f"{found['mistake']} {found['doubt']}"
    )


def test_an_exit_with_another_plain_complaint_is_not_the_recorded_crash(tmp_path: Path) -> None:
    """Like Go's `log.Fatal`, `sys.exit` prints its words with no stack and no word of alarm."""
    code = f"""
        def react(switch):
            if switch == 7:
                sys.exit(open({str(tmp_path / "complaint")!r}).read())
    """
    (tmp_path / "complaint").write_text("no route to switch 7")
    trace = failure(tmp_path, make_target(tmp_path / "toy", code))
    (tmp_path / "complaint").write_text("no route to switch 8")
    assert winnow("replay", trace, "--times", 3)[1]["reproduced"]
    (tmp_path / "complaint").write_text("the lease went backwards")
    assert not winnow("replay", trace)[1]["reproduced"]


def test_a_complaint_that_ends_a_log_file_needs_no_newline(tmp_path: Path) -> None:
    code = """
        def react(switch):
            with open(os.environ["LOG"], "a") as log:
                log.write("fatal: no route")
            os._exit(1)
    """
    top = 'logs = ["{state_dir}/log"]\nenv = { LOG = "{state_dir}/log" }'
    trace = failure(tmp_path, make_target(tmp_path / "toy", code, top=top), 1)
    violation = read_trace(trace).summary.violation
    assert violation and violation.witnesses[0].text.endswith("fatal: no route")


def test_a_crash_that_the_closing_probe_sets_off_is_minimized(tmp_path: Path) -> None:
    """Once switch 3 has reported a port, its next message of any kind kills the controller."""
    target = make_target(tmp_path / "toy", "def react(switch):\n    pass")
    program, branch = target / "controller.py", "        if kind == 6:"
    check = "        assert not (names.get(key.fileobj) == 3 and 3 in down)\n"
    program.write_text(program.read_text().replace(branch, check + branch))
    trace = failure(tmp_path, target, 3)
    _, found, _ = winnow("minimize", trace, "-o", tmp_path / "minimal.trace", "--jobs", 2)
    assert (found["certified"], found["inputs"]) == (True, 1), found["reason"]
    assert any("ECHO_REQUEST" in each for each in read_trace(trace).summary.warnings)


def as_an_older_version_wrote_it(trace: Path) -> Trace:
    """It knew the crash of a task group only by the group's own line."""
    recorded, error = read_trace(trace), "| ExceptionGroup: unhandled errors in a TaskGroup"
    witness = Witness("status 1", error, f"replica 0 exited with status 1: {error}")
    assert recorded.summary.violation
    violation = replace(recorded.summary.violation, witnesses=(witness,))
    return replace(recorded, summary=replace(recorded.summary, violation=violation, crash_rules=0))


def test_an_older_traces_stack_is_read_as_that_of_its_replays_is(tmp_path: Path) -> None:
    """Otherwise its true result states the doubt that the recorded crash has another stack."""
    trace = failure(tmp_path, make_target(tmp_path / "toy", TWO_TASKS))
    older = parse_trace(encode_trace(as_an_older_version_wrote_it(trace)))
    then, now = outline_of(older).diagnosis, outline_of(read_trace(trace)).diagnosis
    assert then and now and then.stack == now.stack


def test_the_result_of_an_older_trace_that_names_no_crash_states_its_doubt(tmp_path: Path) -> None:
    code = "def react(switch):\n    sys.exit('no route')"
    trace = failure(tmp_path, make_target(tmp_path / "toy", code), 1)
    recorded = read_trace(trace)
    assert recorded.summary.violation
    violation = without_last_words(recorded.summary.violation)
    summary = replace(recorded.summary, violation=violation, crash_rules=0)
    trace.write_bytes(encode_trace(replace(recorded, summary=summary)))
    _, found, _ = winnow("minimize", trace, "-o", tmp_path / "minimal.trace")
    assert "may be another bug" in found["doubt"]


def test_no_more_replays_run_at_once_than_jobs_allows(tmp_path: Path) -> None:
    code = f"""
        import fcntl, signal
        lock = open({str(tmp_path / "lock")!r}, "w")
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError:
            open({str(tmp_path / "met")!r}, "w")

        def react(switch):
            signal.alarm(2)
    """
    target = make_target(tmp_path / "toy", code) / "target.toml"
    target.write_text(target.read_text().replace("grace = 0.5", "grace = 3"))
    trace = failure(tmp_path, target, 1)
    assert winnow("minimize", trace, "-o", tmp_path / "minimal.trace", "--jobs", 1)[0] == 0
    assert not (tmp_path / "met").exists()
