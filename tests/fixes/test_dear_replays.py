"""However dear `grace` is, a check watches all of it in each replay and each round."""

import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from tests.fixes.scripted import DOWN, UP, build, record
from winnow.fixes.checking import Assurance
from winnow.fixes.clearing import Pace, check_build
from winnow.fixes.neighbourhood import neighbours_of
from winnow.fixes.replaying import FailingTrace, ReplayOrder
from winnow.fixes.reports import FixReport
from winnow.replay.attempt import Attempt
from winnow.replay.driver import Replayer
from winnow.replay.plan import PLAN, ReplayPlan, stored_plan
from winnow.trace.events import Trace
from winnow.trace.file import encode_trace, read_trace
from winnow.trace.targets.target_file import load_target

RACE = "if len(changed_at) % 2 == 0 and {} <= changed_at[-1] - changed_at[-2] <= {}:\n    crash()"


@pytest.fixture(scope="module")
def flap(tmp_path_factory: pytest.TempPathFactory) -> Trace:
    old = build(tmp_path_factory.mktemp("flap") / "old", RACE.format(0, 5), grace=60)
    return read_trace(record(old, DOWN, UP))


def playing(trace: Trace, plan: ReplayPlan) -> Trace:
    return replace(trace, attachments={PLAN: msgpack.encode(plan)})


GIVES_UP = "await asyncio.sleep({})\n    ask_for_role(switch, SLAVE)\n"
TAKES_OVER_AGAIN = "    await asyncio.sleep(20)\n    ask_for_role(switch, MASTER)\n"


@pytest.mark.parametrize(
    ("later", "outcome"),
    [
        (GIVES_UP.format(0), "reproduced"),
        (GIVES_UP.format(0) + TAKES_OVER_AGAIN, "missed"),
        (GIVES_UP.format(40), "reproduced"),
    ],
    ids=["lasting", "mended", "late"],
)
def test_a_replay_goes_by_what_stands_at_the_end_of_a_long_grace(
    tmp_path: Path, later: str, outcome: str
) -> None:
    trace = read_trace(
        record(build(tmp_path / "old", "ask_for_role(switch, SLAVE)", grace=60), DOWN)
    )
    react = f"async def later():\n    {later}heard.add(asyncio.create_task(later()))"
    new = load_target(build(tmp_path / "new", react, grace=60))
    assert Replayer(trace, new).attempt().outcome == outcome


# Its heartbeats make idle time dear to skip.
BEATS = """
def beat():
    asyncio.get_running_loop().call_later(0.005, beat)
beat()
"""


@pytest.mark.parametrize(
    ("late_s", "ending", "outcome"),
    [(7, "", "reproduced"), (200, "with 240 s more at its end", "reproduced"), (200, "", "missed")],
)
def test_a_late_harm_shows_in_a_round_that_is_not_the_last_if_that_lasts_long_enough(
    tmp_path: Path, late_s: int, ending: str, outcome: str
) -> None:
    trace = read_trace(record(build(tmp_path / "old", "crash()", grace=8), DOWN))
    late = "lambda: len(changed_at) == 1 and crash()"  # the undoing of its round would save it
    react = f"asyncio.get_running_loop().call_later({late_s}, {late})"
    new = load_target(build(tmp_path / "new", react, BEATS, grace=8))
    plan = replace(Replayer(trace).whole_plan(), repeat=2)
    plan = neighbours_of(plan)[ending].plan if ending else plan
    assert Replayer(playing(trace, plan), new).attempt().outcome == outcome


# Takes the delay before the last input. It gives from when to when the violation stands, if at all.
Harm = Callable[[float], tuple[float, float] | None]


def never(_delay_s: float) -> None:
    return None


def always(_delay_s: float) -> tuple[float, float]:
    return 0, 99


@dataclass
class Dear:
    """Builds whose violations count if they stand at the end of a `grace` of 60 s."""

    old: Harm
    new: Harm
    rate: float = 1.0
    at_once: int = 4
    replays: int = 0
    chance: random.Random = field(default_factory=lambda: random.Random(1))

    def run(self, orders: Sequence[ReplayOrder]) -> list[Attempt]:
        return [*map(self._attempt, orders)]

    def _attempt(self, order: ReplayOrder) -> Attempt:
        self.replays += 1
        plan = stored_plan(order.trace.cover)
        inputs = [each.line for each in plan.cues if each.number is not None] if plan else []
        harm = (self.old if order.is_control else self.new)(inputs[-1].wait_s if inputs else 0)
        made = Attempt("missed", "", skipped_s=60)
        if harm and harm[0] < 60 < harm[1] and self.chance.random() < self.rate:
            return replace(
                made, outcome="reproduced", violation=order.trace.cover.summary.violation
            )
        return made

    def check(self, flap: Trace, is_hurried: bool = True) -> FixReport:
        trace = FailingTrace("trace", encode_trace(flap))
        return check_build([trace], flap.header.target, self, Assurance(), Pace(is_hurried))


@pytest.mark.parametrize("is_hurried", [False, True])
def test_a_true_fix_takes_a_replay_of_each_delay_and_a_bounded_number_more(
    flap: Trace, is_hurried: bool
) -> None:
    site = Dear(always, never)
    found = site.check(flap, is_hurried)
    assert (found.verdict, "the 57 delays" in found.reason) == ("fixed", True)
    assert 57 <= site.replays <= 110


@pytest.mark.parametrize(
    ("old", "new", "verdict"),
    [
        (always, lambda *_: (0, 20), "fixed"),
        (lambda *_: (30, 99), never, "fixed"),
        (always, lambda *_: (30, 99), "still-there"),
        (always, lambda delay_s: (0, 99) if 0.2 < delay_s < 0.23 else None, "still-there"),
        (always, lambda delay_s: (30, 99) if 0.05 < delay_s < 0.2 else None, "still-there"),
        (always, lambda delay_s: (30, 99) if 0.2 < delay_s < 0.23 else None, "still-there"),
    ],
    ids=["mends in time", "was late", "is late", "moved", "moved and late", "narrow and late"],
)
def test_the_verdict_is_that_of_whole_watches(
    flap: Trace, old: Harm, new: Harm, verdict: str
) -> None:
    assert Dear(old, new).check(flap).verdict == verdict


def test_each_delay_has_a_start_of_its_own(flap: Trace) -> None:
    """A bug may need a controller that has only just started."""
    orders: list[ReplayOrder] = []

    class Noting(Dear):
        def run(self, asked: Sequence[ReplayOrder]) -> list[Attempt]:
            orders.extend(asked)
            return super().run(asked)

    Noting(always, never).check(replace(flap, summary=replace(flap.summary, startup_s=30.0)))
    plans = [stored_plan(each.trace.cover) for each in orders if " ms more" in each.trace.name]
    assert len(plans) >= 57 and all(each and each.repeat == 1 for each in plans)


@pytest.mark.parametrize("harm", [(0, 99), (30, 99)])
def test_an_unchanged_flaky_bug_passes_no_more_often(flap: Trace, harm: tuple[int, int]) -> None:
    site = Dear(lambda *_: harm, lambda *_: harm, rate=0.3)
    assert sum(site.check(flap).verdict == "fixed" for _ in range(100)) == 0
