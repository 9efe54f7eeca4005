import json
import string
import subprocess
from itertools import islice, product
from pathlib import Path

import pytest
from msgspec.structs import astuple, replace

from winnow.testbed.processes.crash import crash_violation
from winnow.trace.crash_names import with_remarks
from winnow.trace.crashes import (
    TAIL_LINES,
    digest_of,
    names_in,
    with_crash_read_anew,
    without_last_words,
)
from winnow.trace.events import Summary
from winnow.trace.sameness import same_violation
from winnow.trace.violation import LastWords, Violation, Witness


def place(*log: str) -> str:
    return crash_violation(0, 3, log).witnesses[0].place


def test_an_error_that_the_controller_lived_through_does_not_name_its_crash() -> None:
    assert place("error from switch 3", "installed the default route", "leader is 2") == place()


def test_last_words_and_a_panic_tell_crashes_apart() -> None:
    assert place("leader is 2", "error: no route for 7", "  at route") == "error: no route for #"
    panic = ("panic: nil map", "", "goroutine 1 [running]:", "main.main()")
    assert place(*panic) == "panic: nil map in main.main"


def test_a_line_that_only_repeats_the_signal_does_not_make_another_crash() -> None:
    last_words = "00004|fatal_signal|WARN|terminating with signal 11 (Segmentation fault)"
    assert crash_violation(0, -11, [last_words]) == crash_violation(0, -11, [])


SOURCE = """
#include <stdlib.h>
void on_link(void) { volatile char *p = malloc(8); free((void *)p); p[1] = 1; }
void on_host(void) { volatile char *p = malloc(8); p[9] = 1; }
int main(int count, char **words) { if (count > 1) on_link(); else on_host(); }
"""

LIVED_THROUGH = [
    "Task exception was never retrieved",
    "Traceback (most recent call last):",
    '  File "poller.py", line 3, in poll',
    "    await switch.read_ports()",
    "TimeoutError: no answer",
    "leader is 2",
]


def test_a_use_after_free_and_an_overflow_in_another_function_are_two_crashes(
    tmp_path: Path,
) -> None:
    (tmp_path / "toy.c").write_text(SOURCE)
    subprocess.run(
        ["gcc", "-g", "-fsanitize=address", "toy.c", "-o", "toy"], cwd=tmp_path, check=True
    )
    logs = [
        subprocess.run(
            [tmp_path / "toy", *words], capture_output=True, text=True, check=False
        ).stderr
        for words in (["link"], [])
    ]
    assert "heap-use-after-free" in logs[0] and "heap-buffer-overflow" in logs[1]
    one, other = (crash_violation(0, 1, log.splitlines()[-TAIL_LINES:]) for log in logs)
    assert not same_violation(one, other), f"both are known only as {one.witnesses[0].place!r}"


def test_a_traceback_that_the_controller_lived_through_does_not_name_its_crash() -> None:
    one, other = (
        crash_violation(0, 1, [*LIVED_THROUGH, last_words])
        for last_words in ("FATAL: the generation went backwards", "FATAL: the routes are corrupt")
    )
    assert not same_violation(one, other), f"both are known only as {one.witnesses[0].place!r}"


def python(function: str, error: str) -> str:
    frame = f'  File "a.py", line 3, in {function}\n    f()'
    return f"Traceback (most recent call last):\n{frame}\n{error}"


def java(function: str, depth: int = 1) -> str:
    frames = ["java.base/java.util.ArrayDeque.pop", f"Main.{function}", *["Main.serve"] * depth]
    return "\n\tat ".join(["java.util.NoSuchElementException", *(f"{f}(A.java:1)" for f in frames)])


def go(function: str, others: int = 0) -> str:
    stack = f"panic({{0x1}})\n\t/go/panic.go:1\nmain.(*Table).{function}(0x2)\n\t/src/main.go:12"
    idle = "\n\ngoroutine 2 [select]:\nmain.idle()\n\t/src/main.go:40" * others
    return f"panic: nil map\n\ngoroutine 1 [running]:\n{stack}{idle}"


def crash(log: str) -> Violation:
    return crash_violation(0, 1, log.splitlines())


REMARKS = (
    "link fault at switch 7",
    "link fault",
    "WARN a peer is slow",
    "closing the pool",
    "a host has moved",
    "heard from a peer",
    "INFO heard from a peer",
    "rerouted round link 3",
    "leader is 1",
)


def is_same_but_for_remarks(recorded: Violation, seen: Violation) -> bool:
    """Compares two crashes of a controller that has been seen to live through those lines."""
    return same_violation(recorded, with_remarks(seen, map(digest_of, names_in(REMARKS))))


@pytest.mark.parametrize(
    "log",
    [
        python("WORD", "KeyError: 3") + "\nFATAL: giving up",
        python("WORD", "KeyError: 3") + "\nTask was destroyed but it is pending!" * 50,
        python("WORD", "KeyError: 3") + "\nException ignored in: <f>\n" + python("g", "OSError"),
        python("WORD", "KeyError: 3")
        + "\n\nThe above exception was the direct cause of the following exception:\n\n"
        + python("main", "Died: a task failed"),
        python("WORD", '  File "/usr/lib/python3.11/queue.py", line 1, in get\n_queue.Empty'),
        java("WORD", depth=1000),
        "java.lang.RuntimeException\n\tat Main.main(A.java:1)\nCaused by: " + java("WORD"),
        go("WORD", others=300),
        "TypeError: no port\n    at WORD (/src/a.js:1:2)\n\nNode.js v20.1.0",
        "toy: toy.c:12: WORD: Assertion `port' failed.\nAborted (core dumped)",
        "terminate called after throwing an instance of 'std::out_of_range'\n  what():  WORD",
        '{"level":"fatal","ts":"2027-01-05","msg":"WORD failed"}',
        "F0105 12:00:01.5 routes.go:12] WORD failed",
        "2027/01/05 12:00:00 serving\n2027/01/05 12:00:01 cannot WORD switch 7",  # Go's log.Fatal
    ],
)
def test_crashes_that_differ_only_in_their_function_are_two(log: str) -> None:
    one, other = (crash(log.replace("WORD", word)) for word in ("reroute", "rebalance"))
    assert same_violation(one, one)
    assert not same_violation(one, other)


@pytest.mark.parametrize(
    ("one", "other"),
    [
        ("FATAL pending: []", "FATAL pending: [Port(1), Port(2)]"),
        ("FATAL pending: ", "FATAL pending: 1, 2"),
        ("Sunday, May 31 11:59 PM FATAL no route", "Monday, June 1 12:01 AM FATAL no route"),
        (java("reroute"), java("reroute", depth=100)),
        (python("poll", "TimeoutError") + "\n" + go("reroute"), go("reroute", others=50)),
    ],
)
def test_one_crash_is_known_in_other_words(one: str, other: str) -> None:
    assert same_violation(crash(one), crash(other))
    assert same_violation(crash(other), crash(one))


def test_only_words_from_before_the_latest_inputs_may_fail_to_come_back() -> None:
    log = ["FATAL: no route"]
    silent, stale = crash(""), crash_violation(0, 1, log, stale_lines=1)
    assert same_violation(stale, silent) and same_violation(stale, crash(*log))
    assert not same_violation(crash(*log), silent)
    assert not same_violation(stale, crash("FATAL: no leader"))


def test_a_last_line_that_may_be_there_by_chance_need_not_come_back() -> None:
    other = ["rerouted round link 3"]
    for status, log, stale_lines in (
        (1, ["leader is 1", "leader is 2"], 0),  # it says that all the time
        (1, ["leader is 2"], 1),  # it lived on after that
        (-9, ["leader is 2"], 0),  # it did not choose to end
        (1, [], 0),
    ):
        recorded = crash_violation(0, status, log, stale_lines=stale_lines)
        assert is_same_but_for_remarks(recorded, crash_violation(0, status, other))


def as_once_recorded(log: str, place: str, error: str) -> Violation:
    text = "replica 0 exited with status 1" + (f": {error}" if error else "")
    violation = Violation("crash", (Witness("status 1", place, text),))
    tail = "\n".join(log.splitlines()[-TAIL_LINES:])
    read = with_crash_read_anew(Summary(0, 0, 0, 0, 0, violation, log_tails=(tail,))).violation
    assert read and replace(read.witnesses[0], last_words=None) == violation.witnesses[0]
    assert same_violation(violation, read), "its certificate must still verify"
    return read


def test_the_crash_of_an_older_trace_is_read_anew_from_its_log() -> None:
    in_python = python("f", "KeyError: 3")
    old = as_once_recorded(in_python, "KeyError: # in f", "KeyError: 3")
    assert same_violation(old, crash(in_python))
    assert not same_violation(old, crash(python("g", "KeyError: 3")))
    for old, log in (
        (as_once_recorded(go("reroute"), "panic: nil map", "panic: nil map"), go),
        (as_once_recorded(java("reroute", 20), "", ""), java),
    ):
        assert same_violation(old, crash(log("reroute")))
        assert not same_violation(old, crash(log("rebalance")))


def test_an_older_trace_that_kept_too_little_of_its_log_still_comes_back() -> None:
    for log in (java("reroute", depth=100), go("reroute", others=50)):
        assert same_violation(as_once_recorded(log, "", ""), crash(log))


# What C's `printf` has kept in its buffer comes only at the exit, and so after the complaint.
BUFFERED = "\n".join(f"loaded module {letter}" for letter in string.ascii_letters)


@pytest.mark.parametrize("status", [1, -6], ids=["exit", "abort"])
@pytest.mark.parametrize(
    "log",
    [
        "link fault at switch 7\nWHY",
        "critical path of 3 hops\nWHY",
        python("export", "OSError: no metrics") + "\nWHY",
        "ERROR:root:WHY\nINFO:root:shutting down",
        "WHY\nFATAL: giving up",
        "WHY\n" + "closing switch 7\n" * 400 + "saving the state\ngoodbye",
        "WHY\n" + BUFFERED,
    ],
)
def test_another_complaint_is_another_crash_whatever_stands_round_it(log: str, status: int) -> None:
    one, other = (
        crash_violation(0, status, log.replace("WHY", why).splitlines())
        for why in ("no route to the gateway", "the lease went backwards")
    )
    assert same_violation(one, one)
    assert not same_violation(one, other)


@pytest.mark.parametrize(
    ("one", "other"),
    [
        ("link fault at switch 7\nno route", "no route"),
        ("WARN a peer is slow\nno route", "no route"),
        (java("reroute") + "\nclosing the pool", java("reroute")),
        (f"no route\na host has moved\n{BUFFERED}", f"no route\n{BUFFERED}"),
        ("no route\nINFO heard from a peer", "no route"),
        ("FATAL no route\nsaving\nheard from a peer", "FATAL no route\nsaving"),
        ("link fault\na host has moved\nno route\nno route", "link fault\nno route\nno route"),
        ("INFO a host has moved\nno route", "INFO flushed all tables\nno route"),
        ("link 1 is down\nlink 2 is down\na host has moved\nno route", "link 2 is down\nno route"),
        ("a host has moved\n" + java("reroute"), "flushed all tables\n" + java("reroute")),
    ],
)
def test_harmless_lines_round_a_complaint_make_no_other_crash(one: str, other: str) -> None:
    assert is_same_but_for_remarks(crash(one), crash(other))
    assert is_same_but_for_remarks(crash(other), crash(one))


def is_one_crash(log: str, word: str, other_word: str) -> bool:
    return same_violation(*(crash(log.replace("WORD", each)) for each in (word, other_word)))


@pytest.mark.parametrize(
    "log",
    [
        python("react", "KeyError: 3") + "\nstate dumped to /var/tmp/dump-WORD",
        python("react", "KeyError: 3") + "\nstate dumped to dir=/tmp/tmpWORD/state.json, bye",
    ],
)
def test_the_name_of_a_temporary_file_makes_no_other_crash(log: str) -> None:
    assert is_one_crash(log, "qhzkwa", "mbxrte")


@pytest.mark.parametrize(
    "log",
    [
        "INFO started\nINFO cannot WORD",
        "link fault\nWARNING cannot WORD",
        "link fault\ncannot WORD /etc/routes",
        "ERROR cannot WORD\nINFO shutting down",
        python("export", "OSError: no metrics") + "\ncannot WORD",
        python("export", "OSError: no metrics") + "\ncannot WORD /var/tmp/dump-qhzkwa",
    ],
)
def test_another_word_in_the_complaint_makes_another_crash(log: str) -> None:
    assert not is_one_crash(log, "read", "send")


@pytest.mark.parametrize(
    ("one", "other"),
    [
        ("/etc/ctl/routes", "/var/lib/leases"),
        ("/etc/ctl/routes", "/etc/ctl/leases"),
        ("/etc/ctl/routes.2", "/var/lib/leases"),
        ("/etc/ctl/old-routes", "/etc/ctl/new-routes"),
        ("/etc/ctl/known-routes", "/etc/ctl/known-switches"),
    ],
)
def test_another_path_in_a_complaint_after_a_caught_exception_makes_another_crash(
    one: str, other: str
) -> None:
    log = python("export", "OSError: no metrics") + "\ncannot load WORD"
    assert not is_one_crash(log, one, other) and not is_one_crash(log, other, one)


def test_another_path_counts_though_an_earlier_version_took_the_complaint_for_harmless() -> None:
    log = python("export", "OSError: no metrics") + "\ncannot load "
    (witness,) = crash(log + "/etc/ctl/routes").witnesses
    assert witness.last_words
    words = replace(witness.last_words, loose_lines=witness.last_words.new_lines)
    recorded = Violation("crash", (replace(witness, last_words=words),))
    assert same_violation(recorded, crash(log + "/etc/ctl/routes"))
    assert not same_violation(recorded, crash(log + "/var/lib/leases"))


def test_a_temporary_files_name_may_have_a_digit_in_one_run_and_none_in_the_next() -> None:
    log = python("react", "KeyError: 3") + "\nstate dumped to /tmp/tmpWORD"
    assert is_one_crash(log, "qh3kwa_x", "mbx_rtex") and is_one_crash(log, "mbx_rtex", "qh3kwa_x")


def test_a_complaint_that_the_controller_survived_does_not_make_its_crash_the_same() -> None:
    recorded, other = crash("no route"), crash("no route\nthe lease went backwards")
    assert not same_violation(recorded, other) and not same_violation(other, recorded)


def test_a_silent_exit_is_another_crash_than_one_with_a_complaint() -> None:
    assert not same_violation(crash("started\nthe lease went backwards"), crash("started"))
    silent = crash_violation(0, 1, ["started"], stale_lines=1)
    assert not same_violation(crash("started\nthe lease went backwards"), silent)
    assert not same_violation(crash("the lease went backwards"), crash(""))


def test_the_complaint_need_not_be_new_in_a_replay_nor_a_remark_come_back() -> None:
    assert same_violation(crash("no route"), crash("no route\nno route"))
    assert same_violation(crash("no route"), crash_violation(0, 1, ["no route"], stale_lines=1))
    assert is_same_but_for_remarks(crash("INFO heard from a peer"), crash(""))


def test_a_complaint_is_told_from_an_exit_that_follows_another_new_line() -> None:
    assert not same_violation(crash("started\nthe lease went backwards"), crash("started"))


def as_json(**fields: object) -> str:
    return json.dumps({"time": "2027-01-05 12:00:01"} | fields)


STRUCTURED_OR_PADDED = [
    as_json(level="CRITICAL", message="unhandled", exc_info=python("WORD", "KeyError: 3")),
    as_json(level="ERROR", message="unhandled", stack_trace=java("WORD", depth=30)),
    as_json(msg="died", err={"stack": "TypeError: no port\n    at WORD (/src/a.js:1:2)"}),
    as_json(event="cannot WORD", level="critical"),
    as_json(event="WORD_failed", error="timeout", level="critical"),
    as_json(what="cannot WORD switch 7", level="fatal"),
    "level='critical' event='cannot WORD' switch=7",
    "   400 INFO listening\n   412 CRITICAL cannot WORD",
    " INFO listening\nFATAL cannot WORD",
    " INFO listening\n WARN cannot WORD",
]


@pytest.mark.parametrize("log", STRUCTURED_OR_PADDED)
def test_crashes_are_told_apart_in_a_log_of_json_or_with_padded_lines(log: str) -> None:
    assert not is_one_crash(log, "reroute", "rebalance")
    assert is_one_crash(log, "reroute", "reroute")


def test_crashes_are_not_told_apart_by_their_other_fields_or_by_their_padding() -> None:
    assert is_one_crash(as_json(event="no route", level="fatal", id="WORD"), "qhzkwa", "mbxrte")
    assert is_one_crash("WORD CRITICAL no route", "   412", "123456")
    remark = as_json(level="info", event="a host has moved")
    assert is_same_but_for_remarks(crash(f"no route\n{remark}"), crash("no route"))
    in_python = python("f", "KeyError: 3").replace("f()", "WORD")
    assert is_one_crash(in_python, "ERRORS[3]", "errors[3]")


@pytest.mark.parametrize("log", [STRUCTURED_OR_PADDED[at] for at in (0, 3, 7)])
def test_an_older_traces_crashes_are_told_apart_by_structured_or_padded_lines(log: str) -> None:
    same, other = (crash(log.replace("WORD", word)) for word in ("reroute", "rebalance"))
    old = as_once_recorded(log.replace("WORD", "reroute"), "", "")
    assert same_violation(old, same) and not same_violation(old, other)
    (witness,) = same.witnesses
    assert witness.last_words and witness.last_words.folded
    folded = LastWords(*astuple(witness.last_words.folded))
    assert same_violation(Violation("crash", (replace(witness, last_words=folded),)), same)


TIMED_OUT = python("call_store", "TimeoutError")


@pytest.mark.parametrize(
    "log",
    [
        as_json(level="CRITICAL", message="cannot WORD", exc_info=TIMED_OUT),
        as_json(level="CRITICAL", message="cannot WORD")
        + "\n"
        + as_json(level="DEBUG", message="ignored while shutting down", exc_info=TIMED_OUT),
    ],
)
def test_a_quoted_stack_hides_no_complaint(log: str) -> None:
    assert not is_one_crash(log, "withdraw", "renew")


@pytest.mark.parametrize("log", [STRUCTURED_OR_PADDED[at] for at in (0, 3)])
def test_a_trace_that_has_folded_new_lines_is_read_anew_too(log: str) -> None:
    survived = as_json(level="CRITICAL", message="no metrics")
    logs = [[survived, log.replace("WORD", word)] for word in ("reroute", "rebalance")]
    same, other = (crash_violation(0, 1, each, stale_lines=1) for each in logs)
    (witness,) = same.witnesses
    assert witness.last_words and witness.last_words.folded
    folded = LastWords(*astuple(witness.last_words.folded))
    stored = Violation("crash", (replace(witness, last_words=folded),))
    summary = Summary(0, 0, 0, 0, 0, stored, log_tails=("\n".join(logs[0]),), crash_rules=1)
    read = with_crash_read_anew(summary).violation
    assert read and same_violation(read, same) and not same_violation(read, other)
    assert same_violation(stored, read), "its certificate must still verify"


@pytest.mark.parametrize(
    "log",
    [
        as_json(level="ERROR", message="unhandled", exc_info=python("WORD_l2", "KeyError: 3")),
        as_json(level="ERROR", message="unhandled", stack_trace=java("of13.WORD", depth=3)),
        as_json(level="ERROR", message="so " * 400, exc_info=python("f", "OSError: cannot WORD")),
        as_json(level="ERROR", message="can't", exc_info=python("WORD", "KeyError: 'port'")),
    ],
    ids=["a digit in the function", "or in its package", "a long message", "an apostrophe"],
)
def test_no_mask_hides_a_quoted_stack(log: str) -> None:
    assert not is_one_crash(log, "withdraw", "renew")


def as_stored_folded(log: list[str], stale_lines: int = 0) -> Violation:
    """The crash as it is read from a trace of the version that could not unfold its lines."""
    (witness,) = crash_violation(0, 1, log, stale_lines=stale_lines).witnesses
    assert witness.last_words and witness.last_words.folded
    folded = LastWords(*astuple(witness.last_words.folded))
    stored = Violation("crash", (replace(witness, last_words=folded),))
    summary = Summary(0, 0, 0, 0, 0, stored, log_tails=("\n".join(log),), crash_rules=1)
    read = with_crash_read_anew(summary).violation
    assert read and same_violation(stored, read), "its certificate must still verify"
    return read


def test_an_older_trace_whose_quoted_stack_precedes_a_farewell_is_read_anew() -> None:
    def log_of(function: str, *before: str) -> list[str]:
        error = as_json(level="ERROR", message="unhandled", exc_info=python(function, "KeyError"))
        return [*before, error, as_json(level="INFO", message="shutting down")]

    old = as_stored_folded(log_of("withdraw", "started"), stale_lines=1)
    assert not same_violation(old, crash_violation(0, 1, log_of("renew")))
    assert same_violation(old, crash_violation(0, 1, log_of("withdraw")))
    assert is_same_but_for_remarks(
        old, crash_violation(0, 1, log_of("withdraw", "heard from a peer"))
    )


@pytest.mark.parametrize(
    "log",
    [
        'level=error event="exit" why=cannot_WORD',
        '{main} CRITICAL name="the controller" cannot WORD',
        as_json(level="CRITICAL", event="so " * 100, msg="cannot WORD"),
        python("f", "OSError") + "\ncannot copy /etc/ctl/old-WORD to /etc/ctl/new-WORD",
        "link fault\n" + BUFFERED.replace("loaded", "INFO") + "\nINFO cannot load WORD",
    ],
)
def test_what_an_earlier_version_told_apart_is_still_told_apart(log: str) -> None:
    assert not is_one_crash(log, "routes", "leases")


def test_a_line_before_a_padded_complaint_need_not_come_back() -> None:
    complaint = "   412 CRITICAL no route"
    assert is_same_but_for_remarks(crash(f"heard from a peer\n{complaint}"), crash(complaint))


@pytest.mark.parametrize("form", [as_json(level="CRITICAL", event="WORD"), "   412 CRITICAL WORD"])
def test_an_older_trace_comes_back_though_it_does_not_say_which_reports_were_stale(
    form: str,
) -> None:
    log, other = ([form.replace("WORD", it) for it in ("no metrics", why)] for why in "AB")
    for stale_lines in (0, 1):
        old = as_stored_folded(log, stale_lines)
        assert same_violation(old, crash_violation(0, 1, log, stale_lines=stale_lines))
        assert not same_violation(old, crash_violation(0, 1, other, stale_lines=stale_lines))


def loaded(count: int) -> str:
    names = islice(product(string.ascii_lowercase, repeat=3), count)
    return "\n".join(f"loaded module {''.join(name)}" for name in names)


@pytest.mark.parametrize("count", [64, 450])
def test_a_complaint_counts_under_a_full_buffer_of_different_lines(count: int) -> None:
    logs = (f"no route\n{remark}\n{loaded(count)}" for remark in ("link fault", ""))
    assert is_same_but_for_remarks(*map(crash, logs))
    assert not is_one_crash(f"WORD\n{loaded(count)}", "no route", "the lease went backwards")


def test_an_older_trace_whose_tail_lacks_the_complaint_is_the_same_for_any_complaint() -> None:
    """So nothing can be asked of its replays but that they exit in the same way."""
    log = f"no route\n{loaded(TAIL_LINES)}".splitlines()
    stored = without_last_words(crash_violation(0, 1, log))
    summary = Summary(0, 0, 0, 0, 0, stored, log_tails=("\n".join(log[-TAIL_LINES:]),))
    old = with_crash_read_anew(summary).violation
    assert old and same_violation(old, crash_violation(0, 1, log))
    other = ["the lease went backwards", *log[1:]]
    assert without_last_words(crash_violation(0, 1, other)) == stored
