"""Two bugs that break one invariant in different words are two violations."""

import subprocess
import sys

import pytest
from msgspec.structs import replace

from tests.testbed.processes.test_crash import (
    as_json,
    crash,
    is_same_but_for_remarks,
    loaded,
    python,
)
from tests.testbed.verdict.test_logged_violations import died, judged
from winnow.testbed.judge.states import StateInvariant
from winnow.testbed.processes.crash import crash_violation
from winnow.testbed.system.addresses import ProcessId
from winnow.trace.crash_names import templates_between, with_noise
from winnow.trace.crashes import without_last_words
from winnow.trace.sameness import same_violation
from winnow.trace.targets.declarations import DeclaredInvariant
from winnow.trace.violation import Violation, Witness

PROGRAM = """
import asyncio, threading
def share_of(): return 1 // 0
def first_hop(): return [][0]
def while_handling():
    try: {}[5]
    except KeyError: BUG()
def wrapped():
    try: BUG()
    except Exception as error: raise RuntimeError("cannot route") from error
async def one(): BUG()
async def every():
    async with asyncio.TaskGroup() as group:
        for _ in range(TASKS): group.create_task(one())
def in_a_group(): asyncio.run(every())
threading.Thread(target=FORM).start()
"""


def are_one(recorded: Violation | None, seen: Violation | None) -> bool:
    assert recorded and seen
    return same_violation(recorded, seen)


@pytest.mark.parametrize(
    "form",
    [
        '{"time": TIME, "level": "ERROR", "msg": "WHAT"}',
        'time=TIME level=ERROR msg="WHAT"',
        'TIME ERROR WHAT err="timed out"',
        "TIME ERROR \x1b[1mWHAT\x1b[0m",
        "TIME ERROR can't go on: WHAT, and won't retry",
    ],
)
def test_a_forbidden_line_is_known_by_its_message_in_any_form_of_log(form: str) -> None:
    def line(what: str, time: str) -> Violation | None:
        return judged(form.replace("WHAT", what).replace("TIME", time) + "\n", "ERROR")

    assert are_one(line("lease 3 went backwards", "1.5"), line("lease  4 went backwards", "2.5"))
    assert not are_one(line("lease went backwards", "1.5"), line("clock went backwards", "1.5"))


def test_lines_that_different_patterns_forbid_are_two_violations() -> None:
    never = "ERROR", "code 17", "code 42"
    assert not are_one(judged("ERROR code 17\n", *never), judged("ERROR code 42\n", *never))


def test_a_stored_trace_whose_forbidden_line_was_masked_whole_still_comes_back() -> None:
    line = '{"msg": "ERROR lease went backwards"}'
    text = f"replica 0 logged a line that `never` forbids: {line}"
    stored = Violation("never", (Witness("forbidden-line", "#", text),))
    assert are_one(stored, judged(f"{line}\n", "ERROR"))


def test_a_word_of_a_forbidden_line_can_prove_random() -> None:
    recorded, seen = (judged(f"BAD request {it} has no route\n", "BAD") for it in ("qhzk", "mbxr"))
    assert recorded and seen and not are_one(recorded, seen)
    noise = templates_between(seen.witnesses[0], recorded.witnesses[0])
    assert are_one(recorded, replace(seen, witnesses=(with_noise(seen.witnesses[0], noise),)))


@pytest.mark.parametrize("form", ["while_handling", "wrapped", "in_a_group"])
def test_a_death_is_known_by_all_of_its_chained_exceptions(form: str) -> None:
    def death(bug: str, tasks: int = 1) -> Violation | None:
        code = PROGRAM.replace("BUG", bug).replace("FORM", form).replace("TASKS", str(tasks))
        done = subprocess.run([sys.executable, "-c", code], capture_output=True, check=True)
        return judged(done.stderr.decode())

    recorded = death("share_of")
    assert are_one(recorded, death("share_of", tasks=2))
    assert not are_one(recorded, death("first_hop"))
    fatal = "RuntimeError" if form == "wrapped" else "ZeroDivisionError"
    assert recorded and fatal in recorded.witnesses[0].text


def test_a_java_exception_is_known_by_its_cause_too() -> None:
    log = died("java-chained")
    assert not are_one(judged(log), judged(log.replace("Caused by: java.", "Caused by: other.")))


def test_a_disagreement_is_known_by_the_words_of_what_it_is_about() -> None:
    def disputed(*tables: str) -> Violation | None:
        invariant = StateInvariant(DeclaredInvariant("same", state="tables", per=("table",)))
        for table in tables:
            for replica, value in enumerate(("fresh", "stale")):
                invariant.note(ProcessId(replica, "controller"), (("table", table), ("is", value)))
        return invariant.check(lambda _: True)

    assert not are_one(disputed("acl"), disputed("routes"))
    assert are_one(disputed("acl"), disputed("routes", "acl"))
    assert are_one(disputed("of term 4"), disputed("of term 5"))


@pytest.mark.parametrize(
    ("recorded", "seen"),
    [("no route\ngoodbye", "goodbye"), (f"no route\n{loaded(500)}", f"no lease\n{loaded(500)}")],
    ids=["before a farewell", "buried"],
)
def test_a_crash_that_lacks_the_recorded_complaint_is_another(recorded: str, seen: str) -> None:
    assert not are_one(crash(recorded), crash(seen))


@pytest.mark.parametrize("farewell", ["see you soon", "FATAL: cannot continue"])
def test_a_crash_that_lacks_the_complaint_before_an_unusual_farewell_is_another(
    farewell: str,
) -> None:
    recorded = crash(f"heard from a peer\nno route\n{farewell}")
    assert not is_same_but_for_remarks(recorded, crash(farewell))
    assert is_same_but_for_remarks(recorded, crash(f"no route\n{farewell}"))


@pytest.mark.parametrize("end", ["the lease went backwards\nshutting down", "the table is corrupt"])
def test_a_chance_remark_before_the_complaint_need_not_come_back(end: str) -> None:
    assert is_same_but_for_remarks(crash(f"heard from a peer\n{end}"), crash(end))


def test_a_chance_remark_before_a_mildly_worded_last_line_need_not_come_back() -> None:
    complaint = "the lease went backwards"
    assert is_same_but_for_remarks(crash(f"heard from a peer\n{complaint}"), crash(complaint))


def test_a_crash_that_lacks_the_first_of_two_complaints_is_another() -> None:
    assert not are_one(crash("no route\nthe daemon has failed"), crash("the daemon has failed"))


def test_a_crash_that_lacks_the_complaint_before_two_farewells_is_another() -> None:
    farewells = "closed the store\ngoodbye"
    assert not are_one(crash(f"no route\n{farewells}"), crash(farewells))


@pytest.mark.parametrize(
    ("recorded", "seen"),
    [
        ("", "the lease went backwards"),
        [python("f", "OSError") + f"\ncannot load /etc/old-{it}" for it in ("routes", "leases")],
        ("   412 no route", "   412 the lease went backwards"),
        ("cannot read\nthe daemon has failed", "cannot send\nthe daemon has failed"),
        ("no route\n" * 2, "the lease went backwards\n" * 2),
    ],
    ids=[
        "a silent recording",
        "like temporary files",
        "padded, no level",
        "one word",
        "logged twice",
    ],
)
def test_a_complaint_that_looks_like_noise_still_makes_another_crash(
    recorded: str, seen: str
) -> None:
    assert not are_one(crash(recorded), crash(seen))


IN_A_PACKAGE = (
    '  File "/lib/site-packages/grpc/_channel.py", line 9, in call\nRpcError: <that ended with:'
)


@pytest.mark.parametrize(
    "form",
    [
        'TIME ERROR cannot renew the WHAT err="deadline exceeded"',
        "TIME can't read the WHAT: it doesn't exist",
        "TIME \x1b[31mERROR\x1b[0m \x1b[1mWHAT is corrupt\x1b[0m",
        'TIME {"level": "error", "event": "WHAT is corrupt"}',
        python("f", IN_A_PACKAGE) + "\n\tstatus = Code.WHAT\n\ttime = TIME\n>",
        python("f", IN_A_PACKAGE) + '\n\tstatus = 9\n\tdetails = "WHAT expired at TIME"\n>',
        python("WHAT", IN_A_PACKAGE) + " TIME",
        "CRITICAL:of13:WHAT is corrupt since TIME",
    ],
    ids=[
        "a field",
        "apostrophes",
        "colours",
        "a prefix",
        "a status",
        "details",
        "a caller",
        "a logger",
    ],
)
def test_a_word_that_its_name_leaves_out_still_makes_another_crash(form: str) -> None:
    def ending(what: str, time: str) -> Violation:
        return crash(form.replace("WHAT", what).replace("TIME", time))

    assert are_one(ending("lease", "1.5"), ending("lease", "12.25"))
    assert not are_one(ending("lease", "1.5"), ending("journal", "1.5"))


def test_a_death_is_known_by_its_caller_and_by_the_further_lines_of_its_message() -> None:
    def death(caller: str, status: str) -> Violation | None:
        top = '  File "/usr/lib/python3.11/threading.py", line 1, in _bootstrap_inner\n  File'
        stack = python(caller, IN_A_PACKAGE).replace("  File", top, 1)
        return judged(f"Exception in thread Thread-1:\n{stack}\n\tstatus = {status}\n>\n")

    assert are_one(death("renew", "EXPIRED"), death("renew", "EXPIRED"))
    assert not are_one(death("renew", "EXPIRED"), death("renew", "EXISTS"))
    assert not are_one(death("renew", "EXPIRED"), death("add", "EXPIRED"))


def test_the_folder_in_a_quoted_stack_makes_no_other_crash() -> None:
    logs = (python("f", "KeyError").replace("a.py", f"/{it}/a.py") for it in ("qhzk", "mb3r"))
    assert are_one(*(crash(as_json(message="died", exc_info=log)) for log in logs))


def test_a_bare_field_beside_the_message_makes_no_other_crash() -> None:
    assert are_one(*(crash(f'level=fatal msg="no route" worker={it}') for it in ("alpha", "beta")))


def test_a_stored_name_that_lacks_the_further_words_still_comes_back() -> None:
    seen = judged("ERROR:of13:lease is corrupt\n", "ERROR")
    assert seen
    stored = replace(seen.witnesses[0], place="# is corrupt")
    assert are_one(replace(seen, witnesses=(stored,)), seen)
    assert not are_one(seen, judged("ERROR:of13:journal is corrupt\n", "ERROR"))


@pytest.mark.xfail(reason="it reads like an old remark", raises=AssertionError, strict=True)
def test_a_complaint_counts_though_an_input_came_during_the_shutdown() -> None:
    recorded = crash_violation(0, 1, ["no route", "goodbye"], stale_lines=1)
    assert are_one(recorded, crash("no route\ngoodbye")) and not are_one(recorded, crash("goodbye"))


@pytest.mark.parametrize(
    "endings",
    [
        ("stopping the arp task\nbye", "bye"),
        ("stopping arp\nbye", "stopping lldp\nbye"),
        ("ERROR a call was cancelled\nINFO stopped", "INFO stopped"),
        ("  checked acl", "  checked nat"),
    ],
)
def test_chatter_after_a_stack_makes_no_other_crash(endings: tuple[str, str]) -> None:
    assert are_one(*(crash(python("f", f"KeyError: 3\n{it}")) for it in endings))


@pytest.mark.xfail(reason="it reads like chatter", raises=AssertionError, strict=True)
def test_a_complaint_after_a_caught_exception_is_told_from_that_exception_alone() -> None:
    assert not are_one(crash(python("f", "OSError\nno route")), crash(python("f", "OSError")))


@pytest.mark.xfail(reason="they call themselves unimportant", raises=AssertionError, strict=True)
def test_two_complaints_that_are_marked_info_before_a_farewell_are_two_crashes() -> None:
    assert not are_one(*(crash(f"INFO no {it}\ngoodbye") for it in ("route", "lease")))


@pytest.mark.xfail(reason="that version noted no plain line", raises=AssertionError, strict=True)
def test_an_early_versions_plain_exit_is_told_from_another() -> None:
    assert not are_one(without_last_words(crash("no route")), crash("the lease went backwards"))


def test_many_farewells_before_a_fatal_line_hide_no_complaint() -> None:
    farewells = [*(f"INFO {line}" for line in loaded(20).splitlines()), "FATAL it has failed"]
    logs = ([why, *farewells] for why in ("no route", "the lease went backwards"))
    assert not are_one(*(crash_violation(0, 1, log) for log in logs))


def test_a_line_from_before_the_last_inputs_need_not_come_back() -> None:
    recorded = crash_violation(0, 1, ["the disk is slow", "FATAL no route"], stale_lines=1)
    assert are_one(recorded, crash("FATAL no route"))


@pytest.mark.xfail(reason="a shutdown logs errors too", raises=AssertionError, strict=True)
def test_an_error_after_a_caught_exception_must_come_back() -> None:
    logs = (python("f", f"OSError\n{it}goodbye") for it in ("ERROR no route\n", ""))
    assert not are_one(*map(crash, logs))


def test_an_exception_in_a_lambda_that_javac_has_renumbered_is_the_same_crash() -> None:
    log = "java.lang.NullPointerException\n\tat C.lambda$port${}(C.java:7)"
    assert are_one(crash(log.format(0)), crash(log.format(1)))
