"""The process that serves a command's port is the controller, whoever its parent is."""

import json
from pathlib import Path

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from tests.minimize.toy import cuts, failure, make_target, winnow
from winnow.replay.driver import Replayer
from winnow.trace.file import read_trace

SUPERVISED = """
def supervise():
    while os.fork():
        os.wait()
        print("the controller has ended, and is started again", flush=True)
"""
INHERITS_ITS_PORT = """
made = socket.create_server(("127.0.0.1", int(sys.argv[1])), backlog=128)
socket.create_server = lambda *_, **__: made
"""
EXITS = "def react(switch): sys.exit('no route')\n"
FAILS = "def react(switch): raise KeyError('no route')\n"
NAMED = 'crash_name = "^no route"\n'
CRASHES = {
    "a loop restarts it": f"supervise()\n{FAILS}",
    "its launcher keeps the port open": f"{INHERITS_ITS_PORT}supervise()\n{FAILS}",
    "it closes its port first": (
        "supervise()\ndef react(switch): listener.close(); raise KeyError('no route')"
    ),
    "a helper has inherited its port": (
        f"supervise()\n{FAILS}"
        "def on_connect(_):\n    if not names and not os.fork(): time.sleep(1e6)"
    ),
}
CORRECT = {
    "a helper fails": "supervise()\ndef react(switch): os.system('exit 1')",
    "a fork with all its sockets fails": (
        "supervise()\ndef react(switch): os.wait() if os.fork() else os._exit(1)"
    ),
    "a long-lived fork fails": (
        "supervise()\nr, w = os.pipe()\nreact = lambda _: os.write(w, b'.')\n"
        "def on_connect(_):\n    if not os.fork(): os.read(r, 1); os._exit(1)"
    ),
    "it is recycled": f"{INHERITS_ITS_PORT}supervise()\ndef react(switch): sys.exit(0)",
    "it is told to end": (
        "supervise()\nimport signal\nsignal.signal(15, lambda *_: os._exit(143))\n"
        "def react(switch): os.kill(os.getpid(), 15)"
    ),
    "it is asked to reload": (
        "supervise()\nimport signal\nsignal.signal(12, lambda *_: os._exit(3))\n"
        "def react(switch): os.kill(os.getpid(), 12)"
    ),
    "it has waited for its signal": (
        "supervise()\nimport signal\nsignal.pthread_sigmask(signal.SIG_BLOCK, [15])\n"
        "def react(switch): os.kill(os.getpid(), 15); os._exit(128 + signal.sigwait([15]))"
    ),
    "a worker for each connection fails": (
        "def on_connect(connection):\n"
        "    global selector\n"
        "    if os.fork():\n"
        "        connection.close()\n"
        "        selector.register = lambda *_: None\n"
        "    else:\n"
        "        selector = selectors.DefaultSelector()\n"
        "def react(switch): os._exit(1)"
    ),
}
CLOCKS = pytest.mark.parametrize("clock", [(), ("--real-time",)], ids=["skipping", "real"])


@CLOCKS
@pytest.mark.parametrize("code", CRASHES.values(), ids=CRASHES)
def test_the_failing_exit_of_a_supervised_controller_is_a_crash(
    tmp_path: Path, code: str, clock: tuple[str, ...]
) -> None:
    target, trace = make_target(tmp_path / "target", SUPERVISED + code), tmp_path / "trace"
    words = "-t", "ring:4", "-s", cuts(tmp_path, 1), "-o", trace, *clock
    assert winnow("record", target, *words)[0] == 1
    summary = read_trace(trace).summary
    assert summary.violation and summary.violation.witnesses[0].kind == "status 1"
    assert summary.log_tails[0].endswith("'no route'")  # and not with its supervisor's remark
    assert winnow("replay", trace, *clock)[1]["reproduced"]


def supervised(folder: Path, code: str, check: str = "") -> Path:
    target = make_target(folder / "target", SUPERVISED + code)
    with (target / "target.toml").open("a") as settings:
        settings.write(check)
    return target


@CLOCKS
@pytest.mark.parametrize(
    ("ending", "check", "verdict", "words"),
    [
        ("sys.exit('no route')", "", 4, "cannot tell whether it has failed"),
        ("sys.exit('no route')", NAMED, 1, "status 1"),
        ("sys.exit('no route')", "restart_statuses = [1]", 0, "a restart on purpose"),
        ("sys.exit(3)", "restart_statuses = [1]", 4, "cannot tell whether it has failed"),
        ("raise KeyError", "restart_statuses = [1]", 1, "status 1"),
        ("sys.exit()", "", 0, "a restart on purpose"),
        ("print('no route'); sys.exit()", NAMED, 1, "status 0"),
        (
            "try: {}[1]\n    except KeyError: traceback.print_exc(); sys.exit()",
            "",
            4,
            "cannot tell",
        ),
    ],
    ids=[
        *("plain", "named", "listed", "not listed", "listed but uncaught"),
        *("with 0", "with 0 and named", "with 0 after an exception"),
    ],
)
def test_a_supervised_exit_is_blamed_or_passed_only_if_something_shows_what_it_means(
    tmp_path: Path, ending: str, check: str, verdict: int, words: str, clock: tuple[str, ...]
) -> None:
    code = f"import traceback{INHERITS_ITS_PORT}supervise()\ndef react(switch):\n    {ending}"
    target = supervised(tmp_path, code, check)
    status, *said = winnow("record", target, "-t", "ring:4", "-s", cuts(tmp_path, 1), *clock)
    assert status == verdict and words in str(said), said


def test_a_stored_crash_that_was_a_plain_supervised_exit_still_comes_back(tmp_path: Path) -> None:
    trace = read_trace(
        failure(tmp_path, supervised(tmp_path, f"supervise()\n{EXITS}", NAMED), 1, "ring:4")
    )
    target, violation = trace.header.target, trace.summary.violation
    assert violation and violation.witnesses[0].last_words
    words = violation.witnesses[0].last_words
    witness = replace(violation.witnesses[0], last_words=replace(words, declared=None))
    stored = replace(
        trace,
        header=replace(
            trace.header, target=replace(target, check=replace(target.check, crash_name=UNSET))
        ),
        summary=replace(trace.summary, violation=replace(violation, witnesses=(witness,))),
    )
    assert (seen := Replayer(stored).attempt().violation) and seen.invariant == "crash"


@CLOCKS
@pytest.mark.parametrize("code", CORRECT.values(), ids=CORRECT)
def test_the_exit_of_a_helper_or_a_recycled_worker_is_none(
    tmp_path: Path, code: str, clock: tuple[str, ...]
) -> None:
    target = make_target(tmp_path / "target", SUPERVISED + code)
    status, _, errors = winnow("record", target, "-t", "ring:4", "-s", cuts(tmp_path, 1), *clock)
    assert status == 0, errors


@CLOCKS
def test_a_wrapper_that_reports_the_exit_and_ends_has_the_last_word(
    tmp_path: Path, clock: tuple[str, ...]
) -> None:
    code = f"if os.fork(): print('it gave', os.wait()[1] >> 8); sys.exit(7)\n{EXITS}"
    target, trace = make_target(tmp_path / "target", code), tmp_path / "trace"
    winnow("record", target, "-t", "ring:4", "-s", cuts(tmp_path, 1), "-o", trace, *clock)
    summary = read_trace(trace).summary
    assert summary.violation and summary.violation.witnesses[0].kind == "status 7"
    assert summary.log_tails[0].endswith("no route\nit gave 1")


def test_a_server_that_fails_after_a_restart_or_a_recycling_has_crashed(tmp_path: Path) -> None:
    code = "supervise()\ndef react(switch): sys.exit(switch > 2 and 'no route')"
    target = supervised(tmp_path, code, NAMED)
    restart = [{"do": f"controller-{each}", "replica": 0} for each in ("crash", "start")]
    scenario = cuts(tmp_path, 2)
    scenario.write_text("\n".join([*map(json.dumps, restart), scenario.read_text()]))
    status, answer, _ = winnow("record", target, "-t", "ring:8", "-s", scenario)
    assert status == 1 and answer["violation"]["after_input"] == 3


def test_an_exit_that_a_command_has_asked_for_is_no_crash_and_a_later_one_is(
    tmp_path: Path,
) -> None:
    code = f"""supervise()\n{FAILS}
import threading
def reload():
    while not os.path.exists("changed"): time.sleep(0.02)
    os.remove("changed")
    os._exit(3)
threading.Thread(target=reload, daemon=True).start()"""
    target = make_target(tmp_path / "target", SUPERVISED + code)
    ask = "touch changed; while [ -e changed ]; do sleep 0.02; done"
    lines = [{"do": "run", "replica": 0, "command": ["sh", "-c", ask]}, {"do": "settle", "wait": 5}]
    scenario = cuts(tmp_path, 1)
    scenario.write_text("\n".join([*map(json.dumps, lines), scenario.read_text()]))
    status, answer, _ = winnow("record", target, "-t", "ring:4", "-s", scenario)
    assert status == 1 and answer["violation"]["witnesses"][0]["kind"] == "status 1"


def test_a_trace_from_before_this_rule_replays_as_it_did(tmp_path: Path) -> None:
    target = make_target(tmp_path / "target", f"{SUPERVISED}supervise()\n{FAILS}")
    trace = read_trace(failure(tmp_path, target, 1, "ring:4"))
    stored = replace(trace, header=replace(trace.header, sees_servers_fail=False))
    assert Replayer(stored).attempt().violation is None


@CLOCKS
@pytest.mark.parametrize("start", ["", "supervise()"], ids=["alone", "supervised"])
@pytest.mark.parametrize("delay_s", [0, 0.002, 0.05])
def test_an_exit_just_after_the_first_connection_never_passes(
    tmp_path: Path, start: str, delay_s: float, clock: tuple[str, ...]
) -> None:
    """By its timing it is a crash, a failed start, or a controller that never stays connected."""
    code = f"{start}\ndef on_connect(_): time.sleep({delay_s}); sys.exit('no route')"
    target = make_target(tmp_path / "target", SUPERVISED + code)
    with (target / "target.toml").open("a") as settings:
        settings.write("startup = 2\n")
    status, answer, errors = winnow(
        "record", target, "-t", "ring:4", "-s", cuts(tmp_path, 1), *clock
    )
    assert status, f"{answer} {errors}"
