"""A recorded seed may help to shrink a trace, and no certificate rests on it."""

import dataclasses
import random
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.cli.test_commands import winnow
from tests.minimize.planted import Bug, Run
from tests.minimize.test_certificate import CLAIM, LOGS
from winnow.minimize.certificate import CertificateError, build_result
from winnow.minimize.entries import Started
from winnow.replay.attempt import Attempt, Subsequence
from winnow.trace.file import encode_trace, parse_trace
from winnow.trace.seeds import STEERING, Seed

STEERED, HASHED = Seed(STEERING, (5,)), Seed("PYTHONHASHSEED", (7,))
CAUSE = frozenset([12, 42])
BUG = Bug(60, (CAUSE,), seeds=(HASHED, STEERED), round_s=0.2)


def searched(bug: Bug, seed: int, slots: int) -> Run:
    run = Run(bug, seed, slots, restart_chance=0.002)
    run.until()
    started = (each for each in run.log if isinstance(each, Started))
    assert all(each.subsequence.seeds == () for each in started if each.in_batch)
    return run


@pytest.mark.parametrize("slots", [2, 15])
def test_a_bug_that_needs_its_seeds_is_handed_over_shrunk_and_uncertified(slots: int) -> None:
    for seed in range(4):
        search = searched(dataclasses.replace(BUG, share_with_fresh_seeds=0), seed, slots).search
        end = search.ledger.finished
        assert end and end.uncertified and not end.certified and not search.has_hit_unsteered
        assert end.uncertified.inputs == len(CAUSE) and f"{STEERED}, but in 0 of" in end.reason


@pytest.mark.parametrize("slots", [2, 15])
def test_a_race_that_only_a_seed_makes_sure_is_certified_by_repeating_it(slots: int) -> None:
    bug = dataclasses.replace(BUG, share_with_fresh_seeds=0.3)
    for seed in range(4):
        search = searched(bug, seed, slots).search
        best = search.ledger.best
        assert best and set(best.subsequence.inputs) >= CAUSE and best.subsequence.repeat > 1
        assert best.has_fresh_seeds and search.has_hit_unsteered


def test_after_one_lucky_hit_with_fresh_seeds_the_trace_that_is_handed_over_has_its_seeds() -> None:
    class LuckyOnce(Run):
        def attempt(self, started: Started) -> Attempt:
            has_hit = any(each.hits for each in self.search.ledger.standings.values())
            return (self.bug if has_hit else BUG).attempt(started.subsequence, random.Random(0))

    run = LuckyOnce(dataclasses.replace(BUG, share_with_fresh_seeds=0, round_s=None), 1, slots=1)
    end = run.until().ledger.finished
    assert end and end.uncertified
    started = {each.number: each for each in run.log if isinstance(each, Started)}
    assert started[end.uncertified.attempt_number].subsequence.seeds is None


@dataclasses.dataclass(frozen=True)
class DriftsWhileLong(Bug):
    def true_rate(self, subsequence: Subsequence) -> float:
        is_on_course = subsequence.seeds is None or len(subsequence.inputs) < 4
        return super().true_rate(subsequence) * is_on_course


def test_a_trace_that_needs_its_seeds_only_while_it_is_long_is_certified_once_it_is_short() -> None:
    for seed in range(4):
        best = searched(DriftsWhileLong(60, (CAUSE,), seeds=BUG.seeds), seed, 4).search.ledger.best
        assert best and set(best.subsequence.inputs) == CAUSE and best.subsequence.repeat == 1


def logs_with(seed: Seed, count: int) -> dict[int, bytes]:
    logs = dict(LOGS)
    for number in range(count):
        log = parse_trace(logs[number])
        logs[number] = encode_trace(replace(log, header=replace(log.header, seeds=(seed,))))
    return logs


@pytest.mark.parametrize(("seed", "count"), [(STEERED, 1), (HASHED, 2)])
def test_no_result_is_made_of_a_steered_replay_or_of_two_with_one_seed(
    seed: Seed, count: int
) -> None:
    claim = replace(CLAIM, has_fresh_seeds=True)
    build_result(claim, logs_with(HASHED, 1))
    with pytest.raises(CertificateError, match=f"rest on the seed {seed}"):
        build_result(claim, logs_with(seed, count))


@pytest.mark.parametrize("seed", [STEERED, HASHED])
def test_verify_says_that_an_earlier_releases_result_rests_on_its_seed(
    tmp_path: Path, seed: Seed
) -> None:
    (path := tmp_path / "old.trace").write_bytes(build_result(CLAIM, logs_with(seed, 5)))
    told = winnow("verify", path)
    assert told.returncode == 0 and str(seed) in told.stdout and "one sample" in told.stdout
