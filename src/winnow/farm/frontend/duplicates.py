"""Answers what clients ask about the packed duplicates of one bug."""

import re
from collections import defaultdict
from functools import partial

from winnow.farm.bugs.service import Triage
from winnow.farm.coordinator.node import Coordinator
from winnow.farm.model.ids import PACKED_ID
from winnow.farm.model.jobs import Job
from winnow.trace.errors import BadInputError

_UNPACK_AT_ONCE = 20


async def list_duplicates(
    farm: Coordinator, bugs: Triage, bug: str, after: str | None, most: int
) -> list[str]:
    """The ids of a bug's packed traces, night by night from the latest, after the id `after`."""
    classes: dict[str, set[str]] = defaultdict(set)
    for like in _classes_of(farm, bugs, bug):
        night, _, name = like.job.partition("-")
        classes[night].add(name)
    nights, first_entry, found = list(classes), 0, list[str]()
    if after:
        parts = re.fullmatch(PACKED_ID, after)
        if parts is None or parts["night"] not in nights:
            raise BadInputError(f"{after} is not the id of a duplicate of bug {bug}")
        nights, first_entry = nights[nights.index(parts["night"]) :], int(parts["entry"])
    for night in nights:
        async for each in farm.packs.ids_in(night, classes[night], first_entry):
            if after and each.rpartition("-")[0] == after.rpartition("-")[0]:
                after = None if each == after else after
                continue
            found.append(each)
            if len(found) == most:
                return found
        first_entry = 0
    return found


async def unpack_duplicates(farm: Coordinator, bugs: Triage, bug: str) -> int:
    """Gives a few more of a bug's packed failures jobs as duplicates, and returns how many.

    The classes take turns, so that the rare ones, where another bug may well hide, are not missed.
    """
    nights = {like.part_of or "" for like in _classes_of(farm, bugs, bug)}
    unpacked = {it.like.job: it.listed for at in nights for it in bugs.packed.classes_of(at)}
    room, made = _UNPACK_AT_ONCE, 0
    classes = sorted(_classes_of(farm, bugs, bug), key=lambda like: unpacked[like.job])
    for like in classes:
        if made >= room:
            break
        night, _, name = like.job.partition("-")
        explanation, now_unix_s = farm.backlog.explanation_of(like), farm.storage.ledger.unix_s()
        as_duplicate = partial(Job.left_out, like=explanation, now_unix_s=now_unix_s)
        its_turn_ends = made + max(room // len(classes), 1)
        async for each in farm.packs.ids_in(night, [name]):
            if not farm.packs.has_a_job(each):
                made += await farm.packs.unpack(each, like, as_duplicate)
            if made >= its_turn_ends:
                break
    return made


def _classes_of(farm: Coordinator, bugs: Triage, bug: str) -> list[Job]:
    """`bug` may also be the id of one class of packed failures."""
    if (like := farm.catalog.stand_ins.get(bug)) and like.team == bugs.team:
        return [like]
    failures = bugs.sorter.failures(bugs.bug(bug).bug)
    return [farm.catalog.stand_ins[each.job] for each in failures if each.is_packed]
