"""A run does not pass if Winnow was blind, and blames no controller for what Winnow did."""

import json
import os
import select
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.testbed import toys
from tests.testbed.faults.routers import (
    AS_A_VERDICT,
    SETTLE,
    patched,
    router,
    run,
    target_file,
    verdict_of,
)
from tests.testbed.processes.test_line_buffers import compiled
from winnow.fuzz.campaign import fuzz
from winnow.replay.driver import Replayer
from winnow.testbed.clock import skipping
from winnow.testbed.errors import ControllerError
from winnow.testbed.options import Options
from winnow.testbed.processes import output
from winnow.testbed.processes.member import Member
from winnow.testbed.recorder import record
from winnow.testbed.system import reaper
from winnow.trace.outcome import Reason
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.declarations import DeclaredInput, DeclaredInvariant
from winnow.trace.targets.processes import ChannelSpec, ProcessSpec
from winnow.trace.targets.reach import ReachRule
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import load_target
from winnow.trace.targets.upgrades import upgraded_from
from winnow.trace.topologies.topology_file import load_topology

LINK_DOWN = {"do": "link-down", "a": 1, "b": 2}
POWER_LOSS = {"do": "switch-power-loss", "switch": 1}
AT_NEWS_OF_A_PORT = "note_port(switch, body[8:])"


@pytest.mark.parametrize("joins_them", [False, True])
def test_hosts_that_no_path_ever_joins_pass_no_controller(joins_them: bool) -> None:
    ring = load_topology("ring:4")
    topology = ring if joins_them else replace(ring, links=())
    lines = [Line("switch-down", switch=1), Line("switch-up", switch=1)]
    summary = record(router(), topology, lines, None, AS_A_VERDICT)
    assert summary.unjudged == ("" if joins_them else 'the invariant "blackhole" judged nothing')


def test_a_signal_that_winnow_ignores_still_reaches_the_controller(tmp_path: Path) -> None:
    before = signal.signal(signal.SIGHUP, signal.SIG_IGN)
    try:
        hang_up = {"do": "run", "replica": 0, "command": ["kill", "-HUP", "{pid}"]}
        assert verdict_of(run(tmp_path, router(), hang_up)) == "crash"
    finally:
        signal.signal(signal.SIGHUP, before)


def test_a_run_is_lost_if_the_controllers_reaper_is_stopped(tmp_path: Path) -> None:
    target = patched(router(), AT_NEWS_OF_A_PORT, "os.kill(os.getppid(), signal.SIGTERM)")
    with pytest.raises(ControllerError) as raised:
        run(tmp_path, target, LINK_DOWN)
    assert raised.value.reason is Reason.TESTBED_FAILED


def test_a_run_has_no_verdict_if_a_log_that_may_hold_exceptions_is_never_made(
    tmp_path: Path,
) -> None:
    target = replace(router(), logs=("{state_dir}/mistyped.log",))
    assert '"exception" judged nothing' in verdict_of(run(tmp_path, target, LINK_DOWN))


@pytest.mark.parametrize(("line", "verdict"), [("BUG", "logged to errors.txt"), ("up", "clean")])
def test_a_log_that_has_moved_away_from_a_file_that_prepare_touches_hides_no_violation(
    tmp_path: Path, line: str, verdict: str
) -> None:
    logs = f"JOURNAL.with_name('errors.txt').write_text('{line}')"
    target = patched(router(), AT_NEWS_OF_A_PORT, f"{AT_NEWS_OF_A_PORT}; {logs}")
    target = replace(
        target, logs=("{state_dir}/old.log",), prepare=("touch", "{state_dir}/old.log")
    )
    target = replace(target, check=replace(target.check, never=("BUG",)))
    assert verdict in verdict_of(run(tmp_path, target, LINK_DOWN))


def test_a_fuzz_run_that_skipped_time_has_misled_does_not_pass() -> None:
    asks_tcp = 'writer.get_extra_info("socket").getsockopt(6, socket.TCP_INFO, 104)'
    target = patched(router(), AT_NEWS_OF_A_PORT, f"{AT_NEWS_OF_A_PORT}; {asks_tcp}")
    lines = [Line("link-down", a=1, b=2, wait_s=30)]
    summary = record(target, load_topology("ring:4"), lambda _: iter(lines), None, AS_A_VERDICT)
    assert "time had been skipped" in summary.unjudged


def test_a_process_may_exit_after_a_thread_has_died_of_a_full_disk(tmp_path: Path) -> None:
    dies = "print('Task exception was never retrieved'); time.sleep(0.1); os._exit(1)"
    target = patched(router("exits-on-a-full-disk"), "os._exit(1)", dies)
    full, free = ({"do": kind, "replica": 0} for kind in ("disk-full", "disk-free"))
    assert verdict_of(run(tmp_path, target, full, LINK_DOWN, SETTLE, free)) == "clean"


def test_a_write_after_a_long_power_loss_resets_the_old_connection(tmp_path: Path) -> None:
    target = patched(router("sends-echoes refuses-twins"), "sleep(10)", "sleep(1)")
    power_returns = {"do": "switch-up", "switch": 1, "wait": 60}
    assert verdict_of(run(tmp_path, target, POWER_LOSS, power_returns)) == "clean"


def test_a_commands_invariant_waits_for_a_half_open_connection_to_be_found(tmp_path: Path) -> None:
    mark = 'JOURNAL.with_name(f"open-{id(writer)}")'
    target = patched(router("sends-echoes"), "switch = -1", f"switch = -1; {mark}.touch()")
    target = patched(target, "writer.close()", f"writer.close(); {mark}.unlink()")
    counts = "sleep 0.2; test $(ls {state_dir} | grep -c open) = 4"
    declared = (DeclaredInvariant("one-connection-each", command=("sh", "-c", counts)),)
    target = replace(target, check=replace(target.check, declared=declared))
    power_returns = {"do": "switch-up", "switch": 1, "wait": 0.1}
    assert verdict_of(run(tmp_path, target, POWER_LOSS, power_returns)) == "clean"


@pytest.mark.parametrize("script", ["echo 0 1; yes 0 1 2 | head -40", "echo 0,1"])
def test_every_line_of_members_counts(tmp_path: Path, script: str) -> None:
    check = replace(router().check, members=("sh", "-c", script))
    lines = {"do": "controller-crash", "replica": 0}, {"do": "link-silent", "a": 1, "b": 2}
    trace = run(tmp_path, replace(router(), replicas=3, check=check), *lines)
    assert "judged nothing" in verdict_of(trace)


def test_no_call_takes_a_fixed_port_of_the_target_as_its_source(tmp_path: Path) -> None:
    draws = """Path("/proc/sys/net/ipv4/ip_local_reserved_ports").read_text().index("57400")"""
    target = patched(router(), "int(sys.argv[1])", f"57400 + {draws}")
    target = replace(target, openflow=replace(target.openflow, port=57400))
    assert verdict_of(run(tmp_path, target, LINK_DOWN)) == "clean"


def test_a_controller_can_call_a_command_back(tmp_path: Path) -> None:
    calls = "while socket.socket().connect_ex(('127.0.0.1', 7777)): await asyncio.sleep(0.2)"
    target = patched(router(), 'while "sends-echoes"', f'{calls}\n    while "sends-echoes"')
    waits = "import socket; s = socket.create_server(('', 7777)); s.settimeout(3); s.accept()"
    subscribe = {"do": "run", "replica": 0, "command": ["{python}", "-c", waits]}
    assert verdict_of(run(tmp_path, target, subscribe)) == "clean"


def test_an_upgrade_keeps_what_was_made_in_the_working_folder(tmp_path: Path) -> None:
    build = patched(router(), "HABITS = ", "open('settings'); HABITS = ")
    build = replace(build, prepare=("touch", "settings"))
    upgrade = {"do": "controller-upgrade", "replica": 0}
    assert verdict_of(run(tmp_path, upgraded_from(build, build), upgrade)) == "clean"


def test_too_few_descriptors_lose_the_run_and_say_so(tmp_path: Path) -> None:
    fuzz = Path(sys.executable).with_name("winnow"), "fuzz", target_file(tmp_path / "toy")
    command = ["prlimit", "--nofile=100", *map(str, fuzz), "--topology", "ring:200"]
    done = subprocess.run(command, capture_output=True, text=True, cwd=tmp_path)
    assert (done.returncode, "ulimit -Hn" in done.stderr) == (2, True), done.stderr


def test_a_kill_loses_no_forbidden_line_of_a_program_that_could_not_load_the_library(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (unfit := tmp_path / output.LINE_BUFFERS.name).write_text("for another processor")
    for module in (output, skipping):
        monkeypatch.setattr(module, "LINE_BUFFERS", unfit)
    source = '#include <stdio.h>\n#include <unistd.h>\nint main() { puts("FATAL"); pause(); }'
    agent = ProcessSpec("agent", (str(compiled(tmp_path, source=source)),))
    target = replace(router(), processes=(agent,), check=replace(router().check, never=("FATAL",)))
    crash = {"do": "controller-crash", "replica": 0, "process": "agent", "wait": 1}
    assert verdict_of(run(tmp_path, target, crash)) == "never"


def test_a_cpp_program_cannot_give_its_output_a_buffer_of_its_own(tmp_path: Path) -> None:
    prints = """import ctypes; ctypes.CDLL("libstdc++.so.6", ctypes.RTLD_GLOBAL)
cpp = ctypes.CDLL(None)
cpp._ZNSt8ios_base4InitC1Ev(ctypes.create_string_buffer(8))
cpp._ZNSt8ios_base15sync_with_stdioEb(0)
cpp._ZNSo5writeEPKcl(cpp._ZSt4cout, b"FATAL\\n", 6)
"""
    target = patched(router(), "HABITS = ", f"{prints}HABITS = ")
    target = replace(target, check=replace(target.check, never=("FATAL",)))
    assert verdict_of(run(tmp_path, target, SETTLE)) == "never"


@pytest.mark.parametrize(("timeouts", "verdict"), [("0, 5", "hitless"), ("5, 0", "clean")])
def test_a_hard_timeout_cuts_hosts_off_though_an_idle_one_does_not(
    tmp_path: Path, timeouts: str, verdict: str
) -> None:
    expiring = f"command, *(({timeouts}) if mac else (0, 0)),"
    target = patched(router("takes-misses", 0.3), "command, 0, 0,", expiring)
    target = replace(target, check=replace(target.check, invariants=("hitless",)))
    lines = {"do": "port-down", "switch": 3, "port": 4}, SETTLE, {"do": "settle", "wait": 10}
    assert verdict_of(run(tmp_path, target, *lines)) == verdict


@pytest.mark.parametrize(("is_varied", "broken"), [(False, "hitless"), (True, None)])
def test_entries_need_not_outlast_a_stop_that_a_results_neighbour_has_made_longer(
    is_varied: bool, broken: str | None
) -> None:
    expiring = "command, *((0, 5) if mac else (0, 0)),"
    target = patched(router("takes-misses", 0.3), "command, 0, 0,", expiring)
    target = replace(target, check=replace(target.check, invariants=("hitless",)))
    lines = [
        Line("port-down", switch=3, port=4),
        Line("settle"),
        Line("controller-stop", replica=0),
    ]
    lines.append(Line("settle", wait_s=10))
    summary = record(
        target, load_topology("ring:4"), lambda _: lines, None, Options(is_varied=is_varied)
    )
    assert (summary.violation and summary.violation.invariant) == broken


def test_tcp_that_crosses_a_partition_in_a_shared_network_costs_the_verdict(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("WINNOW_NETWORK", "shared")
    meet = """back_door = socket.create_server(("127.0.0.1", 0))
try:
    os.symlink(str(back_door.getsockname()[1]), "port")
except FileExistsError:
    call = socket.create_connection(("127.0.0.1", int(os.readlink("port"))))
else:
    call = back_door.accept()
"""
    target = replace(patched(router(), "HABITS = ", f"{meet}HABITS = "), replicas=2)
    lines = {"do": "partition", "replica": 0}, SETTLE, {"do": "heal", "replica": 0}
    assert "cannot stop TCP" in verdict_of(run(tmp_path, target, *lines))


@pytest.mark.parametrize(
    ("kind", "name", "is_reset"),
    [
        ("SOCK_STREAM", "TCP", False),
        ("SOCK_STREAM", "TCP", True),
        ("SOCK_DGRAM", "UDP", False),
    ],
)
def test_a_brief_call_across_a_partition_in_a_shared_network_costs_the_verdict(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, kind: str, name: str, is_reset: bool
) -> None:
    monkeypatch.setenv("WINNOW_NETWORK", "shared")
    meet = f"""back_door = socket.socket(type=socket.{kind})
back_door.bind(("127.0.0.1", 0))
if back_door.type == socket.SOCK_STREAM:
    back_door.listen()
def call(*_):
    with socket.socket(type=back_door.type) as caller:
        caller.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, pack("ii", {is_reset}, 0))
        caller.connect(("127.0.0.1", int(os.readlink("port-1"))))
        caller.send(b"x")
os.symlink(str(back_door.getsockname()[1]), "port-" + os.environ["ME"])
signal.signal(signal.SIGUSR2, call)
"""
    target = patched(router(), "HABITS = ", f"{meet}HABITS = ")
    target = replace(target, replicas=2, env=target.env | {"ME": "{replica}"})
    call = {"do": "run", "replica": 0, "command": ["kill", "-USR2", "{pid}"]}
    cut, heal = ({"do": do, "replica": 0} for do in ("partition", "heal"))
    trace = run(tmp_path, target, cut, SETTLE, call, SETTLE, heal)
    assert f"cannot stop {name}" in verdict_of(trace)
    assert verdict_of(run(tmp_path, target, call, SETTLE, LINK_DOWN)) == "clean"


def _resetting_its_calls(host: str, afterwards: str) -> Target:
    meet = f"""import contextlib, threading
family = socket.AF_INET6 if ":" in "{host}" else socket.AF_INET
back_door = socket.create_server(("{host}", 0), family=family)
def serve():
    while True:
        taken, _ = back_door.accept()
        with contextlib.suppress(OSError):
            taken.send(b"x"), taken.recv(1)
        {afterwards}
def call(*_):
    with socket.create_connection(("{host}", int(os.readlink("port-1")))) as caller:
        caller.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, pack("ii", 1, 0))
        caller.recv(1)
threading.Thread(target=serve, daemon=True).start()
os.symlink(str(back_door.getsockname()[1]), "port-" + os.environ["ME"])
signal.signal(signal.SIGUSR2, call)
"""
    target = patched(router(), "HABITS = ", f"{meet}HABITS = ")
    return replace(target, replicas=2, env=target.env | {"ME": "{replica}"})


_COMPUTES = "{python}", "-c", "import time\nwhile time.process_time() < 0.3: pass"
_CALL = (
    {"do": "run", "replica": 0, "command": ["kill", "-USR2", "{pid}"]},
    SETTLE,
    {"do": "run", "replica": 0, "command": _COMPUTES},
    SETTLE,
)
_CUT, _HEAL = ({"do": do, "replica": 0} for do in ("partition", "heal"))


@pytest.mark.parametrize("host", ["127.0.0.1", "::1"])
def test_a_call_that_is_served_and_reset_across_a_partition_in_a_shared_network_costs_the_verdict(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, host: str
) -> None:
    monkeypatch.setenv("WINNOW_NETWORK", "shared")
    target = _resetting_its_calls(host, "taken.close()")
    assert "cannot stop TCP" in verdict_of(run(tmp_path, target, _CUT, SETTLE, *_CALL, _HEAL))
    resets = POWER_LOSS, {"do": "switch-up", "switch": 1}
    assert verdict_of(run(tmp_path, target, *_CALL, *resets)) == "clean"
    with_no_back_door = replace(router(), replicas=2)
    trace = run(tmp_path, with_no_back_door, _CUT, SETTLE, *resets, SETTLE, _HEAL)
    assert verdict_of(trace) == "clean"


def test_a_reset_call_across_a_partition_is_noticed_though_its_server_keeps_the_socket(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("WINNOW_NETWORK", "shared")
    target = _resetting_its_calls("127.0.0.1", "pass")
    for _ in range(3):  # a look may fall within the call by chance
        assert "cannot stop TCP" in verdict_of(run(tmp_path, target, _CUT, SETTLE, *_CALL, _HEAL))


def test_a_process_that_blocks_all_signals_may_exit_on_a_full_disk(tmp_path: Path) -> None:
    blocks = "signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())"
    target = patched(router("exits-on-a-full-disk"), "HABITS = ", f"{blocks}; HABITS = ")
    full, free = ({"do": kind, "replica": 0} for kind in ("disk-full", "disk-free"))
    assert verdict_of(run(tmp_path, target, full, LINK_DOWN, SETTLE, free)) == "clean"


def test_a_controller_is_not_blamed_while_the_timekeeper_slows_it_down(tmp_path: Path) -> None:
    # Each call is stopped for the timekeeper, and they go on for twice `grace`.
    works = """until_s = time.monotonic() + 2 * (not dead_ports)
                while time.monotonic() < until_s: os.stat(JOURNAL), os.times()
                """
    target = patched(router(), AT_NEWS_OF_A_PORT, works + AT_NEWS_OF_A_PORT)
    target = replace(target, check=replace(target.check, grace_s=1))
    assert not run(tmp_path, target, LINK_DOWN).summary.violation


def test_a_late_exit_that_another_input_may_have_caused_neither_passes_nor_is_blamed(
    tmp_path: Path,
) -> None:
    drains = "asyncio.get_running_loop().call_later(20, os._exit, 1)"
    target = patched(router("exits-on-a-full-disk"), "os._exit(1)", drains)
    full, free = ({"do": kind, "replica": 0} for kind in ("disk-full", "disk-free"))
    lines = full, LINK_DOWN, SETTLE, free, SETTLE, LINK_DOWN | {"do": "link-up"}
    with pytest.raises(ControllerError, match="it may have drained"):
        run(tmp_path, target, *lines, {"do": "settle", "wait": 25})
    aborts = patched(target, "os._exit, 1", "os.abort")
    assert verdict_of(run(tmp_path, aborts, *lines[:4], {"do": "settle", "wait": 25})) == "crash"


@pytest.mark.parametrize(
    ("death", "when", "verdict"),
    [
        ("os.kill(os.getpid(), signal.SIGSEGV)", "while full", "crash"),
        ("os.abort()", "while full", "clean"),
        ("os.abort()", "later", "crash"),
        ("print('panic: No space left on device'), os.abort()", "later", "clean"),
    ],
)
def test_a_failed_write_excuses_only_a_death_that_may_be_over_it(
    tmp_path: Path, death: str, when: str, verdict: str
) -> None:
    is_due = "'has-failed' in HABITS and not dead_ports" if when == "later" else "False"
    after_a_failure = "HABITS.append('has-failed')" if when == "later" else death
    target = patched(router("exits-on-a-full-disk"), "os._exit(1)", after_a_failure)
    target = patched(target, "changed_s.append(", f"{is_due} and ({death}); changed_s.append(")
    full, free = ({"do": kind, "replica": 0} for kind in ("disk-full", "disk-free"))
    lines = full, LINK_DOWN, SETTLE, free, SETTLE, LINK_DOWN | {"do": "link-up"}
    assert verdict_of(run(tmp_path, target, *lines)) == verdict


@pytest.mark.parametrize("has_had_the_fault", [False, True])
def test_a_death_of_a_disk_that_was_really_full_for_a_moment_blames_no_build(
    tmp_path: Path, has_had_the_fault: bool
) -> None:
    writes = "dead_ports and os.system('cp router.py /dev/full') and os._exit(1); changed_s.append("
    target = patched(router(), "changed_s.append(", writes)
    fault = [{"do": kind, "replica": 0} for kind in ("disk-full", "disk-free")] * has_had_the_fault
    summary = run(tmp_path, target, *fault, SETTLE, LINK_DOWN | {"wait": 40}).summary
    assert summary.violation and summary.trouble and summary.trouble.reason is Reason.DISK_FULL
    every_time = toys.run(tmp_path, target, LINK_DOWN, options=Options(settles_doubt=True))
    assert every_time.summary.outcome.reason is Reason.VIOLATION


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like an answer to the disk")
def test_an_unrelated_abort_while_a_disk_is_full_is_a_crash(tmp_path: Path) -> None:
    target = patched(
        router("exits-on-a-full-disk"),
        "os._exit(1)",
        "print('assertion failed: no route'), os.abort()",
    )
    full, free = ({"do": kind, "replica": 0} for kind in ("disk-full", "disk-free"))
    assert verdict_of(run(tmp_path, target, full, LINK_DOWN, SETTLE, free)) == "crash"


def test_a_process_may_drain_for_a_while_before_it_exits_over_a_full_disk(tmp_path: Path) -> None:
    drains = "asyncio.get_running_loop().call_later(20, os._exit, 1)"
    target = patched(router("exits-on-a-full-disk"), "os._exit(1)", drains)
    full, free = ({"do": kind, "replica": 0} for kind in ("disk-full", "disk-free"))
    lines = full, LINK_DOWN, SETTLE, free, {"do": "settle", "wait": 25}
    assert verdict_of(run(tmp_path, target, *lines)) == "clean"


def test_a_datagram_keeps_a_source_port_that_another_sender_has_given_up(tmp_path: Path) -> None:
    talks = """replica, port = int(sys.argv[4]), int(sys.argv[5].split(",")[0].split(":")[1])
with socket.socket(type=socket.SOCK_DGRAM) as udp:
    udp.bind(("", 45000 if replica else port))
    time.sleep(3 * replica)
    if replica:
        udp.sendto(b"x", ("127.0.0.1", port))
    else:
        assert [udp.recvfrom(1)[1][1] for _ in "12"] == [45000, 45000]
"""
    target = patched(router(), "HABITS = ", f"{talks}HABITS = ")
    target = replace(target, replicas=3, command=(*target.command, "{replica}", "{peers}"))
    assert verdict_of(run(tmp_path, target, SETTLE)) == "clean"


@pytest.mark.parametrize(("replicas", "verdict"), [(3, "isolation"), (1, "clean")])
def test_a_wipe_voids_an_inputs_rules_only_if_it_may_have_taken_their_only_copy(
    tmp_path: Path, replicas: int, verdict: str
) -> None:
    """The input empties every table, and a replica that starts fills them again."""
    blocks = "lambda: [it.write(flow_mod(DELETE)) for it in writers.values()]"
    handler = "asyncio.get_running_loop().add_signal_handler("
    target = patched(router(), handler, f"{handler}signal.SIGUSR1, {blocks}); {handler}")
    rule = ReachRule(expect="block")
    block = DeclaredInput("block", ("kill", "-USR1", "{pid}"), ("true",), reach=(rule,))
    check = replace(
        target.check, invariants=("crash", "isolation"), reach=(ReachRule(expect="reach"),)
    )
    target = replace(target, replicas=replicas, inputs=(block,), check=check)
    wipe = {"do": "controller-wipe", "replica": 0}
    trace = run(tmp_path, target, {"do": "apply", "name": "block"}, SETTLE, wipe)
    assert (verdict_of(trace), trace.summary.inputs) == (verdict, 2)
    assert any("may have undone" in it for it in trace.summary.warnings) == (replicas == 1)


def test_no_partition_hits_an_invariants_command_in_a_shared_network(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("WINNOW_NETWORK", "shared")
    (tmp_path / "target.toml").write_text("""
replicas = 3
openflow.own_switches = true
check.invariants = ["crash"]
[[process]]
name = "web"
command = ["{python}", "-m", "http.server", "-b", "127.0.0.1", "{web_port}"]
ports.web = "opaque"
ready.port = "web"
[[invariant]]
name = "answers"
command = ["{python}", "{here}/ask.py", "{web_addresses}"]
""")
    (tmp_path / "ask.py").write_text("""import http.client, sys
for address in sys.argv[1].split(","):
    (call := http.client.HTTPConnection(address)).request("GET", "/")
    call.getresponse().read()
""")
    cut = {"do": "partition", "replica": 2, "process": "web"}
    assert verdict_of(run(tmp_path, load_target(tmp_path), cut, topology="none")) == "clean"


@pytest.mark.parametrize("compiler", ["cc", "musl-gcc"])
@pytest.mark.parametrize("inputs", [(), ("controller-crash", "controller-start")])
def test_a_line_that_a_static_program_never_flushes_counts_in_an_untraced_run(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, compiler: str, inputs: tuple[str, ...]
) -> None:
    monkeypatch.setenv("WINNOW_REAL_TIME", "1")
    once = 'puts("up"); if (!symlink("x", "said")) puts("FATAL");'
    source = f"#include <stdio.h>\n#include <unistd.h>\nint main(void) {{ {once} pause(); }}"
    program = compiled(tmp_path, "-static", "-s", source=source, compiler=compiler)
    script = f'{program} & until [ -L said ]; do sleep 0.1; done; exec "$@"'
    target = replace(router(), command=("sh", "-c", script, "sh", *router().command))
    target = replace(target, check=replace(target.check, never=("FATAL",)))
    lines = ({"do": do, "replica": 0} for do in inputs)
    assert verdict_of(run(tmp_path, target, LINK_DOWN, *lines)) == "never"


def test_a_clock_jump_that_a_program_cannot_see_gives_no_verdict_and_is_not_drawn(
    tmp_path: Path,
) -> None:
    pauses = 'void _start(void) { for (;;) __asm__ volatile("int $0x80" : : "a"(29)); }'
    program = compiled(tmp_path, "-m32", "-nostdlib", "-static", source=pauses)
    target = _beside(router(), ProcessSpec("old", (str(program),)))
    with pytest.raises(ControllerError, match="clock-jump needs"):
        run(tmp_path, target, {"do": "clock-jump", "replica": 0, "by": -600})
    target = replace(target, fuzz_weights={"clock-jump": 10_000})
    assert fuzz(target, load_topology("ring:4"), 1, 300, tmp_path / "fuzzed").inputs


def test_a_32_bit_tool_that_runs_after_the_start_up_rules_no_clock_jump_out(tmp_path: Path) -> None:
    exits = 'void _start(void) { __asm__ volatile("int $0x80" : : "a"(1), "b"(0)); }'
    program = compiled(tmp_path, "-m32", "-nostdlib", "-static", source=exits)
    tool = {"do": "run", "replica": 0, "command": [str(program)]}
    jump = {"do": "clock-jump", "replica": 0, "by": -600}
    assert verdict_of(run(tmp_path, router(), tool, jump)) == "clean"
    target = upgraded_from(router(), router())
    assert verdict_of(run(tmp_path, target, _UPGRADE, tool, SETTLE, jump)) == "clean"


_EXIT, _PAUSE = 1, 29
# Less a second, since the kernel's `time` lags behind the clock of `date` until its next tick.
_STAMPS = "touch -d @$(($(date +%s) - 1)) stamp"


def _reader_of_32_bits(folder: Path, otherwise: int) -> Path:
    """It exits with 1 if the time of day is earlier than the time of the file "stamp", and
    `otherwise` makes the system call with that number.
    """
    source = """void _start(void) {
        int now, status[22] = {0};
        __asm__ volatile("int $0x80" : "=a"(now) : "a"(106), "b"("stamp"), "c"(status) : "memory");
        __asm__ volatile("int $0x80" : "=a"(now) : "a"(13), "b"(0));
        int is_early = now < status[10];
        for (;;) __asm__ volatile("int $0x80" : : "a"(is_early ? 1 : CALL), "b"(is_early));
    }"""
    flags = "-m32", "-nostdlib", "-static", "-fno-pic", f"-DCALL={otherwise}"
    return compiled(folder, *flags, source=source)


def test_a_32_bit_tool_that_runs_after_the_start_up_sees_the_skipped_time(tmp_path: Path) -> None:
    asks = f"os.system('{_STAMPS}; {_reader_of_32_bits(tmp_path, _EXIT)}') and os._exit(1)"
    target = patched(router(), AT_NEWS_OF_A_PORT, f"{AT_NEWS_OF_A_PORT}; {asks}")
    assert verdict_of(run(tmp_path, target, LINK_DOWN | {"wait": 20})) == "clean"


def _upgraded_to_32_bits(folder: Path) -> Target:
    program = _reader_of_32_bits(folder, _PAUSE)
    old = f"trap '{_STAMPS}; exit' TERM; sleep 999 & wait"
    return upgraded_from(
        _beside(router(), ProcessSpec("helper", ("sh", "-c", old))),
        _beside(router(), ProcessSpec("helper", (str(program),))),
    )


_UPGRADE = {"do": "controller-upgrade", "replica": 0}
_JUMP = {"do": "clock-jump", "replica": 0, "by": -600}


def test_a_32_bit_build_is_not_blamed_for_time_that_was_skipped_before_its_upgrade(
    tmp_path: Path,
) -> None:
    trace = run(tmp_path, _upgraded_to_32_bits(tmp_path), _UPGRADE | {"wait": 3})
    assert (verdict_of(trace), trace.summary.skipped_s) == ("clean", 0)


def test_a_clock_jump_after_an_upgrade_to_a_32_bit_build_gives_no_verdict(tmp_path: Path) -> None:
    with pytest.raises(ControllerError, match="clock-jump needs"):
        run(tmp_path, _upgraded_to_32_bits(tmp_path), _UPGRADE, SETTLE, _JUMP)


def test_an_upgrade_to_a_32_bit_build_during_a_clock_jump_gives_no_verdict(tmp_path: Path) -> None:
    target = _upgraded_to_32_bits(tmp_path)
    assert "could not be shown a clock-jump" in verdict_of(run(tmp_path, target, _JUMP, _UPGRADE))
    with pytest.raises(ControllerError, match="could not be shown a clock-jump"):
        run(tmp_path, target, _JUMP | {"by": 600}, _UPGRADE)


def test_what_a_script_has_started_ends_with_a_reaper_that_is_killed() -> None:
    ours, lifeline = socket.socketpair()
    command = [sys.executable, "-IS", reaper.__file__, "sh", "-c", "sleep 60 & echo up; wait"]
    with (
        ours,
        lifeline,
        subprocess.Popen(command, stdin=lifeline.fileno(), stdout=subprocess.PIPE) as it,
    ):
        assert it.stdout and it.stdout.readline() and ours.recv(1)
        it.kill()
        it.communicate(timeout=20)  # the pipe is open for as long as `sleep` lives


def test_a_daemon_of_an_untraced_run_ends_when_all_of_winnow_is_killed(tmp_path: Path) -> None:
    source = (toy := target_file(tmp_path / "toy")) / "router.py"
    daemon = f"setsid sh -c 'echo $$ > {tmp_path}/pid; exec sleep 90' &"
    source.write_text(f"import os; os.system({daemon!r})\n{source.read_text()}")
    os.mkfifo(started := tmp_path / "started")
    tell = {"do": "run", "replica": 0, "command": ["sh", "-c", f"echo > {started}; sleep 60"]}
    (tmp_path / "inputs").write_text(json.dumps(tell))
    command = [Path(sys.executable).with_name("winnow"), "record", toy, "-t", "ring:4"]
    with subprocess.Popen([*map(str, command), "-s", "inputs", "--real-time"], cwd=tmp_path) as it:
        started.read_text()
        ending = os.pidfd_open(pid := int((tmp_path / "pid").read_text()))
        others = [each for each in (it.pid, *reaper.descendants(it.pid)) if each != pid]
        for number in (signal.SIGSTOP, signal.SIGKILL):
            reaper.send_signal(others, number)
    assert select.select([ending], [], [], 20)[0]
    os.close(ending)


def test_a_thread_that_dies_with_no_traceback_is_an_exception(tmp_path: Path) -> None:
    dies = "import threading; sys.tracebacklimit = 0; threading.Thread(target=[].pop).start()"
    target = patched(router(), AT_NEWS_OF_A_PORT, f"{AT_NEWS_OF_A_PORT}; {dies}; time.sleep(0.1)")
    assert verdict_of(run(tmp_path, target, LINK_DOWN)) == "exception"


@pytest.mark.parametrize(("limit", "work"), [(1, "lambda: [].pop()"), (0, "iter([]).__next__")])
def test_a_death_whose_traceback_is_cut_does_not_pass(
    tmp_path: Path, limit: int, work: str
) -> None:
    dies = f"import threading; sys.tracebacklimit = {limit}; threading.Thread(None, {work}).start()"
    target = patched(router(), AT_NEWS_OF_A_PORT, f"{AT_NEWS_OF_A_PORT}; {dies}; time.sleep(0.1)")
    assert "sys.tracebacklimit" in verdict_of(run(tmp_path, target, LINK_DOWN))


def test_a_controller_that_prints_pythons_words_for_a_death_itself_passes(tmp_path: Path) -> None:
    handles = """import traceback
try: [].pop()
except LookupError: print("Exception in thread poll:"); traceback.print_exc()
"""
    (tmp_path / "library.py").write_text(handles)
    uses = f"sys.path.append('{tmp_path}'); import library"
    target = patched(router(), AT_NEWS_OF_A_PORT, f"{AT_NEWS_OF_A_PORT}; {uses}")
    assert verdict_of(run(tmp_path, target, LINK_DOWN)) == "clean"


def test_hitless_does_not_stand_in_for_the_judge_of_the_networks_last_change(
    tmp_path: Path,
) -> None:
    lines = {"do": "run", "replica": 0, "command": ["true"]}, SETTLE, LINK_DOWN
    crash = {"do": "controller-crash", "replica": 0}
    trace = run(tmp_path, router("ignores-ports", 0.3), *lines, crash)
    assert "last change was not judged" in verdict_of(trace)


def test_an_outage_that_is_spent_waiting_for_the_disk_does_not_pass(tmp_path: Path) -> None:
    # Until its child has made an exec, a parent waits in the same state as for a slow disk.
    waits = """os.mkfifo("slow"); os.system("(sleep 1; echo > slow) &")
        os.posix_spawnp("true", ["true"], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 9, "slow", 0, 0)])
        reroute()"""
    late = "asyncio.get_running_loop().call_later(1, reroute)"
    target = patched(router("rewrites-late", 0.3), late, waits)
    lines = ({"do": do, "switch": 1, "replica": 0} for do in ("channel-down", "channel-up"))
    assert "waited for the disk" in verdict_of(run(tmp_path, target, *lines))


def test_an_outage_counts_while_an_inputs_command_computes(tmp_path: Path) -> None:
    empties = "lambda: [it.write(flow_mod(DELETE)) for it in writers.values()]"
    fills = "lambda: [welcome(*it) for it in writers.items()]"
    on = "asyncio.get_running_loop().add_signal_handler("
    handlers = f"{on}signal.SIGUSR1, {empties}); {on}signal.SIGUSR2, {fills}); {on}"
    reload = """import os, signal, sys, time
os.kill(int(sys.argv[1]), signal.SIGUSR1)
while time.process_time() < 1: pass
os.kill(int(sys.argv[1]), signal.SIGUSR2)"""
    line = {"do": "run", "replica": 0, "command": ["{python}", "-c", reload, "{pid}"]}
    target = patched(router("", 0.3), on, handlers)
    target = replace(target, check=replace(target.check, grace_s=20))
    assert verdict_of(run(tmp_path, target, line)) == "hitless"


@pytest.mark.parametrize(
    ("ending", "verdict"),
    [
        ("[].pop()", "the main thread of replica 0 has died"),
        ("try: [].pop()\n    except KeyboardInterrupt: pass", "has died"),
        ("try: json.loads('')\n    except ValueError: traceback.print_exc()", "clean"),
        ("try: [].pop()\n    except OSError: pass", "has died"),
        ("try: [].pop()\n    except Exception: raise", "has died"),
        ("try: [].pop()\n    except IndexError: traceback.print_exc()", "clean"),
        ("os.system(f'echo 1/0 > hook.py; {sys.executable} hook.py')", "clean"),
        (
            "try: [].pop()\n    except (KeyboardInterrupt, asyncio.CancelledError): pass",
            "has died",
        ),
        ("try: [].pop()\n    except json.JSONDecodeError: traceback.print_exc()", "has died"),
        ("try: json.loads('')\n    except (OSError, socket.herror): print('bye')", "has died"),
        ("try: open('')\n    except socket.error: traceback.print_exc()", "clean"),
        ("try: json.loads('')\n    except json.JSONDecodeError: traceback.print_exc()", "clean"),
        (
            "KNOWN = IndexError,\n    try: [].pop()\n    except KNOWN: traceback.print_exc()",
            "clean",
        ),
        (
            "import multiprocessing as it\n    try: raise it.TimeoutError\n"
            "    except it.ProcessError: traceback.print_exc()",
            "clean",
        ),
        (
            "log = traceback.print_exc\n    try: json.loads('')\n    except ValueError: log()",
            "clean",
        ),
        ("try: json.loads('')\n    except socket.herror: traceback.print_exc()", "has died"),
        (
            "Made = type('Made', (Exception,), {})\n"
            "    try: raise Made\n    except socket.herror: traceback.print_exc()",
            "has died",
        ),
        ("sys.excepthook = lambda *_: print('bye'); [].pop()", "has died"),
    ],
    ids=[
        "dies",
        "dies in a try",
        "catches a subclass",
        "catches others",
        "raises again",
        "catches",
        "runs a script that dies",
        "catches a library's others",
        "would log a library's others",
        "dies of a library's error",
        "catches by an alias",
        "catches a library's error",
        "catches by a named tuple",
        "catches a built-in error's namesake",
        "logs by a function of its own",
        "dies of a library's error and would log another",
        "dies of a class with no source and would log another",
        "dies with no traceback",
    ],
)
def test_a_run_does_not_pass_if_another_thread_serves_on_after_the_main_one_has_died(
    tmp_path: Path, ending: str, verdict: str
) -> None:
    serves = (
        "import threading, traceback; threading.Thread(None, asyncio.run, args=[main()]).start()"
    )
    target = patched(router(), "asyncio.run(main())", f"{serves}; time.sleep(1)\n    {ending}")
    target = patched(target, "asyncio.get_running_loop().add_signal_handler", "")
    target = replace(target, command=(*target.command, "hook.py"))
    assert verdict in verdict_of(run(tmp_path, target, LINK_DOWN))


def _beside(target: Target, helper: ProcessSpec) -> Target:
    return replace(
        target, command=(), processes=(ProcessSpec("controller", target.command), helper)
    )


def test_a_controller_is_not_blamed_while_the_only_machine_of_its_store_is_down(
    tmp_path: Path,
) -> None:
    serves = "{python}", "-m", "http.server", "-b", "127.0.0.1", "{web_port}"
    store = ProcessSpec("store", serves, ports={"web": ChannelSpec("opaque")}, on="stores")
    asks = "import http.client; call = http.client.HTTPConnection(os.environ['STORE'])"
    asks += "; call.request('GET', '/'); call.getresponse().read()"
    target = _beside(patched(router(), AT_NEWS_OF_A_PORT, f"{asks}; {AT_NEWS_OF_A_PORT}"), store)
    target = patched(target, "del writers[switch]", "await asyncio.sleep(999)")
    env = target.env | {"STORE": "{web_addresses}"}
    target = replace(target, machines={"stores": 1}, env=env)
    lines = LINK_DOWN, SETTLE, LINK_DOWN | {"do": "link-up"}, SETTLE
    trace = run(tmp_path, target, *lines, {"do": "controller-crash", "replica": 1}, LINK_DOWN)
    assert "say so in `needs`" in verdict_of(trace)


def _calling_a_helper(listens: str, calls: str, after_s: float = 5) -> Target:
    code = f"import socket, time; time.sleep({after_s}); door = {listens}; time.sleep(999)"
    helper = ProcessSpec("helper", ("{python}", "-c", code))
    harm = f"{AT_NEWS_OF_A_PORT}; {calls} and os._exit(1)"
    return _beside(patched(router(), AT_NEWS_OF_A_PORT, harm), helper)


@pytest.fixture(params=["private", "shared"])
def held_up_after_each_start(
    request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch
) -> None:
    """As on a busy machine, where a new process may get a core long before Winnow does again."""
    start = Member.start

    def start_and_stall(member: Member) -> None:
        start(member)
        time.sleep(0.5)

    monkeypatch.setenv("WINNOW_NETWORK", request.param)
    monkeypatch.setattr(Member, "start", start_and_stall)


@pytest.mark.usefixtures("held_up_after_each_start")
def test_a_call_to_a_replica_that_winnow_is_about_to_start_is_not_refused(tmp_path: Path) -> None:
    assert not toys.run(tmp_path, toys.toy(3), LINK_DOWN).summary.violation


@pytest.mark.usefixtures("held_up_after_each_start")
def test_a_call_between_processes_that_restart_together_is_not_refused(tmp_path: Path) -> None:
    serves = "{python}", "-m", "http.server", "-b", "127.0.0.1", "{web_port}"
    store = ProcessSpec("store", serves, ports={"web": ChannelSpec("opaque")})
    calls = "call = socket.create_connection(os.environ['STORE'].split(':'))"
    target = _beside(patched(router(), "HABITS = ", f"{calls}; HABITS = "), store)
    target = replace(target, env=target.env | {"STORE": "{web_addresses}"})
    restart = ({"do": f"controller-{do}", "replica": 0} for do in ("crash", "start"))
    assert not run(tmp_path, target, *restart).summary.violation


def test_a_refused_first_call_to_a_late_port_is_not_blamed_on_the_caller(tmp_path: Path) -> None:
    address = "('127.0.0.1', 7000)"
    target = _calling_a_helper(
        f"socket.create_server({address})", f"socket.socket().connect_ex({address})"
    )
    with pytest.raises(ControllerError, match="before Winnow had found it"):
        run(tmp_path, target, {"do": "settle", "wait": 10}, LINK_DOWN)


_UDP, _UDP6 = (
    "socket.socket(type=socket.SOCK_DGRAM)",
    "socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)",
)
_UNCARRIED = {
    "abstract socket @door": (
        "socket.create_server(chr(0) + 'door', family=socket.AF_UNIX)",
        "socket.socket(socket.AF_UNIX).connect_ex(chr(0) + 'door')",
    ),
    "port 7000 .* by IPv6": (
        "socket.create_server(('::1', 7000), family=socket.AF_INET6)",
        "socket.socket(socket.AF_INET6).connect_ex(('::1', 7000))",
    ),
    "UDP by IPv6": (f"{_UDP6}; door.bind(('::1', 7000))", f"{_UDP6}.sendto(b'x', ('::1', 7000))"),
    "multicast": (f"{_UDP}; door.bind(('', 7000))", f"{_UDP}.sendto(b'x', ('224.0.0.1', 7000))"),
    "sent multicast": (  # to a group that only the receiver has joined
        f"{_UDP}; door.bind(('', 7000)); door.setsockopt(0, 35, bytes([239, 1, 2, 3] + [0] * 4))",
        f"{_UDP}.sendto(b'x', ('239.1.2.3', 7000))",
    ),
    "broadcast": (
        f"{_UDP}; door.bind(('', 7000))",
        f"(it := {_UDP}).setsockopt(1, 6, 1); it.sendto(b'x', ('127.255.255.255', 7000))",
    ),
}


@pytest.mark.parametrize("real_time", ["0", "1"])
@pytest.mark.parametrize("name", _UNCARRIED)
def test_a_process_is_not_blamed_for_traffic_that_winnow_does_not_carry(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, name: str, real_time: str
) -> None:
    monkeypatch.setenv("WINNOW_REAL_TIME", real_time)
    with pytest.raises(ControllerError, match=f"{name}.*does not carry") as raised:
        run(tmp_path, _calling_a_helper(*_UNCARRIED[name], after_s=0), LINK_DOWN)
    assert raised.value.reason is Reason.UNCONFIRMED


@pytest.mark.parametrize("name", _UNCARRIED)
def test_a_socket_that_nobody_tries_to_reach_excuses_no_crash(tmp_path: Path, name: str) -> None:
    trace = run(tmp_path, _calling_a_helper(_UNCARRIED[name][0], "True", after_s=0), LINK_DOWN)
    assert verdict_of(trace) == "crash"
    assert Replayer(trace).attempt(real_time=True).cause is not Reason.UNCONFIRMED


@pytest.mark.parametrize("name", ["multicast", "sent multicast", "broadcast", "UDP by IPv6"])
def test_a_multicast_to_a_port_that_nobody_serves_excuses_no_crash(
    tmp_path: Path, name: str
) -> None:
    listens, sends = _UNCARRIED[name]
    target = _calling_a_helper(listens, sends.replace("7000", "7001"), after_s=0)
    assert verdict_of(run(tmp_path, target, LINK_DOWN)) == "crash"


@pytest.mark.parametrize("name", ["sent multicast", "UDP by IPv6"])
def test_uncarried_datagrams_to_a_served_port_in_the_ephemeral_range_are_not_blamed(
    tmp_path: Path, name: str
) -> None:
    listens, sends = (each.replace("7000", "45588") for each in _UNCARRIED[name])
    with pytest.raises(ControllerError, match=name):
        run(tmp_path, _calling_a_helper(listens, sends, after_s=0), LINK_DOWN)


def test_one_multicast_to_a_served_port_is_not_lost_in_a_flood_of_others(tmp_path: Path) -> None:
    listens, sends = _UNCARRIED["multicast"]
    flood = f"[{_UDP}.sendto(bytes(60000), ('224.0.0.1', 7001)) for _ in range(2000)]"
    with pytest.raises(ControllerError, match="sent multicast"):
        run(tmp_path, _calling_a_helper(listens, f"{flood}; {sends}", after_s=0), LINK_DOWN)


@pytest.mark.parametrize("harm", ["os._exit(1)", "print('Task exception was never retrieved')"])
def test_replicas_that_all_fail_for_lack_of_ipv6_are_not_blamed(tmp_path: Path, harm: str) -> None:
    listens = "me = int(os.environ['ME'])"
    listens += "; door = socket.create_server(('::1', 7000 + me), family=socket.AF_INET6)"
    calls = f"socket.socket(socket.AF_INET6).connect_ex(('::1', 7001 - me)); door.close(); {harm}"
    target = patched(
        patched(router(), "HABITS = ", f"{listens}; HABITS = "), AT_NEWS_OF_A_PORT, calls
    )
    with pytest.raises(ControllerError, match="by IPv6"):
        run(tmp_path, replace(target, replicas=2, env={"ME": "{replica}"}), LINK_DOWN)


@pytest.mark.parametrize(
    ("listens", "calls"),
    [
        (
            f"{_UDP}; door.bind(('', 7000))",
            f"not {_UDP}.setsockopt(0, 35, bytes([239, 1, 2, 3] + [0] * 4))",
        ),
        (f"{_UDP6}; door.sendto(b'x', ('::1', 8125))", f"{_UDP6}.sendto(b'x', ('::1', 8125))"),
        ("; door = ".join(reversed(_UNCARRIED["abstract socket @door"])), "True"),
    ],
    ids=["a group is joined", "both send metrics", "a call to its own name"],
)
def test_traffic_that_is_meant_for_no_other_process_excuses_no_crash(
    tmp_path: Path, listens: str, calls: str
) -> None:
    assert (
        verdict_of(run(tmp_path, _calling_a_helper(listens, calls, after_s=0), LINK_DOWN))
        == "crash"
    )


def test_udp_to_one_machine_across_a_partition_in_a_shared_network_costs_the_verdict(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("WINNOW_NETWORK", "shared")
    meet = """if os.environ["ME"] == "1":
    (back_door := socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.1", 0))
    os.symlink(str(back_door.getsockname()[1]), "port")
def call(*_):
    with socket.socket(type=socket.SOCK_DGRAM) as caller:
        caller.connect(("127.0.0.1", int(os.readlink("port"))))
        caller.send(b"x")
signal.signal(signal.SIGUSR2, call)
"""
    target = patched(router(), "HABITS = ", f"{meet}HABITS = ")
    target = replace(target, replicas=2, env=target.env | {"ME": "{replica}"})
    call = {"do": "run", "replica": 0, "command": ["kill", "-USR2", "{pid}"]}
    cut, heal = ({"do": do, "replica": 0} for do in ("partition", "heal"))
    assert "cannot stop UDP on a port" in verdict_of(run(tmp_path, target, cut, call, SETTLE, heal))


@pytest.mark.parametrize(("late", "verdict"), [(0, "still have been loading"), (1, "answers")])
def test_a_restart_excuses_a_targets_own_invariant_only_on_the_restarted_replica(
    tmp_path: Path, late: int, verdict: str
) -> None:
    script = f"[ {{replica}} != {late} ] || [ ! -e until ] || [ $(date +%s) -gt $(cat until) ]"
    answers = DeclaredInvariant(
        "answers", command=("sh", "-c", script), on="every-replica", needs="majority"
    )
    target = replace(router(), replicas=3, check=replace(router().check, declared=(answers,)))
    harm = {"do": "run", "replica": 0, "command": ["sh", "-c", "expr $(date +%s) + 15 > until"]}
    restart = ({"do": f"controller-{do}", "replica": 0} for do in ("crash", "start"))
    said = verdict_of(run(tmp_path, target, *restart, harm))
    assert said == verdict if late else verdict in said
