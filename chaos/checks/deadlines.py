"""Checks the two deadlines: a refusal within 5 s, and work that resumes within 30 s."""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from chaos.answers import Status
from chaos.checks.admission import writes
from chaos.checks.attempts import true_starts
from chaos.checks.order import Sighting, clock, told
from chaos.checks.status import sightings_by_job
from chaos.history import Call, History, Spell, Struck

REFUSAL_S = 5
RESUMPTION_S = 30

# A request that comes as the stores go may already have been sent on to them, and is then unknown.
_NOTICE_S = 5
# An answer that took longer does not say when the job was as it shows.
_PROMPT_S = 1
# In this time a sound worker starts some replay, even if it fuzzes too.
_WORKING_S = 60


class Standstill(NamedTuple):
    seconds: float
    what: str
    spell: Spell


def calls_to_refuse(history: History) -> list[Call]:
    """Writes that reached a working coordinator, well inside a spell with no quorum or no room."""
    spells = [spell for spell in history.of(Spell) if spell.kind in ("no-quorum", "no-room")]
    first_tries = {write.key: write.call for write in reversed(writes(history))}
    return [
        call
        for call in first_tries.values()
        for spell in spells
        if spell.began_s + _NOTICE_S < call.sent_s < spell.ended_s - REFUSAL_S
        and call.coordinator != "command"
    ]


def refusals_come_within_five_seconds(history: History) -> Iterator[str]:
    for call in calls_to_refuse(history):
        if call.code != "refused" or call.answered_s - call.sent_s > REFUSAL_S:
            yield f"the answer was '{call.outcome} {call.code} {call.error}' ({told(call)})"


def standstills(history: History) -> list[Standstill]:
    """For each loss of two machines, the longest that any kind of work stood still."""
    moments: dict[str, list[float]] = defaultdict(list)
    moments["writes"] = [write.call.answered_s for write in writes(history) if write.call.is_ok]
    for at_s, start in true_starts(history):
        moments["replays"].append(at_s)
        moments[start.job].append(at_s)
    sightings = sightings_by_job(history)
    moments["reads"] = [each.call.answered_s for seen in sightings.values() for each in seen]
    for job, seen in sightings.items():
        # While it is set aside it waits by design. Its clock runs again once it has been taken up.
        moments[job] += _moments_set_aside(seen)
    running = {job: _seen_searching(seen) for job, seen in sightings.items()}
    longest = []
    for spell in (each for each in history.of(Spell) if each.kind == "two-lost"):
        # A standstill that begins in the spell counts until it ends, or the next fault comes.
        later_s = [each.at_s for each in history.of(Struck) if each.at_s > spell.ended_s]
        calm_until_s = min([*later_s, spell.ended_s + RESUMPTION_S])
        watched = dict.fromkeys(("writes", "reads", "replays"), (spell.began_s, calm_until_s))
        for job, seen_s in running.items():
            if seen_s and min(seen_s) < spell.ended_s and spell.began_s < max(seen_s):
                watched[job] = max(min(seen_s), spell.began_s), min(max(seen_s), calm_until_s)
        gaps = [
            Standstill(_longest_gap_s(moments[what], *span, spell.ended_s), what, spell)
            for what, span in watched.items()
        ]
        longest.append(max(gaps, key=lambda gap: gap.seconds))
    return longest


def _seen_searching(seen: list[Sighting[Status]]) -> list[float]:
    """Two times between which a job was certainly a search under way, if there are such."""
    calls = [
        call
        for call, status in seen
        if (status.kind, status.state) == ("minimize", "running") and status.replays
    ]
    first_s = min((call.answered_s for call in calls), default=math.inf)
    last_s = max((call.sent_s for call in calls), default=-math.inf)
    return [first_s, last_s] if first_s < last_s else []


def _moments_set_aside(seen: list[Sighting[Status]]) -> list[float]:
    """The times at which a job was certainly set aside.

    Two answers with the same version show that nothing changed between them.
    """
    calls_by_version = defaultdict(list)
    for call, status in seen:
        if status.is_set_aside:
            calls_by_version[status.version].append(call)
    moments = []
    for calls in calls_by_version.values():
        sent_s = [call.sent_s for call in calls]
        first_s = min(call.answered_s for call in calls)
        moments += [call.sent_s for call in calls if call.answered_s - call.sent_s <= _PROMPT_S]
        moments += range(math.ceil(first_s), math.floor(max(sent_s)))
    return moments


def _longest_gap_s(moments: list[float], from_s: float, to_s: float, begun_by_s: float) -> float:
    inside = sorted(moment for moment in moments if from_s < moment < to_s)
    gaps = itertools.pairwise([from_s, *inside, to_s])
    return max(end - start for start, end in gaps if start < begun_by_s)


def work_resumes_within_thirty_seconds(history: History) -> Iterator[str]:
    for seconds, what, spell in standstills(history):
        if seconds > RESUMPTION_S:
            yield (
                f"{spell.machines} were lost at {clock(spell.began_s)}, "
                f"and {what} stood still for {seconds:.1f} s"
            )


def long_losses(history: History) -> list[Spell]:
    spells = (each for each in history.of(Spell) if each.kind == "two-lost")
    return [each for each in spells if each.ended_s - each.began_s >= RESUMPTION_S + _WORKING_S]


def sound_workers_keep_working(history: History) -> Iterator[str]:
    """In the last minute of a long loss, at least half of the workers must start a replay."""
    starts = [(at_s, start.worker.partition(".")[0]) for at_s, start in true_starts(history)]
    everyone = {machine for _, machine in starts}
    for spell in long_losses(history):
        working = {each for at_s, each in starts if 0 < spell.ended_s - at_s < _WORKING_S}
        if 2 * len(working) < len(everyone):
            yield (
                f"{spell.machines} were lost at {clock(spell.began_s)}, and in the end only "
                f"{len(working)} of {len(everyone)} workers started replays"
            )
