"""A change that only moves a timer or a race, or makes the bug rarer, is no fix."""

import json
import math
import os
import random
import re
import tracemalloc
from collections.abc import Sequence
from pathlib import Path

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from tests.cli.test_commands import winnow
from tests.fixes.scripted import DOWN, UP, assert_not_fixed, build, record
from tests.testbed.toys import toy
from winnow import api
from winnow.fixes.checking import Assurance
from winnow.fixes.clearing import check_build
from winnow.fixes.neighbourhood import neighbours_of, with_delay
from winnow.fixes.replaying import FailingTrace, LocalReplays, ReplayOrder, VariedTrace
from winnow.fixes.reports import FixReport
from winnow.replay.attempt import Attempt, Tally
from winnow.replay.driver import Replayer
from winnow.replay.plan import PLAN, stored_plan
from winnow.trace.file import encode_trace, parse_trace
from winnow.trace.targets.target import TargetFile
from winnow.trace.targets.target_file import load_target


def test_a_timer_that_has_gone_from_a_second_and_a_half_to_a_hundred_is_not_fixed(
    tmp_path: Path,
) -> None:
    old = build(tmp_path / "old", "await asyncio.sleep(1.5)\ncrash()", grace=2)
    new = build(tmp_path / "new", "await asyncio.sleep(100)\ncrash()", grace=2)
    assert_not_fixed(record(old, DOWN), new, "the new build crashes 100 s after the same input")


def test_a_race_of_30_ms_that_now_opens_after_200_is_not_fixed(tmp_path: Path) -> None:
    race = "if len(changed_at) == 2 and {} <= changed_at[1] - changed_at[0] <= {}:\n    crash()"
    old = build(tmp_path / "old", race.format(0, 0.03))
    new = build(tmp_path / "new", race.format(0.2, 0.23))
    assert_not_fixed(record(old, DOWN, UP), new, "the new build has a window of the same 30 ms")


_MOSTLY_BUSY = """
import threading
def work():
    while True:
        until = time.monotonic() + 0.2
        while len(changed_at) == 1 and time.monotonic() < until:
            sum(range(100_000))
        time.sleep(0.02)
threading.Thread(target=work).start()
"""


def test_background_work_that_makes_each_settle_ten_times_as_long_fixes_nothing(
    tmp_path: Path,
) -> None:
    """The bug needs the link to come back within 3 s, and a settle takes 2 s of idle time."""
    soon = "if len(changed_at) == 2 and changed_at[1] - changed_at[0] < 3:\n    crash()"
    old = build(tmp_path / "old", soon, tables="quiet = 2", grace=8)
    new = build(tmp_path / "new", soon, _MOSTLY_BUSY, tables="quiet = 2", grace=8)
    trace = parse_trace(record(old, DOWN, {"do": "settle"}, UP).read_bytes(), "trace")
    plan = neighbours_of(Replayer(trace).whole_plan())["with its waits 0.25 times as long"].plan
    hurried = VariedTrace("hurried", replace(trace, attachments={PLAN: msgpack.encode(plan)}))
    (attempt,) = LocalReplays(1).run([ReplayOrder(hurried, load_target(new))])
    assert attempt.violation or attempt.doubted_violation


def test_a_bug_that_now_comes_once_in_forty_runs_is_found_or_the_verdict_owns_up(
    tmp_path: Path,
) -> None:
    """No number of replays rules out every rate. So "fixed" must say which rates it rules out."""
    rarely = "every_other_time()\nif os.path.getsize(os.environ['COIN']) % 40 == 0:\n    crash()"
    trace = record(build(tmp_path / "old", "crash()"), DOWN)
    done = winnow("fixed", trace, "--target", build(tmp_path / "new", rarely), "-j", "1", "--json")
    reason = json.loads(done.stdout)["reason"]
    names_a_rate = re.search(r"\d%(?! confidence)|\b(1|one|once) in \w+", reason)
    assert done.returncode != 0 or names_a_rate, f"fixed, with no word of a rarer bug: {reason}"


@pytest.fixture(scope="module")
def flap() -> FailingTrace:
    recorded = api.record(toy(grace_s=0.3, MODE="window", WINDOW="0 99"), "ring:4", [DOWN, UP])
    return FailingTrace("trace", encode_trace(recorded))


class Timed:
    """Builds that fail if one of a plan's waits is in a window. No load can change their answer."""

    at_once = 100

    def __init__(self, cue: int, old: tuple[float, float], new: tuple[float, float]) -> None:
        self._cue, self._old, self._new = cue, old, new

    def run(self, orders: Sequence[ReplayOrder]) -> list[Attempt]:
        return [*map(self._attempt, orders)]

    def _attempt(self, order: ReplayOrder) -> Attempt:
        plan = stored_plan(order.trace.decoded)
        wait_s = plan.cues[self._cue].line.wait_s if plan else 0.0
        least_s, most_s = self._old if order.is_control else self._new
        return Attempt("reproduced" if least_s <= wait_s <= most_s else "missed", "")


def _checked(trace: FailingTrace, site: Timed) -> FixReport:
    return check_build([trace], trace.cover.header.target, site, Assurance())


def test_a_timer_of_an_hour_is_not_fixed(flap: FailingTrace) -> None:
    found = _checked(flap, Timed(-1, old=(0, math.inf), new=(3600, math.inf)))
    assert (found.verdict, "more at its end" in found.reason) == ("still-there", True)


@pytest.mark.parametrize("width_s", [0.005, 0.03])
@pytest.mark.parametrize("opens_s", [0.1, 0.2, 0.437, 0.8, 0.99])
def test_a_narrow_race_that_has_moved_is_not_fixed(
    flap: FailingTrace, opens_s: float, width_s: float
) -> None:
    site = Timed(1, old=(0, width_s), new=(opens_s, opens_s + 0.005))
    assert _checked(flap, site).verdict == "still-there"


class Crowded(Timed):
    """Each delay is off by up to `slip_s`, and its replay says so."""

    def __init__(self, new: tuple[float, float], slip_s: float, chance: random.Random) -> None:
        super().__init__(1, old=(0, 0.05), new=new)
        self._slip_s, self._chance = slip_s, chance

    def _attempt(self, order: ReplayOrder) -> Attempt:
        plan = stored_plan(order.trace.cover)
        wait_s = plan.cues[self._cue].line.wait_s if plan else 0.0
        wait_s += self._chance.uniform(-self._slip_s, self._slip_s) if wait_s else 0.0
        least_s, most_s = self._old if order.is_control else self._new
        is_hit = least_s <= wait_s <= most_s
        return Attempt("reproduced" if is_hit else "missed", "", tally=Tally(slip_s=self._slip_s))


@pytest.mark.parametrize("window", [(0.02, 0.024), (0.3, 0.305)])
def test_a_narrow_race_that_has_moved_is_found_though_every_delay_slips(
    flap: FailingTrace, window: tuple[float, float]
) -> None:
    site = Crowded(window, 0.008, random.Random(1))
    assert {_checked(flap, site).verdict for _ in range(20)} == {"still-there"}


def test_a_true_fix_passes_though_its_delays_slip_and_only_that_costs_replays(
    flap: FailingTrace,
) -> None:
    calm, crowded = (_checked(flap, Crowded((-1, -1), it, random.Random(1))) for it in (4e-4, 8e-3))
    assert calm.verdict == crowded.verdict == "fixed"
    assert calm.counts == _checked(flap, Timed(1, old=(0, 0.05), new=(-1, -1))).counts
    assert crowded.counts.replays > 3 * calm.counts.replays


def test_a_replay_tells_for_how_long_the_controller_waited_for_a_core_at_a_delay(
    tmp_path: Path,
) -> None:
    old = build(tmp_path / "old", "len(changed_at) == 2 and crash()", grace=2)
    work = "until = time.process_time() + 0.05\nwhile time.process_time() < until: pass"
    trace, new = parse_trace(record(old, DOWN, UP).read_bytes()), build(tmp_path / "new", work)
    (delayed,) = with_delay(Replayer(trace).whole_plan(), 0.5).values()
    varied = replace(trace, attachments={PLAN: msgpack.encode(delayed.plan)})
    assert Replayer(varied, load_target(new)).attempt(has_rival=True).tally.slip_s > 0.005


@pytest.mark.parametrize(
    ("cue", "old", "new", "words"),
    [
        (1, (0, 0.03), (1.5, 1.53), "or beyond a second"),
        (-1, (0, math.inf), (86400, math.inf), "the longest run that it survives is"),
    ],
    ids=["a race that opens after a second and a half", "a timer of a day"],
)
def test_a_bug_that_has_moved_beyond_what_is_tried_looks_fixed_and_the_verdict_allows_for_it(
    flap: FailingTrace, cue: int, old: tuple[float, float], new: tuple[float, float], words: str
) -> None:
    moved, fixed = (_checked(flap, Timed(cue, old=old, new=each)) for each in (new, (-1, -1)))
    assert moved == fixed
    assert moved.reason.startswith("not reproduced in") and words in moved.reason


def test_a_wide_race_costs_no_further_delays_and_the_verdict_says_what_was_tried(
    flap: FailingTrace,
) -> None:
    found = _checked(flap, Timed(1, old=(0, 0.3), new=(-1, -1)))
    assert (found.verdict, found.counts.replays < 100) == ("fixed", True)
    assert "the 57 delays tried" in found.reason
    assert "s more at its end" in found.reason


class NeverStarted(LocalReplays):
    """Prepares each replay as a real check does, and then lets only the old build's result fail."""

    def run(self, orders: Sequence[ReplayOrder]) -> list[Attempt]:
        for order in orders:
            self._replayer_for(order)
        hits = (each.is_control and each.trace.name == "trace" for each in orders)
        return [Attempt("reproduced" if is_hit else "missed", "") for is_hit in hits]


@pytest.fixture(scope="module")
def large(flap: FailingTrace) -> FailingTrace:
    trace, program = parse_trace(flap.data), TargetFile("program", os.urandom(2**20))
    target = replace(trace.header.target, files=(*trace.header.target.files, program))
    header = replace(trace.header, target=target)
    return FailingTrace("trace", encode_trace(replace(trace, header=header)))


def test_the_neighbours_of_a_result_share_one_copy_of_the_controllers_files(
    large: FailingTrace,
) -> None:
    tracemalloc.start()
    try:
        found = check_build([large], large.cover.header.target, NeverStarted(8), Assurance())
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert (found.verdict, found.counts.replays > 250) == ("fixed", True)
    assert peak_bytes < 50 * len(large.data)


def test_a_farm_need_not_store_the_controllers_files_once_for_each_neighbour(
    large: FailingTrace,
) -> None:
    sent_bytes = {}

    class Weighing(Timed):
        def _attempt(self, order: ReplayOrder) -> Attempt:
            sent_bytes[order.trace] = len(order.trace.data)
            return super()._attempt(order)

    _checked(large, Weighing(1, old=(0, 0.3), new=(-1, -1)))
    assert sum(sent_bytes.values()) < 10 * len(large.data)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each run looks like a true fix's")
@pytest.mark.parametrize(
    "site",
    [Timed(1, old=(0, 0.03), new=(1.5, 1.53)), Timed(-1, old=(0, math.inf), new=(86400, math.inf))],
    ids=["a race that opens after a second and a half", "a timer of a day"],
)
def test_a_bug_that_has_moved_beyond_what_is_tried_is_not_fixed(
    flap: FailingTrace, site: Timed
) -> None:
    assert _checked(flap, site).verdict != "fixed"
