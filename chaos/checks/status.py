"""Promise 4: job status, as any client sees it, moves only forward."""

import itertools
from collections import defaultdict
from collections.abc import Iterator

from chaos.answers import Status
from chaos.checks.order import Sighting, after_the_furthest, told
from chaos.history import History, Launched, Listed, Polled, Spell, Submitted

_NOT_FOUND = -1
_ACKNOWLEDGED = 0


def sightings_by_job(history: History) -> dict[str, list[Sighting[Status]]]:
    sightings = defaultdict(list)
    for polled in history.of(Polled):
        if polled.status:
            sightings[polled.job].append(Sighting(polled.call, polled.status))
    for listed in history.of(Listed):
        for status in listed.statuses:
            sightings[status.job].append(Sighting(listed.call, status))
    return sightings


def steps(sightings: list[Sighting[Status]]) -> Iterator[tuple[Status, Status]]:
    """Pairs the status of each version that was seen with that of the next."""
    by_version = {each.value.version: each.value for each in sightings}
    return itertools.pairwise(by_version[version] for version in sorted(by_version))


def status_moves_only_forward(history: History) -> Iterator[str]:
    for job, versions in _versions_by_job(history).items():
        for earlier, later in after_the_furthest(versions, float):
            if later.value < earlier.value and later.value != _ACKNOWLEDGED:
                yield (
                    f"job {job} was at version {earlier.value} ({told(earlier.call)}), and then "
                    f"{'not found' if later.value == _NOT_FOUND else later.value} "
                    f"({told(later.call)})"
                )
    for job, sightings in sightings_by_job(history).items():
        yield from _one_answer_for_each_version(job, sightings)
        for before, after in steps(sightings):
            if _is_a_step_back(before, after):
                yield f"job {job} went from {before} to {after}"


def no_status_is_given_without_a_quorum(history: History) -> Iterator[str]:
    calls = {each.call for seen in sightings_by_job(history).values() for each in seen}
    for spell in (each for each in history.of(Spell) if each.kind == "no-ledger"):
        for call in calls:
            if spell.began_s < call.sent_s and call.answered_s < spell.ended_s:
                yield f"a status was given ({told(call)}) without {spell.machines}"


def _versions_by_job(history: History) -> dict[str, list[Sighting[int]]]:
    versions: dict[str, list[Sighting[int]]] = defaultdict(list)
    for job, sightings in sightings_by_job(history).items():
        versions[job] = [Sighting(call, status.version) for call, status in sightings]
    for submitted in history.of(Submitted):
        if submitted.job:
            versions[submitted.job].append(Sighting(submitted.call, _ACKNOWLEDGED))
    for launched in history.of(Launched):
        for job in launched.jobs:
            versions[job].append(Sighting(launched.call, _ACKNOWLEDGED))
    for polled in history.of(Polled):
        if polled.call.outcome == "not-found":
            versions[polled.job].append(Sighting(polled.call, _NOT_FOUND))
    for listed in history.of(Listed):
        if listed.is_complete:
            for job in versions.keys() - {status.job for status in listed.statuses}:
                versions[job].append(Sighting(listed.call, _NOT_FOUND))
    return versions


def _one_answer_for_each_version(job: str, sightings: list[Sighting[Status]]) -> Iterator[str]:
    first: dict[int, Sighting[Status]] = {}
    for each in sightings:
        other = first.setdefault(each.value.version, each)
        if other.value != each.value:
            yield (
                f"job {job} had two answers with one version: "
                f"{other.value} ({told(other.call)}) and {each.value} ({told(each.call)})"
            )
            first[each.value.version] = each


def _is_a_step_back(before: Status, after: Status) -> bool:
    if not before.is_open:
        return _ending(before) != _ending(after)
    return (before.state, after.state) == ("running", "queued") or after.replays < before.replays


def _ending(status: Status) -> tuple[object, ...]:
    return status.state, status.reason, status.result, status.inputs, status.replays, status.trace
