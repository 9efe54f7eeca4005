"""The check of a fix skips idle time only where that hides nothing, and stops when it is told."""

import random
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.cli.test_commands import as_json
from tests.fixes.scripted import DOWN, build, record
from tests.report.examples import trace_of
from winnow.fixes.checking import Assurance
from winnow.fixes.clearing import check_build
from winnow.fixes.replaying import UNMADE, FailingTrace, LocalReplays, ReplayOrder, VariedTrace
from winnow.replay.attempt import Attempt
from winnow.trace.file import encode_trace
from winnow.trace.targets.target_file import load_target

# The rates of a build's bug in skipped time and in real time.
Rates = tuple[float, float]
SOUND, ALWAYS, ONLY_IN_REAL_TIME = (0.0, 0.0), (1.0, 1.0), (0.0, 1.0)


def _trace(grace_s: float, skipped_s: float = 0.0) -> FailingTrace:
    trace = trace_of()
    target = replace(trace.header.target, check=replace(trace.header.target.check, grace_s=grace_s))
    trace = replace(trace, header=replace(trace.header, target=target))
    summary = replace(trace.summary, skipped_s=skipped_s)
    return FailingTrace("result", encode_trace(replace(trace, summary=summary)))


@dataclass
class TwoClocks:
    old: Rates
    new: Rates
    chance: random.Random = field(default_factory=lambda: random.Random(1))
    in_real_time: int = 0
    at_once: int = 4

    def run(self, orders: Sequence[ReplayOrder]) -> list[Attempt]:
        return [*map(self._attempt, orders)]

    def _attempt(self, order: ReplayOrder) -> Attempt:
        is_real = order.real_time and not isinstance(order.trace, VariedTrace)
        self.in_real_time += is_real
        is_hit = self.chance.random() < (self.old if order.is_control else self.new)[is_real]
        return Attempt("reproduced" if is_hit else "missed", "", skipped_s=0 if is_real else 60)

    def verdict_on(self, trace: FailingTrace) -> str:
        return check_build([trace], trace.cover.header.target, self, Assurance()).verdict


def test_a_true_fix_waits_out_a_long_grace_only_on_the_new_build() -> None:
    site = TwoClocks(ALWAYS, SOUND)
    assert (site.verdict_on(_trace(60)), site.in_real_time) == ("fixed", 7)


@pytest.mark.parametrize("old_rate", [1.0, 0.4])
def test_the_rate_that_a_verdict_rules_out_holds_in_real_time_too(old_rate: float) -> None:
    trace, old = _trace(60, skipped_s=60), (old_rate, old_rate)
    passed = check_build([trace], trace.cover.header.target, TwoClocks(old, SOUND), Assurance())
    assert "(under 49% of replays)" in passed.reason
    site = TwoClocks(old, (0.0, 0.6))
    assert sum(site.verdict_on(trace) == "fixed" for _ in range(20)) == 0


def test_a_trace_with_little_idle_time_skips_none() -> None:
    site = TwoClocks(ALWAYS, SOUND)
    assert (site.verdict_on(_trace(0.3)), site.in_real_time) == ("fixed", 14)


@pytest.mark.parametrize(("new", "verdict"), [(SOUND, "fixed"), (ONLY_IN_REAL_TIME, "still-there")])
def test_a_bug_that_skipping_hides_is_checked_in_real_time(new: Rates, verdict: str) -> None:
    assert TwoClocks(ONLY_IN_REAL_TIME, new).verdict_on(_trace(60)) == verdict


@pytest.mark.parametrize("skipped_s", [0, 60])
def test_a_change_that_hides_the_bug_only_from_skipping_is_no_fix(skipped_s: float) -> None:
    assert TwoClocks(ALWAYS, ONLY_IN_REAL_TIME).verdict_on(_trace(60, skipped_s)) == "still-there"


@pytest.mark.parametrize("rates", [(0.1, 0.6), (0.3, 0.3), (0.6, 0.1)])
def test_the_confidence_holds_whichever_clock_shows_the_bug(rates: Rates) -> None:
    site, trace = TwoClocks(rates, rates), _trace(60)
    assert sum(site.verdict_on(trace) == "fixed" for _ in range(300)) <= 3


def test_a_hit_ends_the_other_replays_of_its_check_and_no_others(tmp_path: Path) -> None:
    bad = build(tmp_path / "bad", "crash()")
    endless = load_target(build(tmp_path / "endless", "pass", tables="warmup = 3000"))
    trace = FailingTrace("trace", record(bad, DOWN).read_bytes())
    hit = ReplayOrder(trace, load_target(bad), is_decisive=True, check="one")
    slow = ReplayOrder(trace, endless, check="one")
    made = LocalReplays(2).run([slow, hit, slow, hit._replace(check="another")])
    assert (made[0], made[2]) == (UNMADE, UNMADE)
    assert (made[1].outcome, made[3].outcome) == ("reproduced", "reproduced")


@pytest.mark.parametrize("command", ["fixed", "regress", "bisect"])
def test_a_limit_of_time_stops_a_replay_and_clears_no_build(tmp_path: Path, command: str) -> None:
    trace = record(build(tmp_path / "old", "crash()"), DOWN)
    new = build(tmp_path / "new", "pass", tables="warmup = 3000")
    words = {"fixed": (trace, "--target", new), "regress": (new, trace), "bisect": (trace, new)}
    answer = as_json(command, *words[command], "--max-seconds", "1", status=4)
    assert "the time ran out" in str(answer)
