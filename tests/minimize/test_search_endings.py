"""A search ends with a result where it can, and gives its true reason."""

import json
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.minimize.planted import Bug, Run
from tests.minimize.toy import failure, make_target, winnow
from winnow.minimize.entries import Started
from winnow.minimize.search import Limits, Search
from winnow.replay.attempt import Attempt
from winnow.trace.violation import Violation, Witness


def crashing_after(outage: Path, switches: set[int]) -> str:
    """It does not start while the file exists. A full folder for temporary files does the same."""
    return f"""
        if os.path.exists({str(outage)!r}):
            sys.exit("cannot reach the licence server")

        def react(switch):
            assert not {switches} <= down
    """


def test_no_input_can_go_is_not_said_of_inputs_that_were_never_tried(tmp_path: Path) -> None:
    outage, result = tmp_path / "outage", tmp_path / "minimal.trace"
    target = make_target(tmp_path / "toy", crashing_after(outage, {3, 15, 27, 39}))
    trace = failure(tmp_path, target, 20, "ring:48")
    for budget in (28, 42):  # the second only ends a batch that a busy machine has drawn out
        _, early, _ = winnow("minimize", trace, "-o", result, "--jobs", 1, "--max-replays", budget)
        if early["certified"]:
            break
    assert early["certified"]
    assert early["inputs"] > 4, "the budget should have left a large result"
    outage.touch()
    _, found, _ = winnow("minimize", trace, "-o", result, "--jobs", 2)
    assert found.get("reason") != "no input can go", (
        f"four inputs are enough, but a result of {found['inputs']} says that no input can go. "
        f"The controller started in none of the last {found['replays'] - early['replays']} replays"
    )


@pytest.mark.parametrize("names_a_folder", [False, True], ids=["own-folder", "named-folder"])
def test_a_search_carries_on_once_its_controller_starts_again(
    names_a_folder: bool, tmp_path: Path
) -> None:
    outage = tmp_path / "outage"
    # With a bug of one input, the first 12 replays can be the whole search.
    target = make_target(tmp_path / "toy", crashing_after(outage, {3, 7}))
    command = ["minimize", failure(tmp_path, target), "-o", tmp_path / "m.trace"]
    command += ["--jobs", 2, *(["--work", tmp_path / "work"] if names_a_folder else [])]
    winnow(*command, "--max-replays", 12)
    outage.touch()
    winnow(*command)
    outage.unlink()
    _, found, errors = winnow(*command)
    assert "Carrying on" in errors, "the outage made the command delete all that it had recorded"
    assert found["certified"], f"the outage is over, but it still says: {found['reason']}"


@pytest.mark.parametrize("slots", [1, 4])
@pytest.mark.parametrize("replays", [10, 14, 20, 25, 36, 55])
def test_a_budget_of_many_certificates_gives_a_result(replays: int, slots: int) -> None:
    """The bug comes every time, and the budget is for so many replays in a row, in simulated time.

    Thirteen replays certify a lead.
    """
    bug, budget_s = Bug(30, (frozenset([1, 10, 19, 29]),)), replays * 3.5

    def mind_the_time(search: Search) -> None:
        search.mind_the_time(budget_s, budget_s - run.now_s, slots)

    for seed in range(10):
        run = Run(bug, seed, slots, Limits(topology=False, is_local=True))
        assert run.until(mind_the_time).ledger.best is not None


class RunWithIdleTime(Run):
    """A replay takes 0.2 s while idle time is skipped, and 8 s in real time."""

    def attempt(self, started: Started) -> Attempt:
        seconds = 8.0 if started.in_batch else 0.2
        return replace(super().attempt(started), seconds=seconds, skipped_s=8.0 - seconds)


def test_a_budget_with_room_for_only_one_slow_batch_is_first_used_to_shrink() -> None:
    run = RunWithIdleTime(Bug(6, (frozenset([0, 5]),)), 0, 2, Limits(topology=False, is_local=True))
    best = run.until(lambda search: search.mind_the_time(36, 36 - run.now_s, 2)).ledger.best
    assert best and best.inputs == 2


LOOP = Violation("loop", (Witness("loop", "switch 9", "It goes round."),), 0)


@pytest.mark.parametrize(("other", "said"), [(None, "none"), (LOOP, "some")])
def test_a_search_with_no_hit_says_whether_any_replay_failed_in_another_way(
    other: Violation | None, said: str
) -> None:
    class Missing(Run):
        def attempt(self, started: Started) -> Attempt:
            violation = other if started.number == 0 else None
            return Attempt("missed", started.subsequence.identity(), violation=violation)

    finished = Missing(Bug(6, (frozenset([0, 5]),)), 0, 1).until().ledger.finished
    assert finished and finished.other_violations == said


def test_no_single_input_can_go_from_the_result_of_a_window_in_time(tmp_path: Path) -> None:
    """The controller crashes if link 5-6 fails between two and three seconds after link 1-2."""
    code = """
        first_s = []

        def react(switch):
            if switch == 1:
                first_s.append(time.monotonic())
            assert not (switch == 5 and first_s and 2 < time.monotonic() - first_s[0] < 3)
    """
    noise = [
        {"do": do, "a": end, "b": end + 1, "wait": 0.3}
        for end in (11, 13, 11)
        for do in ("link-down", "link-up")
    ]
    lines = [{"do": "link-down", "a": 1, "b": 2}, *noise, {"do": "link-down", "a": 5, "b": 6}]
    scenario, trace, result = tmp_path / "s.jsonl", tmp_path / "t.trace", tmp_path / "m.trace"
    scenario.write_text('\n{"do": "settle"}\n'.join(map(json.dumps, lines)))
    record = ["record", make_target(tmp_path / "toy", code), "-t", "ring:16", "-s", scenario]
    # A busy machine can draw a recording out beyond the window.
    assert any(winnow(*record, "-o", trace)[0] == 1 for _ in range(10)), "it should have failed"
    _, found, _ = winnow("minimize", trace, "-o", result, "--jobs", 1)
    winnow("export", result, "--format", "scenario", "-o", scenario)
    exported = scenario.read_text().splitlines()
    for at, line in enumerate(exported if found["reason"] == "no input can go" else ()):
        if json.loads(line)["do"] == "link-up" and "order" not in line:
            # A settle takes its place, so that the other lines' `since` still count right.
            scenario.write_text(
                "\n".join([*exported[:at], '{"do": "settle"}', *exported[at + 1 :]])
            )
            hits = sum(winnow(*record)[0] == 1 for _ in range(3))
            assert hits < 3, f"it says that no input can go, but it fails 3 of 3 without {line}"


def test_a_search_is_no_longer_hurried_once_its_best_trace_is_quick_to_certify() -> None:
    class SlowWhileLong(Run):
        def attempt(self, started: Started) -> Attempt:
            real_s = 20.0 * len(started.subsequence.inputs)
            seconds = real_s if started.in_batch else 1.0
            return replace(super().attempt(started), seconds=seconds, skipped_s=real_s - seconds)

    run = SlowWhileLong(Bug(30, (frozenset([0, 29]),)), seed=0)
    ledger = run.until(lambda search: search.mind_the_time(400, 400 - run.now_s, 15)).ledger
    assert ledger.best and ledger.finished
    assert (ledger.best.inputs, ledger.finished.reason) == (2, "no input can go")


def test_a_search_does_not_end_before_a_batch_with_a_miss_has_its_verdict() -> None:
    search = Run(Bug(40, (frozenset({1, 2}),), rate=0.829), seed=9252).until()
    missed = [it for it in search.ledger.standings.values() if len(it.batch) > it.batch_hits]
    assert all(each.verdict for each in missed)
