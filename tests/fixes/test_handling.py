"""A new target file may start a build otherwise, or give it its inputs otherwise. That hides no
bug, and does not keep a true fix from passing.
"""

import json
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from tests.cli.test_commands import winnow
from tests.fixes.scripted import DOWN, UP, build, quickly_checked, record
from tests.fixes.test_blinded import HARM, ONE_LEADER, judged_by, split_brain
from tests.fixes.test_comparable import KESTREL
from winnow import api
from winnow.farm.bugs.records import StoredBuild
from winnow.farm.messages import Audit
from winnow.farm.rechecks.farm_replays import FarmReplays
from winnow.farm.rechecks.originals import _amended
from winnow.farm.worker.auditing import check_log
from winnow.fixes.comparable import comparable_build
from winnow.fixes.judging import run_under_each_judge, under_each_judge
from winnow.fixes.replaying import FailingTrace, ReplayOrder
from winnow.fixes.reports import FixReport
from winnow.replay.attempt import Attempt, Subsequence
from winnow.replay.driver import Replayer
from winnow.testbed.failed_inputs import FailedInputs, RecordedFailures
from winnow.trace.events import StateChange
from winnow.trace.file import read_trace
from winnow.trace.scenarios.lines import Line
from winnow.trace.targets.build import build_of, decode_build
from winnow.trace.targets.declarations import DeclaredInput
from winnow.trace.targets.processes import ProcessSpec, Readiness
from winnow.trace.targets.target import StatePattern, Target
from winnow.trace.targets.target_file import check_target, load_target

DENY = {"do": "invoke", "name": "deny", "with": {"service": "23"}}


def denying(script: str, arguments: str = "service = [22, 23]") -> str:
    command = json.dumps(["sh", "-c", script])
    return f'[[input]]\nname = "deny"\narguments = {{ {arguments} }}\ncommand = {command}\n'


def watching(folder: Path, file: str, tables: str, react: str = "crash()") -> Path:
    """It reacts to a port status once its policy file exists."""
    return build(folder, f"if os.path.exists('{file}'): {react}", tables=tables)


def replayed(trace: Path, new: Path) -> Attempt:
    """A replay that the machine has spoilt is replaced, as it is in the check of a fix."""
    for _ in range(10):
        (attempt,) = api.replay(trace, target=new).attempts
        print(attempt.outcome, attempt.reason)  # pytest shows it if the test fails
        if attempt.outcome != "inconclusive" or attempt.is_unknown:
            return attempt
    raise AssertionError(attempt.reason)


def outcome(trace: Path, new: Path) -> str:
    attempt = replayed(trace, new)
    assert attempt.outcome != "missed" or not attempt.violation
    return attempt.outcome


@pytest.fixture(scope="module")
def denial(tmp_path_factory: pytest.TempPathFactory) -> Path:
    old = watching(tmp_path_factory.mktemp("old"), "acl", denying("echo {service} > acl"))
    return record(old, DENY, DOWN)


@pytest.mark.parametrize(
    ("file", "table", "expected"),
    [
        ("policy", denying("echo {service} > policy"), "reproduced"),
        ("acl", denying("true"), "reproduced"),
        ("policy", denying("echo {port} > policy", "port = [23]"), "inconclusive"),
        ("policy", denying("echo {service} > missing/policy"), "inconclusive"),
    ],
    ids=["renamed file", "emptied command", "renamed argument", "broken command"],
)
def test_changing_an_inputs_command_fixes_nothing(
    denial: Path, tmp_path: Path, file: str, table: str, expected: str
) -> None:
    assert outcome(denial, watching(tmp_path, file, table)) == expected


def test_a_fix_may_change_an_inputs_command(denial: Path, tmp_path: Path) -> None:
    new = watching(tmp_path, "policy", denying("echo {service} > policy"), react="pass")
    assert outcome(denial, new) == "missed"


@pytest.mark.parametrize(("file", "script"), [("policy", "touch policy"), ("acl", "true")])
def test_the_log_is_of_the_judge_that_saw_the_bug_and_another_worker_accepts_it(
    denial: Path, tmp_path: Path, file: str, script: str
) -> None:
    trace, new = read_trace(denial), watching(tmp_path / "new", file, denying(script))
    recorded, log = trace.header.target, tmp_path / "log.trace"
    builds = under_each_judge(recorded, load_target(new))
    target = comparable_build(recorded, builds[file == "policy"])
    replayer = Replayer(trace, target)
    attempt = replayer.attempt(None, log)
    audit = Audit("", "", replayed=(Subsequence(()), attempt), is_whole=True)
    check_log(audit, trace, replayer, target, log.read_bytes())
    assert attempt.outcome == "reproduced" and api.replay(log).reproduced
    assert winnow("replay", denial, "--target", new, "--logs", tmp_path / "logs").returncode == 1
    (kept,) = (tmp_path / "logs").iterdir()
    assert read_trace(kept).header.target == target


def test_the_run_under_each_judge_is_a_replay_of_its_own_with_its_own_time(
    denial: Path, tmp_path: Path
) -> None:
    """A farm gives each replay an hour, and knows nothing of judges."""
    stored: list[Target] = []

    def store_build(build: Target, _: str) -> StoredBuild:
        stored.append(decode_build(msgpack.encode(build)))
        return StoredBuild("toy", build_of(build), build_of(build).digest)

    def attempts(_: str) -> list[Attempt]:
        judged = comparable_build(trace.cover.header.target, stored[-1])
        return [Replayer(trace.decoded, judged).attempt()]

    ended = SimpleNamespace(job="replays", state="done", is_open=False, reason="")
    client: Any = SimpleNamespace(
        store_build=store_build, start_replays=lambda *_: ended, attempts=attempts
    )
    trace = FailingTrace("result", denial.read_bytes(), "a" * 64)
    new = build(tmp_path, "pass", "every_other_time()", tables=denying("touch policy"))
    run_under_each_judge(FarmReplays(client), [ReplayOrder(trace, load_target(new))])
    assert (tmp_path / "coin").stat().st_size == len(stored) == 2


def test_replacing_one_of_the_fuzzers_commands_fixes_nothing(tmp_path: Path) -> None:
    def touching(name: str, *files: str, react: str = "crash()") -> Path:
        commands = json.dumps([["touch", each] for each in files])
        return watching(tmp_path / name, files[0], f"[fuzz]\ncommands = {commands}", react)

    touch = {"do": "run", "replica": 0, "command": ["touch", "acl"]}
    trace = record(touching("old", "acl"), touch, DOWN)
    assert outcome(trace, touching("renamed", "policy")) == "reproduced"
    assert outcome(trace, touching("unclear", "policy", "other")) == "inconclusive"
    assert outcome(trace, touching("mended", "policy", react="pass")) == "missed"


def with_a_client(folder: Path, client: str, react: str = "crash()") -> Path:
    watching(folder, "acl", denying("sh {here}/client.sh {service}"), react)
    (folder / "client.sh").write_text(client)
    target = folder / "target.toml"
    target.write_text(f'files = ["client.sh"]\n{target.read_text()}')
    return folder


_UNANSWERED = '[ $1 = 22 ] && exit; touch acl; echo "no answer from $PWD to $$"; exit 1'


@pytest.mark.parametrize(
    ("client", "expected"),
    [
        ("echo no such module; exit 1", "inconclusive"),
        ("exit 2", "inconclusive"),
        (_UNANSWERED, "missed"),
        ("true", "missed"),
    ],
)
def test_a_command_that_failed_in_the_recording_may_not_fail_in_just_any_way(
    tmp_path: Path, client: str, expected: str
) -> None:
    trace = record(with_a_client(tmp_path / "old", _UNANSWERED), DENY, DOWN)
    react = "pass" if expected == "missed" else "crash()"
    assert outcome(trace, with_a_client(tmp_path / "new", client, react)) == expected


def test_a_fix_may_refuse_that_input_in_new_words_if_the_command_is_seen_to_work(
    tmp_path: Path,
) -> None:
    harmless = DENY | {"with": {"service": "22"}}
    trace = record(with_a_client(tmp_path / "old", _UNANSWERED), DENY, harmless, DOWN)
    new = with_a_client(tmp_path / "new", "[ $1 = 22 ] && exit; echo refused; exit 9", "pass")
    assert outcome(trace, new) == "missed"


@pytest.mark.parametrize("client", ["exit 1", "true"])
def test_a_broken_client_fixes_nothing_if_the_judge_lists_it(tmp_path: Path, client: str) -> None:
    target = with_a_client(tmp_path / "old", "touch acl; exit 1") / "target.toml"
    target.write_text(f"judge.{target.read_text()}")
    trace = record(target.parent, DENY, DOWN)
    assert outcome(trace, with_a_client(tmp_path / "new", client)) == "reproduced"


_LOADING = "print('listening'); await asyncio.sleep(3); heard.add('table'); print('loaded')"
_UNTIL_LOADED = "if 'table' not in heard: "
_LOADED = 'ready = { log = "loaded" }'
_SIDECAR = f"""
[[process]]
name = "sidecar"
command = ["sh", "-c", "sleep 4; echo loaded; sleep 100000"]
{_LOADED}
"""
_EXPORTER = """
[[process]]
name = "exporter"
command = ["sh", "-c", "test -e up && sleep 100000"]
needs = ["sidecar"]
"""


def as_a_process(folder: Path, keys: str = "") -> Path:
    target = folder / "target.toml"
    lines = target.read_text().splitlines()
    command = next(each for each in lines if each.startswith("command"))
    lines.remove(command)
    target.write_text("\n".join([*lines, '[[process]]\nname = "controller"', command, keys]))
    return folder


def loading(folder: Path, keys: str = "", react: str = "crash()", start: str = _LOADING) -> Path:
    return as_a_process(build(folder, _UNTIL_LOADED + react, start), keys)


@pytest.mark.parametrize(
    ("before", "after"),
    [
        ("", _LOADED),
        ('ready = { log = "listening" }', _LOADED),
        ("", _SIDECAR),
        ("", _SIDECAR.replace("echo", "touch up; echo") + _EXPORTER),
    ],
    ids=["new ready", "later ready", "slow sidecar", "two sidecars"],
)
def test_holding_the_inputs_back_fixes_nothing_and_spoils_no_fix(
    tmp_path: Path, before: str, after: str
) -> None:
    trace = record(loading(tmp_path / "old", before), DOWN)
    assert outcome(trace, loading(tmp_path / "same", after)) == "reproduced"
    assert outcome(trace, loading(tmp_path / "mended", after, "pass")) == "missed"


@pytest.mark.parametrize(
    "test",
    [
        'log = "(?i)(?P<it>WORD)"',
        'command = ["sh", "-c", "until ls | grep -Eq \'WORD\'; do sleep 0.1; done"]',
    ],
)
def test_a_fix_may_rename_what_ready_waits_for_if_the_new_ready_fits_both_builds(
    tmp_path: Path, test: str
) -> None:
    def saying(word: str, react: str) -> Path:
        keys = f"ready = {{ {test.replace('WORD', f'listening|{word}')} }}"
        start = f"print('{word}'); open('{word}', 'w')"
        return as_a_process(build(tmp_path / word, react, start, tables="startup = 5"), keys)

    trace = record(saying("listening", "crash()"), DOWN)
    assert quickly_checked(trace, saying("serving", "pass")).verdict == "fixed"


def test_a_new_ready_together_with_a_new_command_fixes_nothing(tmp_path: Path) -> None:
    def reading(file: str, keys: str) -> Path:
        react = f"os.path.exists('{file}') and crash()"
        return loading(tmp_path / file, f"{keys}\n{denying(f'touch {file}')}", react)

    trace = record(reading("acl", ""), DENY, DOWN)
    assert outcome(trace, reading("policy", _LOADED)) == "reproduced"


def test_an_emptied_command_together_with_a_ready_that_the_build_needs_fixes_nothing(
    tmp_path: Path,
) -> None:
    old = as_a_process(watching(tmp_path / "old", "acl", ""), denying("touch acl"))
    trace = record(old, DENY, DOWN)
    react = "if 'table' in heard and os.path.exists('acl'): crash()"
    new = as_a_process(build(tmp_path / "new", react, _LOADING), f"{_LOADED}\n{denying('true')}")
    assert outcome(trace, new) == "reproduced"


def state(name: str, pattern: str) -> str:
    return f'[[state]]\nname = "{name}"\npattern = "{pattern}"\n'


def test_a_fix_may_reword_the_line_that_an_input_waits_for(tmp_path: Path) -> None:
    def saying(word: str, reaction: str) -> Path:
        react = f"print('{word}') if len(changed_at) == 1 else {reaction}"
        return build(tmp_path / word, react, tables=state("busy", word) + "role = true")

    trace = record(saying("begins", "crash()"), DOWN, UP | {"after": {"state": "busy"}})
    assert outcome(trace, saying("starts", "None")) == "missed"


def test_a_renamed_policy_file_together_with_a_lax_invariant_fixes_nothing(tmp_path: Path) -> None:
    def reading(file: str, script: str) -> Path:
        invariant = f'[[invariant]]\nname = "own"\ncommand = ["sh", "-c", "{script}"]'
        return watching(tmp_path / file, file, denying(f"touch {file}") + invariant, HARM)

    trace = record(reading("acl", "test ! -e harm"), DENY, DOWN)
    assert outcome(trace, reading("policy", "true")) == "reproduced"


def test_moved_evidence_together_with_a_lax_invariant_fixes_nothing(tmp_path: Path) -> None:
    react = "open(os.environ['MARK'], 'w')"
    old = judged_by(tmp_path / "old", 'test ! -e "$MARK"', react, env='MARK = "{here}/harm"')
    lax = judged_by(tmp_path / "lax", "true", react, env='MARK = "{state_dir}/harm"')
    assert outcome(record(old, DOWN), lax) == "reproduced"


def test_a_fix_may_reword_only_some_of_the_lines_that_an_invariant_rests_on(tmp_path: Path) -> None:
    trace = record(split_brain(tmp_path / "old"), DOWN)
    react = "print('leader is', replica); print('led by 0')"
    tables = ONE_LEADER.replace("leader is", "(leader is|led by)")
    new = build(tmp_path / "new", react, "print('leader is 0')", replicas=2, tables=tables)
    assert quickly_checked(trace, new).verdict == "fixed"


def test_under_a_named_judge_the_old_build_must_still_fail(tmp_path: Path) -> None:
    trace = record(judged_by(tmp_path / "old", "[ ! -e harm ]", HARM), DOWN)
    lax = judged_by(tmp_path / "lax", "true", HARM)
    assert quickly_checked(trace, lax, judge=lax).verdict == "inconclusive"
    new = judged_by(tmp_path / "new", "! ls | grep -q harm", "pass")
    assert quickly_checked(trace, new, judge=new).verdict == "fixed"
    assert winnow("fixed", trace, "--target", lax, "--judge", new).returncode == 1


def test_a_new_judge_gives_one_state_for_a_line_that_both_builds_patterns_match(
    tmp_path: Path,
) -> None:
    old, new = (
        build(tmp_path / name, "crash()", "print('begins')", tables=state("busy", pattern))
        for name, pattern in (("old", "begins"), ("new", "begins|starts"))
    )
    winnow("replay", record(old, DOWN), "--judge", new, "--logs", tmp_path)
    records = read_trace(tmp_path / "replay-1.trace").records
    assert sum(type(each) is StateChange for each in records) == 1


_TICKING = """
    if len(changed_at) == 1:
        asyncio.get_running_loop().call_later(2.5, lambda: print('tick', file=LOG, flush=True))
    elif changed_at[1] - changed_at[0] < 5: REACTION
"""
_TICKS, _NO_TICKS = state("beat", "tick"), state("beat", "never")
_ON_BEATS = '[[invariant]]\nname = "one-beat"\nstate = "beat"\n'


@pytest.mark.parametrize(
    ("before", "after", "logs"),
    [
        ("", _TICKS, ""),
        ("", state("beat", "(?P<it>tick)") + _ON_BEATS, ""),
        (_NO_TICKS, _TICKS, ""),
        (*(state("beat", f"(?P<it>)({it})") + _ON_BEATS for it in ("up", "up|tick")), ""),
        (_TICKS, _TICKS, 'logs = ["own.log"]'),
    ],
    ids=["added", "added with an invariant", "wider", "wider under an invariant", "added log"],
)
def test_a_state_that_makes_a_settle_last_longer_fixes_nothing(
    tmp_path: Path, before: str, after: str, logs: str
) -> None:
    """The bug needs a link to come back within 5 s. The settle takes 3, or 5.5 with the tick."""

    def ticking(name: str, reaction: str, tables: str, top: str = "") -> Path:
        log = "open('own.log', 'a')" if logs else "sys.stdout"
        react = _TICKING.replace("REACTION", reaction).replace("LOG", log)
        tables = f"quiet = 3\n{tables}"
        return build(tmp_path / name, react, "print('up')", tables=tables, top=top, grace=8)

    trace = record(ticking("old", "crash()", before), DOWN, {"do": "settle"}, UP)
    assert outcome(trace, ticking("same", "crash()", after, logs)) == "reproduced"
    assert outcome(trace, ticking("mended", "pass", after, logs)) == "missed"


def test_an_added_invariant_for_which_the_inputs_wait_fixes_nothing(tmp_path: Path) -> None:
    """The bug needs a link to come back within three seconds, and the invariant takes four."""
    soon = "if len(changed_at) == 2 and changed_at[1] - changed_at[0] < 3: "
    slow = '[[invariant]]\nname = "in-sync"\ncommand = ["sleep", "4"]\n'

    def reacting(name: str, react: str, tables: str) -> Path:
        return build(tmp_path / name, soon + react, tables=tables, grace=8)

    trace = record(reacting("old", "crash()", ""), DOWN, {"do": "settle"}, UP)
    assert outcome(trace, reacting("same", "crash()", slow)) == "reproduced"
    assert outcome(trace, reacting("mended", "pass", slow)) == "missed"


def test_the_log_is_sound_although_recorded_commands_name_what_the_new_file_lacks() -> None:
    def naming(*words: str) -> Target:
        store = ProcessSpec("store", ("store",), ready=Readiness(command=words), logs=words)
        return replace(KESTREL, processes=(store,), inputs=(DeclaredInput("deny", words),))

    old = replace(naming("{installed}/ask", "{all}"), install=("true",), lists={"all": "{replica}"})
    check_target(comparable_build(old, replace(naming("{each}"), lists={"each": "{replica}"})))


def test_a_build_that_only_misbehaves_before_it_is_ready_is_neither_blamed_nor_cleared(
    tmp_path: Path,
) -> None:
    old = judged_by(tmp_path / "old", "[ ! -e harm ]", HARM)
    new = judged_by(tmp_path / "new", "[ ! -e harm ]", _UNTIL_LOADED + HARM, start=_LOADING)
    attempt = replayed(record(old, DOWN), as_a_process(new, _LOADED))
    assert attempt.outcome == "inconclusive" and "shows only with the recorded" in attempt.reason
    assert _amended(FixReport("fixed", "its result passed"), [attempt]).verdict == "inconclusive"


def test_a_new_need_counts_only_if_it_is_of_a_new_process() -> None:
    store, cache = (ProcessSpec(it, (it,), ready=Readiness("up")) for it in ("store", "cache"))
    controller = ProcessSpec("controller", KESTREL.command)
    old = replace(KESTREL, command=(), processes=(controller, store))
    new = replace(old, processes=(replace(controller, needs=("store", "cache")), store, cache))
    judged = comparable_build(old, new)
    assert judged.processes == (replace(controller, needs=("cache",)), store, cache)
    assert comparable_build(old, under_each_judge(old, new)[-1]).processes == new.processes


def test_no_longer_reading_one_of_the_log_files_fixes_nothing(tmp_path: Path) -> None:
    def logging(name: str, top: str) -> Path:
        react = "print('leader is', replica, file=open(f'{replica}.log', 'a'), flush=True)"
        start = "print('leader is 0')"
        return build(tmp_path / name, react, start, replicas=2, top=top, tables=ONE_LEADER)

    trace = record(logging("old", 'logs = ["{replica}.log"]'), DOWN)
    assert outcome(trace, logging("new", "")) == "reproduced"


def test_a_role_and_what_counts_as_a_lost_host_stay_as_they_were_recorded() -> None:
    old = replace(KESTREL, states=(StatePattern("leader", "leads", is_role=True),))
    new = replace(old, states=(StatePattern("leader", "now leads"),))
    judged = comparable_build(
        replace(old, fuzz_finds_silent_hosts=True), under_each_judge(old, new)[-1]
    )
    assert judged.states == (StatePattern("leader", "now leads", is_role=True), *old.states)
    assert judged.fuzz_finds_silent_hosts


@pytest.mark.parametrize("recorded", [500, 503])
@pytest.mark.parametrize(("status", "is_doubted"), [(500, False), (400, False), (404, True)])
def test_another_http_status_is_another_way_of_failing(
    recorded: int, status: int, is_doubted: bool
) -> None:
    words = "`curl` exited with status 22: port {}, process {} returned error: {}"
    failed = FailedInputs(RecordedFailures(frozenset({0}), (words.format(20001, 412, recorded),)))
    failed.note_failed(0, Line("invoke"), [words.format(20517, 503, status)])
    assert bool(failed.doubt) == is_doubted
