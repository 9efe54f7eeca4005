"""A night counts each run and failure once, and a job of replays gives a true count."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Iterator

from msgspec.structs import astuple

from chaos.checks.order import Sighting, after_the_furthest, clock, told
from chaos.checks.status import sightings_by_job, steps
from chaos.history import (
    AUDITOR,
    AttemptsListed,
    Fetched,
    History,
    NightMeasured,
    PackedListed,
    Planted,
)


def a_night_books_everything_once(history: History) -> Iterator[str]:
    final = history.final_statuses()
    # A job that another has submitted is a second search, and must not be booked again.
    firsts = (it for it in final.values() if not it.submitted_by.startswith("job "))
    parts = Counter((it.part_of, it.kind) for it in firsts if not it.unpacked_from)
    for job, status in final.items():
        if (night := status.night) is None:
            continue
        campaigns, found = parts[job, "campaign"], parts[job, "minimize"] + night.packed
        if night.failures > found or (status.state == "done" and night.failures != found):
            yield f"night {job} has booked {night.failures} failures, and has traces of {found}"
        if night.most_campaigns is None or status.state != "done":
            continue
        if campaigns != night.most_campaigns or not 0 < night.runs <= campaigns:
            yield f"night {job} ended at {night}, after {campaigns} campaigns"
    for job, sightings in sightings_by_job(history).items():
        for before, after in steps(sightings):
            if before.night and after.night:
                pairs = zip(astuple(before.night), astuple(after.night), strict=True)
                if any((now or 0) < (then or 0) for then, now in pairs):
                    yield f"night {job} went back from {before.night} to {after.night}"
    yield from _packs_hold_what_the_nights_count(history)


def _packs_hold_what_the_nights_count(history: History) -> Iterator[str]:
    booked = sum(each.night.packed for each in history.final_statuses().values() if each.night)
    ids = {trace for listed in history.of(PackedListed) for trace in listed.traces}
    contents = {it.sha256 for it in history.of(Fetched) if it.call.is_ok and it.trace in ids}
    if not booked == len(ids) == len(contents):
        yield (
            f"the nights count {booked} packed failures, and the bugs list {len(ids)},"
            f" which are {len(contents)} different traces"
        )


def a_night_has_a_campaign_for_each_of_its_workers(history: History) -> Iterator[str]:
    for each in history.of(NightMeasured):
        if each.campaigns < each.due:
            yield (
                f"at {clock(each.at_s)} night {each.job} had {each.campaigns} campaigns, "
                f"for {each.due} workers"
            )


def replays_are_counted_truly(history: History) -> Iterator[str]:
    answers = [each for each in history.of(AttemptsListed) if each.call.is_ok]
    planted = {each.label: each for each in history.of(Planted)}
    last = {each.job: each.attempts for each in answers if each.call.client == AUDITOR}
    for job, status in history.final_statuses().items():
        if status.replaying is None or status.state != "done":
            continue
        attempts, times = last.get(job, ()), status.replaying.times
        judged = [each for each in attempts if each.outcome != "inconclusive"]
        hits = sum(each.outcome == "reproduced" for each in judged)
        if len(attempts) != times or len({each.run_id for each in judged}) != len(judged):
            yield f"job {job} was to make {times} fresh replays, and made {attempts}"
        # Each night is a project of its own, so it replays only what its very build has shown.
        has_the_bug = status.submitted_by.startswith("night ") or planted[status.target].cause
        if hits != (len(judged) if has_the_bug else 0):
            yield f"job {job} had {hits} hits in {len(judged)}, on {status.target}"
        if status.reason != f"reproduced in {hits} of {times} replays":
            yield f"job {job} had {hits} hits in {times}, and says '{status.reason}'"
    by_job = defaultdict(list)
    for each in answers:
        by_job[each.job].append(Sighting(each.call, each.attempts))
    for job, seen in by_job.items():
        by_size = itertools.pairwise(sorted(seen, key=lambda sighting: len(sighting.value)))
        for earlier, later in [*after_the_furthest(seen, len), *by_size]:
            if later.value[: len(earlier.value)] != earlier.value:
                yield f"job {job} lost or changed a replay that it had shown ({told(later.call)})"
