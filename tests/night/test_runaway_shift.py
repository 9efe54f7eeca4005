"""A hang counts against a night's build, whatever trouble its machine had in that run."""

import os
from pathlib import Path

import pytest

from tests.fixes import scripted
from tests.minimize.toy import make_target
from tests.night.hanging import STARVES_ITSELF, never_restarted
from winnow.fuzz.campaign import fuzz
from winnow.fuzz.knowledge import Knowledge
from winnow.night.shift import Shift
from winnow.testbed.options import Options
from winnow.testbed.recorder import record
from winnow.testbed.settling import hangs
from winnow.testbed.settling.strain import Strain, Usage
from winnow.testbed.system.idleness import used_cpu_s
from winnow.trace.events import Summary
from winnow.trace.outcome import Reason, Trouble
from winnow.trace.scenarios.lines import SETTLE, Line
from winnow.trace.targets.target import Target
from winnow.trace.targets.target_file import load_target
from winnow.trace.topologies.topology_file import load_topology

ONCE = """
def bearing_resets(call):
    def bear(*given):
        try:
            return call(*given)
        except OSError:
            return b""
    return bear
socket.socket.recv = bearing_resets(socket.socket.recv)
socket.socket.sendall = bearing_resets(socket.socket.sendall)

def react(switch):
    if not os.path.exists("hung"):
        open("hung", "w").close()
        began_s = time.monotonic()
        %s
"""
HANGS = {"loop": "while True: pass", "deadlock": "time.sleep(10**6)"}


@pytest.fixture
def troubled(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Strain, "trouble", Trouble(Reason.OVERLOADED, "the machine is overloaded"))


def _is_proven_to_hang(summary: Summary) -> bool:
    return summary.outcome.reason is Reason.HANG and summary.outcome.trouble is None


def _fuzz(target: Target, events: int = 100) -> Summary:
    summary = fuzz(
        target, load_topology("ring:4"), 1, events, None, Options(watches_out_grace=True)
    )
    assert summary.unjudged and not summary.violation
    return summary


def test_a_run_whose_controller_starves_itself_and_hangs_counts_as_unfinished(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Usage, "is_crowded", False)  # however busy this machine is
    assert _is_proven_to_hang(_fuzz(never_restarted(tmp_path, STARVES_ITSELF)))


@pytest.mark.usefixtures("troubled")
@pytest.mark.parametrize("hang", HANGS)
def test_a_hang_on_a_troubled_machine_counts_as_unfinished(tmp_path: Path, hang: str) -> None:
    summary = _fuzz(never_restarted(tmp_path, ONCE % HANGS[hang]))
    assert _is_proven_to_hang(summary)


@pytest.mark.usefixtures("troubled")
@pytest.mark.parametrize("hang", HANGS)
def test_a_hang_counts_even_if_a_restart_ends_it(tmp_path: Path, hang: str) -> None:
    weights = "[fuzz]\nweights = { drop = 0, hold = 0, controller-pause = 0, partition = 0 }\n"
    settings = make_target(tmp_path / "toy", ONCE % HANGS[hang]) / "target.toml"
    settings.write_text(settings.read_text() + weights)
    assert _is_proven_to_hang(_fuzz(load_target(settings), 600))


@pytest.mark.usefixtures("troubled")
def test_a_controller_that_was_busy_for_lack_of_cpu_is_not_said_to_hang(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The kernel is made to say that the replica has got only a hundredth of a core."""
    monkeypatch.setattr(hangs, "used_cpu_s", lambda pids: used_cpu_s(pids) / 100)
    spell = "while time.monotonic() < began_s + 12: pass"
    assert _fuzz(never_restarted(tmp_path, ONCE % spell)).outcome.reason is not Reason.HANG


@pytest.mark.usefixtures("troubled")
def test_the_cpu_time_that_parallel_workers_share_proves_no_hang(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The kernel is made to say that its two workers need six times `grace` of CPU together."""
    done, used_s = tmp_path / "done", [0.0]
    spell = f"""child = os.fork()
        while not os.path.exists({str(done)!r}): sum(range(10**4))
        child or os._exit(0)"""
    target = never_restarted(tmp_path, ONCE % spell)

    def more_and_more(_: list[int]) -> float:
        if used_s[0] >= 6 * target.check.grace_s:
            done.touch()
        else:
            used_s[0] += target.check.grace_s / 4
        return used_s[0]

    monkeypatch.setattr(hangs, "used_cpu_s", more_and_more)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {0, 1})
    assert _fuzz(target).outcome.reason is not Reason.HANG


@pytest.mark.usefixtures("troubled")
def test_a_deadlock_counts_once_the_listeners_queue_is_full_too(tmp_path: Path) -> None:
    """No switch is then connected, so no probe can be sent."""
    target = never_restarted(tmp_path, ONCE % f"listener.listen(0); {HANGS['deadlock']}")
    resets = [Line(do, switch=it) for do in ("switch-down", "switch-up") for it in (1, 2, 3, 4)]
    lines = [Line("link-down", a=1, b=2), SETTLE, *resets, SETTLE, *resets]
    options = Options(watches_out_grace=True)
    summary = record(target, load_topology("ring:4"), lines, None, options, made_by="fuzz")
    assert _is_proven_to_hang(summary)


@pytest.mark.usefixtures("troubled")
@pytest.mark.parametrize("has_a_core", [True, False])
def test_a_deadlock_beside_a_polling_replica_counts_if_that_has_had_a_core(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, has_a_core: bool
) -> None:
    polls = "while replica == 1: await asyncio.sleep(0)"
    toy = scripted.build(tmp_path, "replica or time.sleep(10**6)", polls, replicas=2)
    if not has_a_core:
        monkeypatch.setattr(hangs, "used_cpu_s", lambda pids: used_cpu_s(pids) / 100)
        monkeypatch.setattr(hangs, "_GIVE_UP_AFTER_S", 0)
    target, options = load_target(toy / "target.toml"), Options(watches_out_grace=True)
    lines = [Line("link-down", a=1, b=2)]
    summary = record(target, load_topology("ring:4"), lines, None, options, made_by="fuzz")
    assert summary.unjudged and _is_proven_to_hang(summary) == has_a_core


@pytest.mark.usefixtures("troubled")
def test_a_hang_before_the_controller_listens_counts_on_a_troubled_machine_too(
    tmp_path: Path,
) -> None:
    settings = make_target(tmp_path / "toy", "time.sleep(10**6)") / "target.toml"
    settings.write_text(settings.read_text() + "startup = 1\n")
    shift = Shift(load_target(settings), load_topology("ring:4"), 100, 0, Knowledge())
    list(shift.work(1, tmp_path / "trace"))
    assert shift.counts.unfinished


@pytest.mark.usefixtures("troubled")
def test_a_loop_that_sleeps_now_and_then_counts_on_a_troubled_machine(tmp_path: Path) -> None:
    code = """
    import threading

    def rewrite_for_ever(connection):
        head = struct.pack("!QQBBHHHIIIH2x", 0, 0, 0, 0, 0, 0, 1, *[2**32 - 1] * 3, 0)
        while True:
            for command in (0, 3):  # it adds an entry, and deletes it
                body = head[:17] + bytes([command]) + head[18:] + struct.pack("!HH4x", 1, 4)
                connection.sendall(message(14, body))
                until_s = time.process_time() + 0.05
                while time.process_time() < until_s:
                    pass
                time.sleep(0.002)

    def react(switch):
        connection = next(each for each in names if names[each] == switch)
        if switch == 1:
            threading.Thread(target=rewrite_for_ever, args=[connection]).start()
    """
    target, options = never_restarted(tmp_path, code), Options(watches_out_grace=True)
    lines = [Line("link-down", a=1, b=2)]
    summary = record(target, load_topology("ring:4"), lines, None, options, made_by="fuzz")
    assert summary.outcome.ending == "unknown", summary.outcome


@pytest.mark.usefixtures("troubled")
@pytest.mark.parametrize(
    "hang",
    [
        HANGS["loop"],
        "import threading; threading.Thread(target=exec, args=['while True: pass']).start()",
    ],
    ids=["until Winnow gives up", "while it goes on reading"],
)
def test_an_endless_loop_counts_though_it_gets_next_to_no_cpu(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, hang: str
) -> None:
    monkeypatch.setattr(hangs, "used_cpu_s", lambda pids: used_cpu_s(pids) / 100)
    monkeypatch.setattr(hangs, "_GIVE_UP_AFTER_S", 0)
    target, options = never_restarted(tmp_path, ONCE % hang), Options(watches_out_grace=True)
    lines = [Line("link-down", a=1, b=2)]
    summary = record(target, load_topology("ring:4"), lines, None, options, made_by="fuzz")
    assert summary.outcome.ending == "unknown", summary.outcome
