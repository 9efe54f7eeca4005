"""Chooses the judges under which a trace is replayed on another build.

Two builds are compared under one judge, and the old build must fail under it. That is the recorded
judge, unless the user names another. A lax or blind judge therefore clears no build.

The recorded judge may no longer reach the new build, as when a policy file has been renamed, and
would then see nothing wrong. So the new build must not fail under its own judge either.
"""

from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from winnow.fixes.comparable import comparable_build, failed_build, with_time_to_start
from winnow.fixes.evidence import unless_blind
from winnow.fixes.replaying import UNMADE, ReplayOrder, ReplaySite
from winnow.replay.attempt import Attempt, Subsequence
from winnow.replay.driver import Replayer
from winnow.trace.file import Cover
from winnow.trace.targets.target import Judging, Target
from winnow.trace.violation import Violation


def judged_by(judge: Target | None, build: Target) -> Target:
    """Asks for `build` to be judged by another target than the recorded one, if one is given."""
    if judge is None:
        return build
    judging = replace(build.judging or Judging(), by="named", interface="named", start="named")
    return replace(build, judge=replace(judge, judge=None), judging=judging)


def control_for(trace: Cover, build: Target) -> Target | None:
    """The old build under the same judge as `build`, and with as long a start, since that can hide
    a bug by itself. It is None if that is just how the old build was recorded.
    """
    recorded = trace.header.target
    check = with_time_to_start(recorded.check, build)
    if check == recorded.check and not build.judge:
        return None
    return judged_by(build.judge, replace(failed_build(trace), check=check, judging=Judging()))


def under_each_judge(recorded: Target, build: Target) -> list[Target]:
    """Lists `build` as it asks to be judged, and then under its own judge if that is another.

    One change may hide the bug from the first judge, and another from the second. So the first's
    invariants are also tried through the build's own interface, and each with either `ready`.
    """
    asked = build.judging or Judging()
    steps = asked, replace(asked, interface="own"), replace(asked, by="own", interface="own")
    mixes = [replace(step, start=start) for step in steps for start in (asked.start, "own")]
    variants, runs = [], []
    for variant in (build, *(replace(build, judging=each) for each in mixes[1:])):
        judged = comparable_build(recorded, variant)
        commands = judged.judging.commands if judged.judging else ()
        if (run := replace(judged, judging=Judging(commands=commands))) not in runs:
            variants.append(variant)
            runs.append(run)
    return variants


def worst_of(attempts: Sequence[Attempt], sought: Violation | None) -> tuple[int, Attempt]:
    """Of the runs of one replay under each judge, gives the worst, with any violation that another
    has seen, and the index of the run whose log shows that. Among equals it takes the last, since
    the build's own judge is the surest to have set its race up.
    """

    def badness(index: int) -> tuple[int, ...]:
        attempt = counted[index]
        is_unjudged = attempt.outcome == "inconclusive"
        is_hit = attempt.outcome == "reproduced"
        seen = bool(attempt.doubted_violation), bool(attempt.violation)
        return is_hit, attempt.is_unknown, is_unjudged, *seen, index

    counted = [unless_blind(each, sought.invariant if sought else "") for each in attempts]
    worst = max(range(len(counted)), key=badness)
    telling = next((it for it in (worst, *range(len(counted))) if counted[it].violation), worst)
    return telling, replace(counted[worst], violation=counted[telling].violation)


def run_under_each_judge(site: ReplaySite, orders: Sequence[ReplayOrder]) -> list[Attempt]:
    """Like `site.run`, but a replay on a new build is clean only if it is so under each judge."""
    return [
        worst_of(runs, order.trace.cover.summary.violation)[1]
        for order, runs in zip(orders, runs_for(site, orders), strict=True)
    ]


def runs_for(site: ReplaySite, orders: Sequence[ReplayOrder]) -> list[list[Attempt]]:
    """Gives each order's runs, of which the last is under the build's own judge unless the first
    has shown the bug. Each is a replay of its own to the site, with its own limit of time.
    """
    made = [[attempt] for attempt in site.run(orders)]
    further = [
        (index, order._replace(build=variant))
        for index, order in enumerate(orders)
        if order.build and not order.is_control and made[index][0].outcome != "reproduced"
        if made[index][0] is not UNMADE
        for variant in under_each_judge(order.trace.cover.header.target, order.build)[1:]
    ]
    attempts = site.run([order for _, order in further]) if further else []
    for (index, _), attempt in zip(further, attempts, strict=True):
        made[index].append(attempt)
    return made


def replay_in_turn(
    replayers: Sequence[Replayer], sought: Violation | None, log: Path, last_input: int | None
) -> Attempt:
    """Makes one replay under each judge here, and leaves the log of the worst at `log`."""
    logs = [log.with_suffix(f".judge-{number}") for number in range(len(replayers))]
    attempts: list[Attempt] = []
    kept = None
    if last_input is not None:
        kept = Subsequence(tuple(it for it in replayers[0].planner.numbers if it <= last_input))
    for replayer, path in zip(replayers, logs, strict=True):
        if not any(each.outcome == "reproduced" for each in attempts):
            attempts.append(replayer.attempt(kept, path))
    index, worst = worst_of(attempts, sought)
    if logs[index].exists():  # a run that could not start has none
        logs[index].replace(log)
    return worst
