"""Crashes whose logs alone cannot say whether they are one."""

import json
import os
from collections.abc import Iterable, Iterator
from itertools import chain, cycle, permutations
from pathlib import Path
from unittest.mock import patch

import pytest

from tests.minimize.toy import cuts, failure, make_target, winnow
from tests.testbed.processes.test_crash import crash, loaded, python
from winnow.replay.attempt import Attempt, Subsequence
from winnow.replay.crash_noise import SIGHTINGS, CrashNoise
from winnow.testbed.processes.crash import crash_violation
from winnow.trace.crash_names import templates_between, with_noise
from winnow.trace.errors import BadInputError
from winnow.trace.file import read_trace
from winnow.trace.sameness import same_violation
from winnow.trace.targets.target_file import load_target
from winnow.trace.violation import Violation, Witness

WITH_A_RANDOM_WORD = [
    "ERROR request WORD failed\nno route",
    "no route for request WORD",
    "serving request WORD\nno route",
    python("react", "KeyError: 3") + "\nINFO:root:state dumped as WORD",
    python("react", "KeyError: 3") + '\n{"level":"info","msg":"state dumped as WORD"}',
    "no route\nINFO:root:state dumped as WORD",
    "WARNING:root:metrics error, request WORD will be retried\nno route",
    python("react", "LookupError: no session WORD"),
    '{"level":"fatal","event":"WORD","msg":"no route"}',
    '{"level":"fatal","text":"no route","ctx":"request WORD"}',
    "session WORD opened by WORD\n"
    + "".join(f"closing part a{letter}\n" for letter in "abcdefghijklmnopqrstuvwxyz")
    + "no route",
]
# Each pair may be two crashes, or one crash of a controller that now and then says something else.
AMBIGUOUS = {
    "a line follows": ("no route\nthe lease went backwards", "no route"),
    "a silent recording": ("", "the lease went backwards"),
    "a farewell follows": ("the lease went backwards\ngoodbye", "goodbye"),
    "like temporary files": tuple(
        python("f", "OSError") + f"\ncannot load /etc/old-{it}" for it in ("routes", "leases")
    ),
    "padded, no level": ("   412 no route", "   412 the lease went backwards"),
    "buried": tuple(f"{it}\n{loaded(500)}" for it in ("no route", "the lease went backwards")),
}


def outcomes(recorded: str, logs: list[str], whole: Iterable[str] | None = None) -> list[str]:
    """Replays a controller whose runs crash with these logs in turn, until none is left. With
    `whole`, they are those of a subsequence, and `whole` has those of the whole trace.
    """
    noise, left, made = CrashNoise(crash(recorded)), logs[::-1], []
    asked, of_whole = None if whole is None else Subsequence(()), iter(whole or ())

    def run(inputs: Subsequence | None, _log: Path | None) -> Attempt:
        if inputs is asked and not left:
            return Attempt("missed", "")
        seen = noise.marked(crash(left.pop() if inputs is asked else next(of_whole)))
        is_hit = same_violation(crash(recorded), seen)
        return Attempt("reproduced" if is_hit else "missed", "", violation=seen)

    while left:
        made.append(noise.replay(run, asked, None))
    return [each.outcome for each in made]


NAMES = ["".join(letters) for letters in permutations("bxrtem")][:SIGHTINGS]


def ever_new(log: str) -> Iterator[str]:
    return (log.replace("WORD", "".join(letters)) for letters in permutations("vdlpyc"))


def worded(log: str, *words: str) -> list[str]:
    return [log.replace("WORD", word) for word in words]


@pytest.mark.parametrize("log", WITH_A_RANDOM_WORD)
def test_noise_that_looks_like_a_complaint_makes_no_other_crash(log: str) -> None:
    """Only the first replay is repeated."""
    recorded, *runs = worded(log, "qhzkwa", *NAMES, "sfgjno")
    assert outcomes(recorded, runs) == ["reproduced"] * 2


def test_a_word_that_the_same_inputs_bring_again_still_makes_another_crash() -> None:
    assert outcomes("cannot read", ["cannot send"] * 3) == ["missed"] * 2


def test_a_repetition_that_happens_to_meet_the_recorded_crash_raises_no_rate() -> None:
    logs = worded("cannot WORD", "send", "read", "send", "read")
    assert outcomes("cannot read", logs) == ["missed"] * 2


def test_a_random_word_hides_no_other_complaint_in_its_line() -> None:
    same = worded("request WORD cannot read", *NAMES)
    other = worded("request WORD cannot send", "sfgjno", "uitcbe")
    assert outcomes("request qhzkwa cannot read", same + other) == ["reproduced", "missed"]


@pytest.mark.parametrize("bugs", range(2, 8))
def test_a_few_bugs_that_take_turns_are_not_taken_for_a_random_word(bugs: int) -> None:
    logs = worded("FATAL WORD table full", *NAMES[:bugs]) * 10
    assert set(outcomes("FATAL route table full", logs)) == {"missed"}


def test_the_random_word_of_another_bug_does_not_stand_in_for_a_recorded_word() -> None:
    recorded, logs = "cannot open config", worded("cannot open WORD", *NAMES, "sfgjno")
    assert outcomes(recorded, logs, cycle([recorded])) == ["missed"] * 2
    assert outcomes(recorded, logs, ever_new("cannot open WORD")) == ["reproduced"] * 2


def test_noise_that_some_inputs_have_shown_hides_no_fixed_word_of_other_inputs() -> None:
    recorded, whole = crash("cannot open qhzkwa"), ever_new("cannot open WORD")
    noise = CrashNoise(recorded)

    def run(inputs: Subsequence | None, _log: Path | None) -> Attempt:
        seen = noise.marked(crash(next(whole) if inputs is None else "cannot open config"))
        is_hit = same_violation(recorded, seen)
        return Attempt("reproduced" if is_hit else "missed", "", violation=seen)

    assert noise.replay(run, None, None).outcome == "reproduced"
    assert noise.replay(run, Subsequence(()), None).outcome == "missed"


def are_one_by(pattern: str, logs: tuple[str, ...]) -> bool:
    one, other = (crash_violation(0, 1, log.splitlines(), pattern=pattern) for log in logs)
    assert same_violation(one, other) == same_violation(other, one)
    return same_violation(one, other)


@pytest.mark.parametrize("case", AMBIGUOUS)
def test_a_declared_name_decides_either_way_what_the_logs_alone_cannot(case: str) -> None:
    assert not are_one_by("(?P<what>route|lease)", AMBIGUOUS[case])
    assert are_one_by("DIED: .*", tuple(f"DIED: of a loop\n{log}" for log in AMBIGUOUS[case]))


def test_only_the_named_groups_of_a_line_since_the_last_inputs_name_a_crash() -> None:
    pattern, log = r"DIED \w+: (?P<why>.*)", ["DIED qhzkwa: no route", "FATAL no leader"]
    named, unnamed = (crash_violation(0, 1, log, "", stale, pattern) for stale in (0, 1))
    assert (named.witnesses[0].place, unnamed.witnesses[0].place) == ("no route", log[1])


def toy(folder: Path, last_words: str, pattern: str | None = None) -> Path:
    """A controller that exits once switch 3 has reported a port."""
    code = f"""
    import random, string
    def react(switch):
        name = "".join(random.choices(string.ascii_lowercase, k=9))
        if switch == 3:
            sys.exit({last_words})
    """
    settings = make_target(folder / "toy", code) / "target.toml"
    if pattern is not None:
        settings.write_text(f"{settings.read_text()}crash_name = {json.dumps(pattern)}\n")
    return settings


@pytest.mark.parametrize("pattern", ["(", ".*"])
def test_a_pattern_that_can_name_no_crash_is_refused(tmp_path: Path, pattern: str) -> None:
    with pytest.raises(BadInputError, match=r"target\.toml:6: "):
        load_target(toy(tmp_path, "1", pattern))


def test_a_target_names_its_crash_in_a_trace_and_its_replay(tmp_path: Path) -> None:
    target = toy(tmp_path, r'f"DIED no route\n{name}"', "DIED (?P<why>.*)")
    trace = failure(tmp_path, target, 2)
    violation = read_trace(trace).summary.violation
    assert violation and violation.witnesses[0].place == "no route"
    assert winnow("replay", trace, "--times", 2)[1]["reproduced"]


def certified(folder: Path, last_words: str) -> dict[str, object]:
    answer = verified(folder, toy(folder, last_words))
    assert answer["inputs"] == 1
    return answer


def test_a_crash_with_a_random_name_gets_a_certified_result_with_no_declaration(
    tmp_path: Path,
) -> None:
    assert "no route for request" in str(
        certified(tmp_path, 'f"no route for request {name}"')["claim"]
    )
    assert winnow("replay", tmp_path / "minimal.trace")[1]["reproduced"]


def verified(folder: Path, target: Path) -> dict[str, object]:
    result = folder / "minimal.trace"
    status, _, errors = winnow("minimize", failure(folder, target, 2), "-o", result)
    assert status == 0, errors
    status, answer, errors = winnow("verify", result)
    assert status == 0, errors
    return answer


def test_two_other_crashes_that_fewer_inputs_bring_by_chance_are_not_certified(
    tmp_path: Path,
) -> None:
    others = 'random.SystemRandom().choice(["FATAL lease table full", "FATAL flow table missing"])'
    target = toy(tmp_path, f'"FATAL route table corrupt" if 1 in down else {others}')
    assert verified(tmp_path, target)["inputs"] == 2


def test_uncaught_exceptions_are_one_only_by_the_noise_that_the_later_has_noted() -> None:
    recorded, seen, other = (
        Violation("exception", (Witness("uncaught", f"LookupError: no session {it}", ""),))
        for it in ("qhzkwa in greet", "mbxrte in greet", "mbxrte in part")
    )
    templates = templates_between(seen.witnesses[0], recorded.witnesses[0])
    noted = Violation("exception", (with_noise(seen.witnesses[0], templates),))
    assert same_violation(recorded, noted) and not same_violation(noted, recorded)
    assert not same_violation(recorded, seen) and not same_violation(other, noted)


def outcomes_of_a_result(logs: Iterator[str], times: int) -> list[str]:
    """Replays a trace that has noted the last word of "cannot open qhzkwa" as random."""
    witness = with_noise(crash("cannot open qhzkwa").witnesses[0], ["cannot open *"])
    recorded = Violation("crash", (witness,))
    noise = CrashNoise(recorded)

    def run(_inputs: Subsequence | None, _log: Path | None) -> Attempt:
        seen = noise.marked(crash(next(logs)))
        is_hit = same_violation(recorded, seen)
        return Attempt("reproduced" if is_hit else "missed", "", violation=seen)

    return [noise.replay(run, None, None).outcome for _ in range(times)]


def test_a_word_that_a_result_has_noted_as_random_stands_for_no_fixed_word() -> None:
    assert outcomes_of_a_result(ever_new("cannot open WORD"), 2) == ["reproduced"] * 2
    for words in (["config"], ["config", "socket"]):
        assert outcomes_of_a_result(cycle(worded("cannot open WORD", *words)), 2) == ["missed"] * 2


def test_a_word_that_comes_again_after_the_proof_is_no_longer_taken_for_random() -> None:
    logs = chain(worded("cannot open WORD", *NAMES), cycle(["cannot open config"]))
    assert outcomes_of_a_result(logs, 4)[2:] == ["missed"] * 2


def test_a_verdict_says_that_the_recorded_word_never_came_back_if_it_was_taken_for_random(
    tmp_path: Path,
) -> None:
    """One controller has two bugs: it cannot open "addresses" in its first run, and a random file
    in all others. Another has one bug, and that was its first random name. Their bytes are equal.
    """
    target = toy(tmp_path, '"cannot open " + __import__("os").environ.get("TOY_FILE", name)')
    with patch.dict(os.environ, TOY_FILE="addresses"):
        trace = failure(tmp_path, target, 2)
    warning = 'The recorded words "cannot open addresses" did not come back.'
    assert warning in winnow("replay", trace)[2]
    claim = str(winnow("minimize", trace, "-o", tmp_path / "minimal.trace")[1]["claim"])
    assert warning in claim and "this is another bug" in claim


def test_a_random_word_is_found_in_a_crash_that_seldom_comes_back() -> None:
    logs = [
        log for hit in worded("cannot open WORD", *NAMES, "tzzyxw") for log in (hit, *["bye"] * 9)
    ]
    assert "reproduced" in outcomes("cannot open qhzkwa", logs)


@pytest.mark.xfail(
    reason="the eighth crash only ends the proof", raises=AssertionError, strict=True
)
def test_eight_rare_crashes_with_a_random_word_make_a_hit() -> None:
    logs = [log for hit in worded("cannot open WORD", *NAMES) for log in (hit, *["bye"] * 9)]
    assert "reproduced" in outcomes("cannot open qhzkwa", logs)


def test_a_result_keeps_the_input_that_brings_the_complaint_before_a_farewell(
    tmp_path: Path,
) -> None:
    target = toy(tmp_path, r'"the lease went backwards\n" * (1 in down) + "goodbye"')
    trace, result, scenario = (tmp_path / name for name in ("failure", "result", "scenario"))
    scenario.write_text(cuts(tmp_path, 2).read_text().replace('{"do": "settle"}\n', ""))
    assert winnow("record", target, "-t", "ring:8", "-s", scenario, "-o", trace)[0] == 1
    assert winnow("minimize", trace, "-o", result)[1]["inputs"] == 2


def test_a_recorded_word_that_alone_has_another_length_is_not_random() -> None:
    assert outcomes("cannot open database", worded("cannot open WORD", *NAMES)) == ["missed"]


def test_a_recorded_word_that_alone_is_in_the_builds_files_is_not_random(tmp_path: Path) -> None:
    target = toy(tmp_path, '"cannot open " + ("addresses" if "TOY_FIRST" in os.environ else name)')
    trace = failure(tmp_path, target, 2, TOY_FIRST="1")
    status, replayed, _ = winnow("replay", trace)
    assert status and not replayed["reproduced"]


def test_the_runs_that_prove_a_word_random_count_towards_the_budget(tmp_path: Path) -> None:
    target, starts = toy(tmp_path, 'f"no route for request {name}"'), tmp_path / "starts"
    program = target.with_name("controller.py")
    program.write_text(f"print(file=open({str(starts)!r}, 'a'), flush=True)\n{program.read_text()}")
    trace = failure(tmp_path, target, 2)
    starts.write_text("")
    _, found, _ = winnow("minimize", trace, "-o", tmp_path / "out", "--max-replays", 20)
    assert len(starts.read_text()) <= found["replays"] <= 20


@pytest.mark.xfail(reason="the bytes are those of one bug", raises=AssertionError, strict=True)
def test_a_fixed_word_that_never_comes_back_is_not_taken_for_a_random_one() -> None:
    assert outcomes("cannot open config", worded("cannot open WORD", *NAMES)) == ["missed"]


@pytest.mark.xfail(
    reason="the bytes are those of one bug", raises=pytest.fail.Exception, strict=True
)
def test_a_fixed_word_of_a_forbidden_line_is_not_taken_for_a_random_one(tmp_path: Path) -> None:
    code = """
    import random, string
    def react(switch):
        name = "".join(random.choices(string.ascii_lowercase, k=9))
        if switch == 1:
            print("BAD cannot open", os.environ.get("TOY_FILE", name), file=sys.stderr)
    """
    settings = make_target(tmp_path / "toy", code) / "target.toml"
    settings.write_text(f'{settings.read_text()}never = ["BAD"]\n')
    if winnow("replay", failure(tmp_path, settings, 1, TOY_FILE="addresses"))[1]["reproduced"]:
        pytest.fail("another bug's line was taken for the recorded one")
