"""Merges, splits, edits and builds are saved, and every bug keeps its id and is announced."""

import math
from collections import defaultdict
from collections.abc import Iterator

from chaos.checks.order import told
from chaos.history import (
    AUDITOR,
    NOTES,
    Announced,
    BugsListed,
    BuildsListed,
    BuildStored,
    Edited,
    Followed,
    History,
    Regrouped,
    SplitOff,
    Struck,
)


def a_bug_leads_where_it_was_last_put(history: History) -> Iterator[str]:
    """Each bug's id must lead to where the last merge, or its undoing, put it.

    Only one client changes a bug, and it asks for the next change only once the last is settled.
    """
    latest: dict[str, Regrouped] = {}
    in_doubt: set[str] = set()
    events: list[Regrouped | Followed] = [*history.of(Regrouped), *history.of(Followed)]
    for each in sorted(events, key=lambda each: each.call.sent_s):
        change = latest.get(each.bug)
        if isinstance(each, Regrouped):
            is_repeat = change is not None and change.should_lead_to == each.should_lead_to
            if each.call.is_ok:
                latest[each.bug] = each
                in_doubt.discard(each.bug)
            elif each.call.outcome != "refused" and not is_repeat:
                in_doubt.add(each.bug)
        elif change and each.bug not in in_doubt and each.call.outcome in ("ok", "not-found"):
            yield from _misled(change, each)


def _misled(change: Regrouped, seen: Followed) -> Iterator[str]:
    if seen.leads_to != change.should_lead_to:
        yield (
            f"bug {seen.bug} was made to lead to {change.should_lead_to} ({told(change.call)}), "
            f"and then led to {seen.leads_to} ({told(seen.call)})"
        )


def a_failure_that_was_split_off_stays_apart(history: History) -> Iterator[str]:
    """A failure that was split off must stay in its new bug. The clients never merge such a bug."""
    tries_by_job = defaultdict(list)
    for each in history.of(SplitOff):
        tries_by_job[each.job].append(each)
    looks = [each for each in history.of(Followed) if each.call.outcome in ("ok", "not-found")]
    for job, tries in tries_by_job.items():
        made = [each for each in tries if each.call.is_ok]
        if len({each.bug for each in made}) > 1:
            yield f"one request to split off job {job} made several bugs"
        if made:
            yield from _not_apart(made[0], looks)
        elif all(each.call.outcome == "refused" for each in tries):
            for look in (each for each in looks if each.failures == (job,)):
                yield f"job {job} is alone in bug {look.bug}, though its splitting off was refused"


def _not_apart(split: SplitOff, looks: list[Followed]) -> Iterator[str]:
    for look in (each for each in looks if each.call.sent_s > split.call.answered_s):
        if look.bug == split.bug:
            is_right = (look.leads_to, look.failures) == (split.bug, (split.job,))
        else:
            is_right = split.job not in look.failures
        if not is_right:
            yield (
                f"job {split.job} was split off as bug {split.bug} ({told(split.call)}), and then "
                f"bug {look.bug} had {len(look.failures)} failures ({told(look.call)})"
            )


def a_bug_has_the_notes_that_it_was_last_given(history: History) -> Iterator[str]:
    """Each note on a bug must be the last that was set.

    One client sets them, one after another. A request with an unknown outcome may take effect at
    any time.
    """
    latest: dict[tuple[str, str], str] = defaultdict(str)
    in_doubt: dict[tuple[str, str], set[str]] = defaultdict(set)
    events: list[Edited | Followed] = [*history.of(Edited), *history.of(Followed)]
    for each in sorted(events, key=lambda each: each.call.sent_s):
        if isinstance(each, Edited):
            place = each.bug, each.note
            if each.call.is_ok:
                latest[place] = each.text
                in_doubt[place].discard(each.text)
            elif each.call.outcome != "refused" and latest[place] != each.text:
                in_doubt[place].add(each.text)
        elif each.call.outcome in ("ok", "not-found"):
            for note in NOTES:
                given, shown = latest[each.bug, note], each.notes.get(note, "")
                if shown not in {given, *in_doubt[each.bug, note]}:
                    yield f"bug {each.bug} had {note} {given!r}, then {shown!r} ({told(each.call)})"


def a_fixed_bug_stays_fixed(history: History) -> Iterator[str]:
    """A bug that was found fixed must not come back, since no later build in the run fails."""
    until_s = _when_the_farms_time_could_be_wrong(history)
    for look in history.of(Followed):
        if "check" in look.notes and look.state != "fixed" and look.call.answered_s < until_s:
            yield f"bug {look.bug} was found fixed, and then was {look.state} ({told(look.call)})"


def _when_the_farms_time_could_be_wrong(history: History) -> float:
    """The first moment at which more stores' clocks were wrong than the farm must outvote.

    It must outvote two, but only one during a fault that may keep a coordinator from some stores.
    """
    is_wrong: dict[str, bool] = {}
    for each in history.of(Struck):
        if each.fault == "clock-skew" and each.machines[0].startswith("store"):
            is_wrong[each.machines[0]] = each.detail != "0 h"
        is_harmless = each.fault == "clock-skew" or (
            each.fault == "kill" and not any(name.startswith("store") for name in each.machines)
        )
        if sum(is_wrong.values()) > (2 if is_harmless else 1):
            return each.at_s
    return math.inf


def a_build_that_was_stored_stays_listed(history: History) -> Iterator[str]:
    tries = history.of(BuildStored)
    stored = {each.target: each.call for each in reversed(tries) if each.blob}
    possible = {each.target for each in tries if each.call.outcome != "refused"}
    listings = [each for each in history.of(BuildsListed) if each.call.is_ok]
    if stored and not any(each.call.client == AUDITOR for each in listings):
        yield "the builds could not be listed at the end"
    for listing in listings:
        for target in stored.keys() - listing.targets:
            if stored[target].answered_s < listing.call.sent_s:
                yield f"build {target} was stored, and then not listed ({told(listing.call)})"
        for target in set(listing.targets) - possible:
            yield f"build {target} was refused, and yet is listed ({told(listing.call)})"


def a_bug_that_was_listed_stays_listed(history: History) -> Iterator[str]:
    """A bug must stay in the list unless a client has merged it into another."""
    merged = {each.bug for each in history.of(Regrouped)}
    lists = [each for each in history.of(BugsListed) if each.call.is_ok]
    first_listed: dict[str, BugsListed] = {}
    for listing in sorted(lists, key=lambda each: each.call.answered_s):
        for bug in sorted(first_listed.keys() - merged - set(listing.bugs)):
            if first_listed[bug].call.answered_s < listing.call.sent_s:
                before = told(first_listed.pop(bug).call)
                yield f"bug {bug} was listed ({before}), and then was not ({told(listing.call)})"
        first_listed = dict.fromkeys(listing.bugs, listing) | first_listed


def every_bug_is_announced(history: History) -> Iterator[str]:
    """The webhook must be told of every bug, under its id or one that was merged into it.

    Bugs that were split off or muted are excused.
    """
    for post in history.of(Announced):
        if post.flaw:
            yield f"bug {post.bug} was announced, but {post.flaw}"
    looks = [each for each in history.of(Followed) if each.call.client == AUDITOR]
    final = {each.bug: each for each in looks if each.call.is_ok}
    taken = {post.bug for post in history.of(Announced) if post.is_taken and post.news == "new-bug"}
    excused = taken | {final[bug].leads_to for bug in taken & final.keys()}
    split_off = {(each.job,) for each in history.of(SplitOff)}
    excused |= {bug for bug, look in final.items() if look.failures in split_off}
    muted = {bug for bug, look in final.items() if "muted" in look.notes}
    for listing in history.of(BugsListed):
        if listing.call.client == AUDITOR:
            for bug in sorted(set(listing.bugs) - excused - muted):
                yield f"the webhook never took the news of bug {bug}"
    fixes = {post.bug for post in history.of(Announced) if post.is_taken and post.news == "fixed"}
    fixed = {bug for bug, look in final.items() if "check" in look.notes}
    for bug in sorted(fixed - fixes - muted):
        yield f"the webhook never took the news that bug {bug} was fixed"
