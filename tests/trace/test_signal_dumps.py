"""Two deaths by one signal are two crashes if their handlers print different stacks."""

import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.testbed.verdict.test_logged_violations import judged
from winnow.testbed.processes.crash import crash_violation
from winnow.trace.sameness import may_be_same_crash, same_violation
from winnow.trace.violation import Violation

PYTHON = """
import ctypes, sys, threading, time
def reroute(): ctypes.string_at(0)
def expire(): ctypes.string_at(0)
def later(step): step()
if sys.argv[2:]: threading.Thread(target=lambda: time.sleep(9)).start(); later(reroute)
globals()[sys.argv[1]]()
"""
C = """
#include <execinfo.h>
#include <signal.h>
void dump(int s) {
    void *a[20]; backtrace_symbols_fd(a, backtrace(a, 20), 2); signal(s, SIG_DFL); raise(s);
}
void reroute(void) { *(volatile int *)0 = 1; }
void expire(void) { *(volatile int *)8 = 1; }
void later(void) { reroute(); }
int main(int count, char **words) {
    signal(SIGSEGV, dump);
    if (count > 2) later();
    words[1][0] == 'r' ? reroute() : expire();
}
"""
GLOG = """*** Aborted at 1225095260 (unix time) ***
PC: @           0x412eb1 Table::{}(int)
*** SIGSEGV (@0x0) received by PID 17711 (TID 0x7f893090a6f0) from PID 0; stack trace: ***
    @     0x7f892fb417d0 (unknown)"""


def segfault(log: str, stale_lines: int = 0) -> Violation:
    return crash_violation(0, -11, log.splitlines(), stale_lines=stale_lines)


@pytest.mark.parametrize("language", ["python", "c"])
def test_a_segfault_is_known_by_the_function_that_its_handler_prints(
    tmp_path: Path, language: str
) -> None:
    command = [sys.executable, "-X", "faulthandler", "-c", PYTHON]
    if language == "c":
        command = [str(tmp_path / "toy")]
        compiler = ["gcc", "-rdynamic", "-xc", "-", "-o", *command]
        subprocess.run(compiler, input=C, text=True, check=True)

    def crash(*words: str) -> Violation:
        done = subprocess.run([*command, *words], capture_output=True, cwd=tmp_path, check=False)
        assert done.returncode == -11
        return segfault(done.stderr.decode())

    assert same_violation(crash("reroute"), crash("reroute", "from another caller"))
    assert not same_violation(crash("reroute"), crash("expire"))


def test_a_segfault_is_known_by_the_function_that_glog_prints() -> None:
    reroute, expire = (GLOG.format(name) for name in ("Reroute", "Expire"))
    assert same_violation(segfault(reroute), segfault(reroute.replace("412eb1", "55d0c3")))
    assert not same_violation(segfault(reroute), segfault(expire))


def test_a_segfault_whose_function_is_unknown_or_was_not_stored_still_comes_back() -> None:
    seen = segfault(GLOG.format("Reroute"))
    for function in ("(unknown)", "__strlen_avx2"):
        assert same_violation(segfault(GLOG.replace("Table::{}(int)", function)), seen)
    (witness,) = seen.witnesses
    assert witness.last_words
    stored = replace(witness, last_words=replace(witness.last_words, interrupted=""))
    assert same_violation(replace(seen, witnesses=(stored,)), seen)


def test_a_hang_that_a_watchdog_aborts_is_one_crash_wherever_it_was_interrupted() -> None:
    stacks = (["Current thread 0x7f:", f'  File "a.py", line 3 in {it}'] for it in ("step", "hop"))
    assert same_violation(*(crash_violation(0, -6, log) for log in stacks))


def test_a_segfault_in_another_function_may_be_the_bug_since_builds_inline_differently() -> None:
    assert may_be_same_crash(segfault(GLOG.format("Cost")), segfault(GLOG.format("Reroute")))


CYCLE = ["walk", "visit", "edge", "relax", "weigh"]


def _open(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def recursing(functions: list[str], first: int, depth: int) -> list[str]:
    return [functions[(first + at) % len(functions)] for at in range(depth)]


def of_glibc(stack: list[str]) -> Violation:
    frames = ["./ctl(dump+0x25)[0x55d0]", "/lib/libc.so.6(+0x3c050)[0x7f3a]"]
    return segfault("\n".join([*frames, *(f"./ctl({it}+0x9)[0x55d0]" for it in stack[:10])]))


def of_faulthandler(stack: list[str]) -> Violation:
    frames = (f'  File "a.py", line 3 in {it}' for it in stack[:100])
    return segfault("\n".join(["Current thread 0x7f:", *frames, "  ..."]))


def of_glog(stack: list[str]) -> Violation:
    frames = (f"    @           0x412eb1 Table::{it}(int)" for it in stack[:32])
    return segfault("\n".join([GLOG.format(stack[0]), *frames]))


@_open("only the frames below its handler's name the function")
def test_segfaults_in_two_functions_are_two_crashes_though_glog_names_no_pc() -> None:
    start = GLOG.replace("0x412eb1 Table::{}(int)", "0x0 (unknown)")
    logs = (
        f"{start}\n    @ 0x412eb1 Table::{it}(int)\n    @ 0x412f00 main" for it in ("Add", "Hop")
    )
    assert not same_violation(*map(segfault, logs))


def of_java(stack: list[str]) -> Violation:
    frames = (f"\tat Routes.{it}(Routes.java:3)" for it in stack)
    return crash_violation(
        0, 1, ['Exception in thread "main" java.lang.StackOverflowError', *frames]
    )


def of_a_sanitizer(stack: list[str]) -> Violation:
    frames = (f"    #{at} 0x561e in {it} /src/a.c:3" for at, it in enumerate(stack[:248]))
    summary = f"SUMMARY: AddressSanitizer: stack-overflow /src/a.c:3 in {stack[0]}"
    return crash_violation(0, 1, [*frames, "", summary, "==13635==ABORTING"])


def of_a_java_thread(stack: list[str]) -> Violation:
    frames = (f"\tat Routes.{it}(Routes.java:3)" for it in stack)
    death = judged("\n".join(['Exception in thread "a" java.lang.StackOverflowError', *frames, ""]))
    assert death
    return death


@pytest.mark.parametrize(
    "crash", [of_glibc, of_faulthandler, of_glog, of_java, of_a_java_thread, of_a_sanitizer]
)
def test_a_stack_overflow_is_known_by_its_recursion_wherever_in_that_it_comes(
    crash: Callable[[list[str]], Violation],
) -> None:
    recorded = crash(recursing(CYCLE, 0, 1024))
    assert same_violation(recorded, crash(recursing(CYCLE, 2, 1024)))
    assert not same_violation(recorded, crash(recursing(["expire", "renew"], 0, 1024)))
    assert not same_violation(recorded, crash(recursing(["expire", "walk"], 1, 1024)[1:]))
    assert not same_violation(recorded, crash(["expire", "walk", "main"]))


@pytest.mark.parametrize(
    "crash",
    [
        of_java,
        of_a_java_thread,
        of_a_sanitizer,
        pytest.param(of_glibc, marks=_open("a segfault does not say that it is an overflow")),
    ],
)
def test_a_stack_overflow_in_a_helper_of_its_recursion_is_the_same_crash(
    crash: Callable[[list[str]], Violation],
) -> None:
    stack = recursing(CYCLE, 0, 1024)
    assert same_violation(crash(stack), crash(["count", *stack]))


@_open("a deep walk looks like an overflow")
def test_segfaults_in_two_functions_of_one_deep_recursion_are_two_crashes() -> None:
    walks = ([*recursing(["walk", "visit"], first, 25), "main"] for first in (0, 1))
    assert not same_violation(*map(of_glibc, walks))


def test_a_stack_that_a_handler_prints_twice_is_no_recursion() -> None:
    def twice(*functions: str) -> Violation:
        frames = ["./ctl(dump+0x25)[0x55d0]", "/lib/libc.so.6(+0x3c050)[0x7f3a]"]
        return segfault("\n".join([*frames, *(f"./ctl({it}+0x9)[0x55d0]" for it in functions)] * 2))

    assert not same_violation(twice("cost", "reroute", "main"), twice("reroute", "main"))


def test_two_recursions_of_templates_are_not_one_because_both_return_void() -> None:
    assert not same_violation(*(of_a_sanitizer([f"void {it}<int>(T)"] * 99) for it in ("f", "g")))


@pytest.mark.parametrize("crash", [of_glibc, of_faulthandler, of_glog])
@pytest.mark.parametrize("depth", [7, 200])
def test_two_segfaults_below_one_recursion_that_ends_are_two_crashes(
    crash: Callable[[list[str]], Violation], depth: int
) -> None:
    walk = [*["walk"] * depth, "main"]
    assert not same_violation(crash(["cost", *walk]), crash(["expire", *walk]))


@_open("its ten frames show no recursion")
def test_a_stack_overflow_is_one_crash_though_its_cycle_is_longer_than_its_handler_prints() -> None:
    cycle = [f"step{number}" for number in range(12)]
    assert same_violation(*(of_glibc(recursing(cycle, first, 1024)) for first in (0, 2)))
