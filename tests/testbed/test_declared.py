"""Inputs and invariants that a target declares for itself."""

import os
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from itertools import permutations
from pathlib import Path
from subprocess import Popen

import pytest
from msgspec.structs import replace

from tests.cli.test_commands import as_json, winnow
from tests.testbed.toys import LINK_DOWN, SETTLE, run, toy
from winnow.testbed import testbed
from winnow.testbed.judge.states import StateInvariant
from winnow.testbed.options import Options
from winnow.testbed.settling import grace
from winnow.testbed.system import reaper
from winnow.testbed.system.addresses import ProcessId
from winnow.trace.errors import BadInputError
from winnow.trace.output import output_of
from winnow.trace.targets.declarations import DeclaredInput, DeclaredInvariant
from winnow.trace.targets.processes import ChannelSpec, ProcessSpec
from winnow.trace.targets.reach import ReachRule
from winnow.trace.targets.target import StatePattern, Target
from winnow.trace.violation import Violation

LETTERS = "abcdefgh"
MARK = {"do": "apply", "name": "mark", "with": {"colour": "red"}}
MARKING = DeclaredInput(
    "mark",
    command=("touch", "{state_dir}/{colour}"),
    undo=("rm", "{state_dir}/{colour}"),
    arguments={"colour": ("red", "green")},
)


def declaring(*tables: DeclaredInput | DeclaredInvariant, replicas: int = 1) -> Target:
    target = toy(replicas, grace_s=0.6)
    inputs = tuple(each for each in tables if isinstance(each, DeclaredInput))
    declared = tuple(each for each in tables if isinstance(each, DeclaredInvariant))
    return replace(target, inputs=inputs, check=replace(target.check, declared=declared))


def in_shell(script: str) -> DeclaredInvariant:
    return DeclaredInvariant("tidy", command=("sh", "-c", script))


NO_RED = in_shell("! ls {state_dir}/red 2>/dev/null")


def verdict(folder: Path, target: Target, *lines: object) -> Violation | None:
    summary = run(folder, target, *lines).summary
    assert not summary.unjudged
    return summary.violation


def test_an_input_breaks_a_command_and_its_undo_mends_it(tmp_path: Path) -> None:
    target = declaring(MARKING, NO_RED)
    assert verdict(tmp_path, target, MARK, MARK | {"do": "undo"}) is None
    violation = verdict(tmp_path, target, MARK)
    assert violation and (violation.invariant, violation.after_input) == ("tidy", 0)
    assert violation.witnesses[0].text.startswith("Its command exited with status 1: /")


def test_the_folder_of_a_run_is_no_part_of_what_tells_faults_apart(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(
        "tempfile._get_candidate_names", lambda: map("".join, permutations(LETTERS))
    )
    complaining = in_shell("! (test -e {state_dir}/red && ls {topology})")
    violation = verdict(tmp_path, declaring(MARKING, complaining), MARK)
    assert violation and violation.witnesses[0].place == "#/topology.json"


def test_a_command_that_says_no_answer_is_tried_again_like_any_other(tmp_path: Path) -> None:
    fails_once = in_shell("! rm {state_dir}/red 2>/dev/null || (echo no answer; false)")
    assert verdict(tmp_path, declaring(MARKING, fails_once), MARK) is None


def test_a_command_runs_where_it_is_declared_to(tmp_path: Path) -> None:
    everywhere = replace(NO_RED, on="every-replica")
    target = declaring(replace(MARKING, on="replica"), everywhere, replicas=3)
    violation = verdict(tmp_path, target, MARK | {"replica": 2})
    assert violation and "at replica 2" in violation.witnesses[0].text
    is_down = {"do": "controller-crash", "replica": 2}
    assert verdict(tmp_path, target, is_down, MARK | {"replica": 2}) is None


def test_one_that_needs_all_is_not_judged_while_a_replica_is_paused(tmp_path: Path) -> None:
    target = declaring(MARKING, replace(NO_RED, needs="all"), replicas=3)
    pause, resume = ({"do": f"controller-{verb}", "replica": 1} for verb in ("pause", "resume"))
    violation = verdict(tmp_path, target, pause, MARK, SETTLE, resume)
    assert violation and violation.after_input == 2


def test_one_that_needs_an_uncut_majority_is_judged_under_a_pause_but_not_a_partition(
    tmp_path: Path,
) -> None:
    target = declaring(MARKING, replace(NO_RED, needs="uncut-majority"), replicas=3)
    cut, heal, pause = (
        {"do": do, "replica": 1} for do in ("partition", "heal", "controller-pause")
    )
    violation = verdict(tmp_path, target, cut, MARK, SETTLE, heal, pause, SETTLE, MARK)
    assert violation and violation.after_input == 3


@pytest.mark.parametrize(
    ("members", "is_judged"),
    [("echo 0 2", True), ("echo 0 1", False), ("echo 0 1 2; echo 1 2", False)],
)
def test_a_majority_is_counted_among_the_members_that_have_a_vote(
    tmp_path: Path, members: str, is_judged: bool
) -> None:
    target = declaring(MARKING, NO_RED, replicas=3)
    target = replace(target, check=replace(target.check, members=("sh", "-c", members)))
    pause, resume = ({"do": f"controller-{verb}", "replica": 1} for verb in ("pause", "resume"))
    violation = verdict(tmp_path, target, pause, MARK, SETTLE, resume)
    assert violation and violation.after_input == (1 if is_judged else 2)


def test_a_run_whose_members_command_fails_is_not_called_clean(tmp_path: Path) -> None:
    target = declaring(MARKING, NO_RED, replicas=3)
    target = replace(target, check=replace(target.check, members=("false",)))
    pause, resume = ({"do": f"controller-{verb}", "replica": 1} for verb in ("pause", "resume"))
    summary = run(tmp_path, target, pause, MARK).summary
    assert summary.violation is None and "`members` command failed" in summary.unjudged
    violation = run(tmp_path, target, pause, MARK, SETTLE, resume).summary.violation
    assert violation and violation.after_input == 2


def test_a_command_that_fails_is_tried_again_within_its_grace(tmp_path: Path) -> None:
    mends_itself = in_shell("! rm {state_dir}/red")
    assert verdict(tmp_path, declaring(MARKING, mends_itself), MARK) is None


def test_a_command_that_mends_what_it_finds_can_ask_for_one_try(tmp_path: Path) -> None:
    once = replace(in_shell("! rm -v {state_dir}/red && exit; echo stale; exit 1"), retry=False)
    trace = run(tmp_path, declaring(MARKING, once), MARK)
    violation = trace.summary.violation
    assert violation and violation.witnesses[0].place == "stale"
    said = [line.text for line in output_of(trace)]
    assert any(text.startswith("tidy: removed") for text in said)


def test_a_command_that_hangs_is_a_violation(tmp_path: Path) -> None:
    hangs = in_shell("! test -e {state_dir}/red || sleep 1000")
    violation = verdict(tmp_path, declaring(MARKING, hangs), MARK)
    assert violation and violation.witnesses[0].place == "no answer"


def test_a_command_that_loops_over_children_that_it_never_awaits_is_a_violation(
    tmp_path: Path,
) -> None:
    loop = "import os, signal\nsignal.signal(signal.SIGCHLD, signal.SIG_IGN)\nwhile True:\n"
    loop += "  os.fork() or os._exit(sum(range(10**6)) * 0)\n"
    loop += "  try: os.wait()\n  except OSError: pass"
    hangs = in_shell(f"! test -e {{state_dir}}/red || {{python}} -S -c '{loop}'")
    violation = verdict(tmp_path, declaring(MARKING, hangs), MARK)
    assert violation and violation.witnesses[0].place == "no answer"


@pytest.mark.parametrize(
    ("script", "on"),
    [
        ("sleep 6", "cluster"),
        ("sleep 6", "every-replica"),
        ("! rm {state_dir}/red; status=$?; sleep 6; exit $status", "cluster"),
    ],
    ids=["at the last settle", "on each replica", "at its second try"],
)
def test_each_run_of_a_command_may_take_all_of_grace(tmp_path: Path, script: str, on: str) -> None:
    target = declaring(MARKING, replace(in_shell(script), on=on), replicas=3)
    target = replace(target, check=replace(target.check, grace_s=10))
    options = Options(watches_out_grace=True)
    summary = run(tmp_path, target, MARK, options=options).summary
    assert (summary.violation, summary.unjudged) == (None, "")


@contextmanager
def busy(core: int, loops: int) -> Iterator[None]:
    loop = ["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"]
    with ExitStack() as rivals:
        for _ in range(loops):
            rivals.callback(rivals.enter_context(Popen(loop, start_new_session=True)).kill)
        yield


@pytest.mark.parametrize(
    "work",
    [
        "{python} -S -c 'import time\nwhile time.process_time() < 0.2: pass'",
        # The work is counted in CPU time, which a slow machine cannot stretch past `grace`.
        "{python} -S -c 'import os\nwhile sum(os.times()[:4]) < 0.2: os.system(\"/bin/true\")'",
    ],
    ids=["one process", "many short ones"],
)
def test_a_command_that_is_short_of_cpu_is_not_taken_to_hang(tmp_path: Path, work: str) -> None:
    """It shares one core with busy loops, while Winnow and the controller may use the others."""
    core = max(os.sched_getaffinity(0))
    slow = in_shell(f"! test -e {{state_dir}}/red || taskset -c {core} {work}")
    with busy(core, loops=4):
        assert run(tmp_path, declaring(MARKING, slow), MARK).summary.violation is None


def test_a_starved_command_is_not_taken_to_hang_though_winnow_seldom_looks(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """On a busy machine, Winnow's own loop wakes late too."""
    wait = testbed.Testbed._wait

    def wait_longer(self: testbed.Testbed, longest_s: float) -> list[tuple[int, int]]:
        return (self.poller.wait(0.2) if self.command else []) or wait(self, longest_s)

    monkeypatch.setattr(testbed.Testbed, "_wait", wait_longer)
    work = "{python} -S -c 'import time\nwhile time.process_time() < 0.2: pass'"
    core = max(os.sched_getaffinity(0))
    slow = in_shell(f"! test -e {{state_dir}}/red || taskset -c {core} {work}")
    with busy(core, loops=12):
        assert run(tmp_path, declaring(MARKING, slow), MARK).summary.violation is None


@pytest.mark.parametrize("real_time", ["0", "1"])
def test_a_command_is_not_taken_to_hang_while_its_wrapper_is_still_starting_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, real_time: str
) -> None:
    """On a crowded core that takes long, and the command has no process yet."""
    monkeypatch.setenv("WINNOW_NETWORK", "shared")  # only there is the wrapper a new program
    monkeypatch.setenv("WINNOW_REAL_TIME", real_time)
    slow_reaper = tmp_path / "reaper.py"
    slow_reaper.write_text(
        "import os, sys, time\n"
        "until_s = time.monotonic() + 1.5\n"
        "while sys.argv[-1] == 'true' and time.monotonic() < until_s: pass\n"
        f"os.execv(sys.executable, [sys.executable, '-IS', {reaper.__file__!r}, *sys.argv[1:]])"
    )
    monkeypatch.setattr(reaper, "__file__", str(slow_reaper))
    assert run(tmp_path, declaring(in_shell("true"))).summary.violation is None


def test_one_that_loops_for_ever_on_a_crowded_core_still_hangs(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """It is made to seem to get a twelfth of a core, however busy the machine really is."""
    began_s: dict[int, float] = {}

    def twelfth(pids: list[int]) -> dict[int, float]:
        now_s = time.monotonic()
        return {pid: (now_s - began_s.setdefault(pid, now_s)) / 12 for pid in pids[:1]}

    monkeypatch.setattr(grace, "own_cpu_s", twelfth)
    monkeypatch.setattr(grace, "used_cpu_s", lambda pids: sum(twelfth(pids).values()))
    hangs = in_shell("! test -e {state_dir}/red || while :; do :; done")
    violation = verdict(tmp_path, declaring(MARKING, hangs), MARK)
    assert violation and violation.witnesses[0].place == "no answer"


def test_a_command_that_does_not_exist_is_the_users_mistake(tmp_path: Path) -> None:
    with pytest.raises(BadInputError, match="cannot be run"):
        run(tmp_path, declaring(DeclaredInvariant("tidy", command=("no-such-program",))))


@pytest.mark.parametrize(("command", "is_expected"), [("true", True), ("false", False)])
def test_a_rule_holds_from_its_input_on_unless_the_command_failed(
    tmp_path: Path, command: str, is_expected: bool
) -> None:
    opening = (ReachRule(sender="{host}", expect="reach"),)
    target = declaring(DeclaredInput("open", (command,), ("true",), reach=opening))
    closed = (ReachRule(expect="block"),)  # as the toy leaves it
    target = replace(target, check=replace(target.check, invariants=("blackhole",), reach=closed))
    line = {"do": "apply", "name": "open", "host": "h2"}
    summary = run(tmp_path, target, line, line | {"do": "undo"}, SETTLE, line).summary
    assert (summary.violation and summary.violation.after_input) == (2 if is_expected else None)
    assert bool(summary.warnings) != is_expected


def test_replicas_that_disagree_on_a_state_are_a_violation(tmp_path: Path) -> None:
    target = declaring(DeclaredInvariant("in-step", state="word"), replicas=3)
    target = replace(target, states=(StatePattern("word", r"(?P<word>rerouted|heard)"),))
    violation = verdict(tmp_path, target, LINK_DOWN)
    assert violation and violation.witnesses[0].text == (
        'The replicas disagree on "word": replica 0 has word=rerouted; '
        "replica 1 has word=heard; replica 2 has word=heard."
    )
    assert "judged nothing" in run(tmp_path, target).summary.warnings[0]


def test_only_the_latest_word_of_a_live_process_counts() -> None:
    declared = DeclaredInvariant(
        "one-owner", state="role", must="differ", per=("shard",), where={"role": "owner"}
    )
    invariant = StateInvariant(declared)

    def clashes_after(replica: int, shard: str, role: str) -> bool:
        invariant.note(ProcessId(replica, "main"), (("shard", shard), ("role", role)))
        return invariant.check(lambda _: True) is not None

    assert not clashes_after(0, "a", "owner")
    assert not clashes_after(1, "b", "owner")
    assert not clashes_after(2, "a", "standby")
    assert clashes_after(1, "a", "owner")
    assert invariant.check(lambda replica: replica != 0) is None
    assert not clashes_after(0, "a", "standby")
    assert clashes_after(2, "b", "owner")
    invariant.forget(ProcessId(2, "main"))
    assert invariant.check(lambda _: True) is None


def test_declared_inputs_replay_shrink_and_export_like_any_other(tmp_path: Path) -> None:
    green = MARK | {"with": {"colour": "green"}}
    noise = [green, LINK_DOWN, SETTLE, green | {"do": "undo"}, SETTLE]
    run(tmp_path, declaring(MARKING, NO_RED), *noise, green, MARK)
    minimal = tmp_path / "minimal.trace"
    assert as_json("minimize", tmp_path / "run.trace", "-o", minimal, "--jobs=2")["inputs"] == 1
    lines = as_json("export", minimal, "--format", "scenario")["lines"]
    assert [line for line in lines if line["do"] != "settle"] == [MARK]
    winnow("report", minimal, "-o", tmp_path / "bug.html")
    assert "(colour red) is applied" in (tmp_path / "bug.html").read_text()


def cuts(*pairs: tuple[int, int], **fields: str) -> list[dict[str, object]]:
    return [{"do": "partition", "replica": one, "peer": other, **fields} for one, other in pairs]


def at_fault(replica: int) -> Target:
    """After `MARK`, this one of five replicas breaks the invariant."""
    marking = replace(MARKING, on="every-replica")
    check = in_shell(f"test {{replica}} != {replica} -o ! -e {{state_dir}}/red")
    return declaring(marking, replace(check, on="every-replica"), replicas=5)


TWO_FROM_THREE = [(one, other) for one in (3, 4) for other in (0, 1, 2)]


@pytest.mark.parametrize(
    ("replica", "partitions", "is_blamed"),
    [
        (1, cuts(*TWO_FROM_THREE), True),
        (3, cuts(*TWO_FROM_THREE), False),
        (1, cuts(*TWO_FROM_THREE[:-1]), False),  # replica 4 still reaches replica 2
        (1, cuts(*TWO_FROM_THREE, channel="peer"), False),
        (1, cuts(*TWO_FROM_THREE, way="in"), False),
        (1, [*cuts(*TWO_FROM_THREE, way="in"), *cuts(*TWO_FROM_THREE, way="out")], True),
        (1, [*cuts(*TWO_FROM_THREE[:3]), {"do": "controller-crash", "replica": 4}], True),
        (1, [*cuts((1, 4)), {"do": "partition", "replica": 4, "way": "in"}], False),
    ],
)
def test_in_a_split_between_pairs_the_majoritys_side_is_judged(
    tmp_path: Path, replica: int, partitions: list[object], is_blamed: bool
) -> None:
    violation = verdict(tmp_path, at_fault(replica), *partitions, MARK)
    assert (violation is not None) == is_blamed


@pytest.mark.parametrize("ports", [{"store": ChannelSpec()}, {}], ids=["a store", "a bystander"])
def test_no_side_of_a_split_is_judged_while_both_reach_a_store_elsewhere(
    tmp_path: Path, ports: dict[str, ChannelSpec]
) -> None:
    store = ProcessSpec("store", ("sleep", "3600"), on="store", ports=ports)
    target = replace(at_fault(1), processes=(store,), machines={"store": 1})
    assert (verdict(tmp_path, target, *cuts(*TWO_FROM_THREE), MARK) is None) == bool(ports)


def test_the_states_of_that_side_are_compared(tmp_path: Path) -> None:
    """Only replica 0 reroutes, so only it adds to the count that all have logged at their start."""
    target = declaring(DeclaredInvariant("in-step", state="rerouted"), replicas=3)
    command = ("sh", "-c", 'echo rerouted 0; exec "$@"', "sh", *target.command)
    target = replace(target, command=command)
    assert verdict(tmp_path, target, *cuts((2, 0), (2, 1)), LINK_DOWN)
    assert not verdict(tmp_path, target, *cuts((0, 1), (0, 2)), LINK_DOWN)


def test_an_invariant_with_nobody_to_look_at_has_judged_nothing(tmp_path: Path) -> None:
    summary = run(tmp_path, at_fault(1), *cuts((0, 1), (2, 3), (3, 4)), MARK).summary
    assert "tidy" in summary.idle_invariants


def test_a_failed_command_is_not_forgotten_if_the_controller_then_drops_its_switches(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    failed = tmp_path / "failed"
    check = in_shell(f"! test -e {{state_dir}}/red || ! touch {failed}")
    monkeypatch.setattr(testbed.Testbed, "is_healthy", lambda *_: not failed.exists())
    summary = run(tmp_path, declaring(MARKING, check), MARK).summary
    assert summary.violation or summary.unjudged
