"""A process that dies of a fault is known by its own stack, whatever its handler prints."""

import json
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.minimize.toy import cuts, failure, make_target, winnow
from tests.testbed.verdict.test_logged_violations import judged
from winnow.replay.driver import Replayer
from winnow.testbed.clock.skipping import SkippingClock
from winnow.testbed.processes.crash import crash_violation
from winnow.testbed.processes.output import with_line_buffers
from winnow.testbed.processes.process import Process
from winnow.testbed.system.deaths import UNWATCHED_VARIABLE
from winnow.testbed.system.poller import Poller
from winnow.trace.file import read_trace
from winnow.trace.sameness import (
    is_similar_crash,
    liberty_in_words,
    may_be_same_crash,
    same_violation,
)
from winnow.trace.stacks import CallStack, StackFrame
from winnow.trace.targets.target_file import load_target
from winnow.trace.violation import Violation

# Its arguments are a bug, what its handler does, and a number that changes the stack's depth.
C = r"""
#include <alloca.h>
#include <assert.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
#define FUNCTION __attribute__((noinline)) static void
static char *handling, *volatile nothing;
static volatile int depth, sink;
FUNCTION handle(int signal_number) {
    fprintf(stderr, "[bt] 0: handle %%c\n", 'a' + depth %% 26);
    signal(signal_number, SIG_DFL);
    if (*handling == 'r') raise(signal_number);
    if (*handling == 'k') kill(getpid(), signal_number), sleep(1);
    if (*handling == 'a') abort();
    if (*handling == 'e') _exit(3);
    if (*handling == '0') _exit(0);
    if (*handling == '9') raise(SIGKILL);
}
FUNCTION reroute(void) { %s *nothing = 1; sink++; }
FUNCTION expire(void) { *nothing = 2; sink++; }
FUNCTION measure(void) { sink = strlen(nothing); }
FUNCTION jump(void) { ((void (*)(void))nothing)(); sink++; }
FUNCTION count(void) { volatile char room[200] = {0}; sink += room[sink & 1]; }
FUNCTION visit(int left, int bug);
FUNCTION walk(int left, int bug) {
    count(); if (!left && bug) *nothing = 1; visit(left, bug); sink++;
}
FUNCTION visit(int left, int bug) { if (!left) *nothing = 2; walk(left - 1, bug); sink++; }
FUNCTION renew(void) { count(); if (sink != -1) renew(); sink++; }
FUNCTION check(int first) { assert(first != 1); assert(first == 1); }
static void *work(void *bug) {
    static char room[1 << 16];
    sigaltstack(&(stack_t){room, 0, sizeof room}, NULL);
    *(volatile char *)alloca(16 * depth + 1) = 0;
    switch (*(char *)bug) {
    case 'r': reroute(); break;
    case 'e': expire(); break;
    case 'm': measure(); break;
    case 'j': jump(); break;
    case 'w': walk(500 + depth, 1); break;
    case 'v': walk(500 + depth, 0); break;
    case 'o': walk(-1, 0); break;
    case 'n': renew(); break;
    case 'a': case 'b': check(*(char *)bug == 'a');
    }
    return (void *)(long)sink;
}
int main(int count, char **words) {
    pthread_t thread;
    struct sigaction action = {.sa_handler = handle, .sa_flags = SA_ONSTACK};
    handling = words[2], depth = atoi(words[3]);
    if (*handling != '-') sigaction(SIGSEGV, &action, NULL), sigaction(SIGABRT, &action, NULL);
    pthread_create(&thread, NULL, work, words[1]);
    return pthread_join(thread, NULL);
}
"""
PYTHON = """
import ctypes, sys
def reroute(): ctypes.string_at(0)
def expire(): ctypes.string_at(0)
globals()[sys.argv[1]]()
"""
IN_A_THREAD = "import threading; threading.Thread(target=globals()[sys.argv[1]]).start()"
Crash = Callable[..., Violation]


def build(path: Path, *flags: str, change: str = "") -> str:
    compiler = ["gcc", "-w", "-O2", "-pthread", *flags, "-xc", "-", "-o", str(path)]
    subprocess.run(compiler, input=C % change, text=True, check=True)
    return str(path)


@pytest.fixture(scope="module")
def toy(tmp_path_factory: pytest.TempPathFactory) -> str:
    return build(tmp_path_factory.mktemp("stacks") / "toy")


@pytest.fixture(params=["skipped time", "real time"])
def crash(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Crash]:
    """Runs a command until one of its processes dies."""
    with closing(Poller()) as poller, closing(SkippingClock(poller)) as clock:
        clock.start(real_time=request.param == "real time")

        def run(*command: object) -> Violation:
            words = [*map(str, command)]
            process = Process(
                words,
                {},
                tmp_path,
                poller,
                clock,
                flushes_lines=True,
                is_targets=True,
                may_watch=True,
            )
            process.ends_with_any_death = True
            while process.exit_status is None:
                poller.serve(poller.wait(1))
                process.see_deaths_out()
            process.end()
            status, stack, _, pythons, _ = process.death
            return crash_violation(0, status, [*process.log], stack=stack, pythons_stack=pythons)

        yield run


def text_of(violation: Violation) -> str:
    return violation.witnesses[0].text


@pytest.mark.parametrize("handling", ["-", "return", "raise", "kill", "abort", "exit", "0", "9"])
def test_a_segfault_is_known_by_its_function_whatever_its_handler_does(
    crash: Crash, toy: str, handling: str
) -> None:
    recorded = crash(toy, "reroute", handling, 0)
    assert "(in reroute, called by work)" in text_of(recorded)
    assert not is_similar_crash(recorded, crash(toy, "expire", handling, 0))
    assert same_violation(recorded, crash(toy, "reroute", handling, int(handling != "abort")))


@pytest.mark.parametrize("bug", ["measure", "jump"])
def test_a_fault_in_the_c_library_or_at_a_bad_pointer_is_its_callers(
    crash: Crash, toy: str, bug: str
) -> None:
    assert crash(toy, bug, "-", 0).witnesses[0].place == bug


@pytest.mark.parametrize("flags", ["-s", "-static", "-no-pie", "-Dnoinline=unused"])
def test_two_segfaults_are_told_apart_in_any_kind_of_program(
    crash: Crash, tmp_path: Path, flags: str
) -> None:
    toy = build(tmp_path / "toy", flags)
    recorded = crash(toy, "reroute", "-", 0)
    assert same_violation(recorded, crash(toy, "reroute", "-", 5))
    assert not same_violation(recorded, crash(toy, "expire", "-", 0))


def test_another_build_has_the_crash_though_its_code_has_moved(
    crash: Crash, toy: str, tmp_path: Path
) -> None:
    recorded, moved = crash(toy, "reroute", "-", 0), build(tmp_path / "new", change="sink *= 7;")
    assert same_violation(recorded, crash(moved, "reroute", "-", 0))
    assert not is_similar_crash(recorded, crash(moved, "expire", "-", 0))


def test_winnow_cannot_tell_the_crashes_of_two_stripped_builds_apart_and_says_so(
    crash: Crash, tmp_path: Path
) -> None:
    builds = (build(tmp_path / "toy", "-s", change=it) for it in ("", "sink *= 7;"))
    old, new = (crash(each, "reroute", "-", 0) for each in builds)
    assert same_violation(old, new)
    assert "cannot tell" in liberty_in_words(old.witnesses[0], new.witnesses[0])


def test_a_stack_overflow_is_known_by_its_recursion_wherever_in_that_it_comes(
    crash: Crash, toy: str
) -> None:
    recorded, *others = (crash(toy, "overflow", "raise", depth) for depth in range(5))
    assert "a stack overflow in visit, walk" in text_of(recorded)
    assert all(same_violation(recorded, each) for each in others)
    assert not any(same_violation(recorded, crash(toy, it, "raise", 0)) for it in ("new", "walk"))


def test_segfaults_in_two_functions_of_one_deep_recursion_are_two_crashes(
    crash: Crash, toy: str
) -> None:
    recorded = crash(toy, "walk", "-", 0)
    assert same_violation(recorded, crash(toy, "walk", "-", 9))
    assert not same_violation(recorded, crash(toy, "visit", "-", 0))


def test_an_assertion_is_one_crash_whatever_its_handler_prints_after_it(
    crash: Crash, toy: str
) -> None:
    recorded = crash(toy, "a", "raise", 0)
    assert "first != 1" in text_of(recorded)
    assert same_violation(recorded, crash(toy, "a", "raise", 1))
    assert not same_violation(recorded, crash(toy, "b", "raise", 0))


@pytest.mark.parametrize("bug", ["map->count(1)", "std::map<int, int>().at(1)"])
@pytest.mark.parametrize("crash", ["skipped time"], indirect=True)
def test_the_templates_of_cpps_library_do_not_name_a_crash(
    crash: Crash, tmp_path: Path, bug: str
) -> None:
    source = f"#include <map>\nstd::map<int, int> *map; int main() {{ return {bug}; }}"
    compiler = ["g++", "-static-libstdc++", "-xc++", "-", "-o", str(tmp_path / "toy")]
    subprocess.run(compiler, input=source, text=True, check=True)
    assert text_of(crash(tmp_path / "toy")).endswith("(in main)")


@pytest.mark.parametrize(
    "words",
    [
        ("-c", PYTHON),
        ("-X", "faulthandler", "-c", PYTHON),
        ("-c", f"import faulthandler; faulthandler.enable(){PYTHON}"),
        (
            "-c",
            f"import os; os.closerange(3, 1 << 16)\nif os.fork(): os.read(os.pipe()[0], 1){PYTHON}",
        ),
        ("-c", PYTHON.replace("globals()[sys.argv[1]]()", IN_A_THREAD)),
    ],
    ids=["as it is", "with faulthandler", "which it enables itself", "in a daemon", "in a thread"],
)
def test_a_segfault_of_python_is_known_by_its_own_function(
    crash: Crash, words: tuple[str, ...]
) -> None:
    python = sys.executable, *words
    recorded = crash(*python, "reroute")
    assert same_violation(recorded, crash(*python, "reroute"))
    assert not same_violation(recorded, crash(*python, "expire"))


@pytest.mark.parametrize("fault", ["import ctypes; ctypes.string_at(0)", "import os; os.abort()"])
def test_to_read_pythons_stack_adds_nothing_to_its_log(fault: str) -> None:
    command = [sys.executable, "-c", fault]
    ended = subprocess.run(command, env=with_line_buffers({}), capture_output=True, check=False)
    assert ended.returncode < 0 and not ended.stdout + ended.stderr


@pytest.mark.parametrize("has_a_stack", [True, False])
def test_a_stored_segfault_of_python_that_names_no_function_comes_back(
    crash: Crash, has_a_stack: bool
) -> None:
    seen = crash(sys.executable, "-c", PYTHON, "reroute")
    words = seen.witnesses[0].last_words
    assert words
    stored = crash_violation(0, -11, [], stack=words.stack)
    if not has_a_stack:
        (witness,) = crash_violation(0, -11, []).witnesses
        assert witness.last_words
        witness = replace(witness, last_words=replace(witness.last_words, stack=None))
        stored = Violation("crash", (witness,))
    assert same_violation(stored, seen)


def test_a_signal_from_outside_has_no_place(crash: Crash) -> None:
    (witness,) = crash("/bin/sh", "-c", "sleep 9 & kill -ABRT $!; wait; sleep 9").witnesses
    assert witness.kind == "signal 6" and not witness.place
    assert "the signal was sent to it" in liberty_in_words(witness, witness)


def test_a_child_that_is_killed_or_loses_its_reader_is_no_crash(crash: Crash) -> None:
    script = "yes | head -1; sleep 9 & kill $!; sleep 9 & kill -KILL $!; exit 5"
    assert crash("/bin/sh", "-c", script).witnesses[0].kind == "status 5"


def test_an_exit_after_a_fault_that_was_survived_has_no_stack(crash: Crash) -> None:
    (witness,) = crash("/bin/sh", "-c", "trap : SEGV; kill -SEGV $$; exit 5").witnesses
    assert witness.kind == "status 5" and witness.last_words and not witness.last_words.stack


@pytest.mark.parametrize("crash", ["real time"], indirect=True)
def test_in_real_time_a_debugger_can_run_the_program(
    crash: Crash, toy: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    source = "int main() { return fork() ? wait(0), 4 : ptrace(0, 0, 0, 0) && raise(11); }"
    compiler = ["gcc", "-w", "-std=gnu89", "-xc", "-", "-o", str(tmp_path / "debugger")]
    subprocess.run(compiler, input=source, text=True, check=True)
    assert crash(tmp_path / "debugger").witnesses[0].kind == "status 4"
    monkeypatch.setenv(UNWATCHED_VARIABLE, "1")
    (witness,) = crash(toy, "reroute", "-", 0).witnesses
    assert "cannot tell" in liberty_in_words(witness, witness)


@pytest.mark.parametrize("invariant", ["crash", "loop"])
def test_the_death_of_a_supervisors_child_is_a_crash(
    toy: str, tmp_path: Path, invariant: str
) -> None:
    code = f"def react(switch): os.system('{toy} reroute - 0')"
    target, trace = make_target(tmp_path / "target", code, f'"{invariant}"'), tmp_path / "trace"
    status, *_ = winnow("record", target, "-t", "ring:4", "-s", cuts(tmp_path, 1), "-o", trace)
    summary = read_trace(trace).summary
    if invariant == "crash":
        assert status == 1 and summary.violation and "in reroute" in text_of(summary.violation)
        assert winnow("replay", trace, "--real-time")[1]["reproduced"]
    else:
        assert not summary.violation and "in reroute" in " ".join(summary.warnings)


TRIES_AT_THE_START = {
    "at each start": ("os.system('TOY reroute - 0')", 0),
    "at two places": ("os.system('TOY reroute - 0; TOY expire - 0')", 0),
    "only at a restart": ("os.system('test -e seen && TOY reroute - 0; touch seen')", 1),
    "elsewhere at a restart": ("os.system('TOY $(cat seen || echo r) - 0; echo e > seen')", 1),
    "at each start, and after it": (
        "os.system('TOY reroute - 0'); react = lambda _: os.system('TOY reroute - 0')",
        1,
    ),
}


@pytest.mark.parametrize(("code", "status"), TRIES_AT_THE_START.values(), ids=TRIES_AT_THE_START)
def test_a_childs_fault_is_no_crash_if_it_is_a_part_of_the_first_start(
    toy: str, tmp_path: Path, code: str, status: int
) -> None:
    target = make_target(tmp_path / "target", f"react = id; {code.replace('TOY', toy)}")
    lines = [{"do": f"controller-{it}", "replica": 0} for it in ("crash", "start")]
    lines += [{"do": "settle"}, {"do": "link-down", "a": 1, "b": 2}]
    (scenario := tmp_path / "scenario.jsonl").write_text("\n".join(map(json.dumps, lines)))
    assert winnow("record", target, "-t", "ring:4", "-s", scenario)[0] == status


TRIES = "def tries(): os.wait() if os.fork() else ctypes.CDLL('./try.so').attempt()"


@pytest.mark.parametrize(
    ("instruction", "code", "status"),
    [
        ("0x06", "tries(); os.fork() or time.sleep(1e6); react = id", 0),
        ("0x06", "react = lambda _: tries()", 4),
        ("0x0f, 0x0b", "react = lambda _: tries()", 1),
        ("0x06", "react = lambda _: ctypes.CDLL('./try.so').attempt()", 1),
    ],
    ids=["before it forks workers", "once it is ready", "a compiler's trap", "not in a child"],
)
def test_a_childs_instruction_that_the_machine_lacks_is_not_blamed(
    tmp_path: Path, instruction: str, code: str, status: int
) -> None:
    library, source = tmp_path / "try.so", f'void attempt() {{ asm(".byte {instruction}"); }}'
    subprocess.run(
        ["gcc", "-shared", "-xc", "-", "-o", library], input=source, text=True, check=True
    )
    code = f"import ctypes\n{TRIES}\n{code}".replace("./try.so", str(library))
    target = make_target(tmp_path / "target", code)
    assert winnow("record", target, "-t", "ring:4", "-s", cuts(tmp_path, 1))[0] == status


def test_a_child_that_a_supervisor_replaces_at_the_start_has_crashed(tmp_path: Path) -> None:
    code = """
    import ctypes
    if not os.fork():
        ctypes.string_at(0)
    os.wait()
    if os.fork():
        os.wait()
    react = id
    """
    target = make_target(tmp_path / "target", code)
    status, answer, errors = winnow("record", target, "-t", "ring:4", "-s", cuts(tmp_path, 1))
    assert status and "signal 11" in f"{answer} {errors}"


@pytest.mark.parametrize(("message", "is_hit"), [("no route", True), ("usage", False)])
def test_a_build_that_has_only_put_its_exit_under_a_supervisor_still_has_it(
    tmp_path: Path, message: str, is_hit: bool
) -> None:
    old = make_target(tmp_path / "old", "def react(switch): sys.exit('no route')")
    new = make_target(tmp_path / "new", f"def react(switch): os.system('echo {message}; exit 1')")
    answer = winnow("replay", failure(tmp_path, old, 1, "ring:4"), "--target", new)
    assert answer[0] == answer[1]["reproduced"] == is_hit


@pytest.mark.parametrize(("handling", "outcome"), [("-", "reproduced"), ("exit", "inconclusive")])
def test_a_stored_segfault_is_found_under_another_builds_supervisor(
    toy: str, tmp_path: Path, handling: str, outcome: str
) -> None:
    words = [toy, "reroute", "-", "0"]
    old = make_target(tmp_path / "old", f"def react(switch): os.execv('{toy}', {words})")
    new = make_target(tmp_path / "new", f"def react(switch): os.system('{toy} r {handling} 0')")
    trace = read_trace(failure(tmp_path, old, 1, "ring:4"))
    stored = replace(trace, header=replace(trace.header, sees_children_die=False))
    assert Replayer(stored, load_target(new)).attempt().outcome == outcome


def segfault(*functions: str, checksum: str = "old") -> Violation:
    frames = tuple(StackFrame(it, "ctl", checksum, len(it)) for it in functions)
    return crash_violation(0, -11, [], stack=CallStack(frames))


def test_a_stored_crash_with_no_stack_goes_by_what_its_log_has_named() -> None:
    (witness,) = (seen := segfault("reroute", "main")).witnesses
    assert witness.last_words
    for named, is_same in ("", True), ("reroute", True), ("expire", False):
        words = replace(witness.last_words, stack=None, interrupted=named)
        stored = replace(seen, witnesses=(replace(witness, place="", last_words=words),))
        assert same_violation(stored, seen) is is_same


def test_a_segfault_that_a_build_has_inlined_or_reaches_by_another_path_may_be_the_bug() -> None:
    recorded = segfault("cost", "reroute", "main")
    assert may_be_same_crash(recorded, segfault("reroute", "main", checksum="new"))
    assert may_be_same_crash(recorded, segfault("cost", "expire", "main"))


def of_java(stack: list[str]) -> Violation:
    frames = (f"\tat Routes.{it}(Routes.java:3)" for it in stack)
    return crash_violation(
        0, 1, ['Exception in thread "main" java.lang.StackOverflowError', *frames]
    )


def of_a_sanitizer(stack: list[str]) -> Violation:
    frames = (f"    #{at} 0x561e in void {it}<int>(T) /a.c:3" for at, it in enumerate(stack[:248]))
    summary = f"SUMMARY: AddressSanitizer: stack-overflow /src/a.c:3 in {stack[0]}"
    return crash_violation(0, 1, [*frames, "", summary, "==13635==ABORTING"])


def of_a_java_thread(stack: list[str]) -> Violation:
    frames = (f"\tat Routes.{it}(Routes.java:3)" for it in stack)
    death = judged("\n".join(['Exception in thread "a" java.lang.StackOverflowError', *frames, ""]))
    assert death
    return death


@pytest.mark.parametrize("thrown", [of_java, of_a_java_thread, of_a_sanitizer])
def test_an_exception_for_a_full_stack_is_known_by_its_recursion(
    thrown: Callable[[list[str]], Violation],
) -> None:
    stack = ["walk", "visit", "edge", "relax", "weigh"] * 200
    recorded = thrown(stack)
    assert all(same_violation(recorded, thrown(it)) for it in (stack[2:], ["count", *stack]))
    others = ["expire", "renew"] * 500, ["expire", "walk"] * 500, ["expire", "walk", "main"]
    assert not any(same_violation(recorded, thrown(it)) for it in others)
