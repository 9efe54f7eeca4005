"""Keeps what has been said of each bug: by users, by bisections and to the webhook. No I/O."""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import asdict, replace

from winnow.farm.bugs import records
from winnow.farm.bugs.records import Bug, Entry, News
from winnow.trace.targets.build import Build

_TRAVELLING_NOTES = ("title", "ticket", "owner")  # these follow a bug's failures, unlike a mute


class _ToldNews(NamedTuple):
    event: str
    about_unix_ms: int  # the time in its key
    split_unix_s: float = math.inf  # when the bug was next split

    def covers(self, news: News) -> bool:
        """A merge or a split may change which failure was the first to undo a fix. So a return is
        told once for each fix, unless it follows a split, which may have taken the first one away.
        """
        is_of_its_fix = self.about_unix_ms >= round(news.fixed_unix_s * 1000)
        return self.event == news.event and is_of_its_fix and news.since_unix_s <= self.split_unix_s


@dataclass
class _OfOneBug:
    edits: dict[str, str] = field(default_factory=dict)  # by the name of a field of BugEdit
    # Those of the edits that came with a merge, and go again if that is undone.
    merged_edits: dict[str, str] = field(default_factory=dict)
    given_unix_s: dict[str, float] = field(default_factory=dict)  # of each edit
    split_from: tuple[str, ...] = ()
    split_unix_s: float | None = None
    brought_in: tuple[Build, ...] = ()
    announced: set[_ToldNews] = field(default_factory=set)  # also of bugs that it was part of

    def hand_over(self, edits: Mapping[str, str], heir: "_OfOneBug") -> None:
        """Gives the edits of a bug that was merged into this one to the bug with its failures."""
        for name in _TRAVELLING_NOTES:
            heir.edits[name] = heir.edits.get(name) or edits.get(name, "")
            if edits.get(name) and self.merged_edits.get(name) == edits[name]:
                del self.edits[name], self.merged_edits[name]


class Notes:
    def __init__(self) -> None:
        self._of: dict[str, _OfOneBug] = defaultdict(_OfOneBug)

    def take_entry(self, entry: Entry, piles: Sequence[str]) -> None:
        """`piles` are those of the bug that the entry is about, as it was before this entry."""
        match entry.decision:
            case records.Edited(bug, edit):
                notes = self._of[bug]
                for name, text in asdict(edit).items():
                    if text is not None:
                        if not notes.edits.get(name):
                            notes.given_unix_s[name] = entry.unix_s
                        notes.edits[name] = text
                        notes.merged_edits.pop(name, None)
            case records.Bisected(bug, suspects):
                self._of[bug].brought_in = suspects
            case records.Announced(bug, key) if key:
                event, _, about = key.removeprefix(f"{bug}-").rpartition("-")
                for pile in piles:
                    self._of[pile].announced.add(_ToldNews(event, int(about)))
            case records.Merged(bug, into):
                source, dest = self._of[bug], self._of[into]
                for name in _TRAVELLING_NOTES:
                    if not dest.edits.get(name):
                        dest.edits[name] = dest.merged_edits[name] = source.edits.get(name, "")
            case records.Split(made, out_of=bug, is_news=is_news, emptied=emptied):
                notes = self._of[made]
                for pile in emptied:
                    self._of[bug].hand_over(self._of[pile].edits, notes)
                notes.split_unix_s = entry.unix_s if is_news else None
                notes.split_from = (bug, *self._of[bug].split_from)
                for its in map(self._of.__getitem__, piles):
                    its.announced = {
                        each._replace(split_unix_s=min(each.split_unix_s, entry.unix_s))
                        for each in its.announced
                    }
                notes.announced = self._announced_of(piles)
            case records.Unmerged(bug):
                notes = self._of[bug]
                notes.edits = dict(notes.edits.items() - notes.merged_edits.items())
                notes.merged_edits = {}

    def added_to(self, bug: Bug) -> Bug:
        notes = self._of[bug.bug]
        is_muted = notes.edits.get("muted") and bug.state != "fixed"
        return replace(
            bug,
            state="muted" if is_muted else bug.state,
            merged_tickets=self._of_merged(bug, "ticket"),
            merged_titles=(*self._of_merged(bug, "title"), *bug.merged_titles),
            **notes.edits,
            brought_in=notes.brought_in,
            split_unix_s=notes.split_unix_s,
            split_from=tuple(
                each for pile in (bug.bug, *bug.merged) for each in self._of[pile].split_from
            ),
        )

    def _of_merged(self, bug: Bug, name: str) -> tuple[str, ...]:
        return tuple(filter(None, (self._of[each].edits.get(name) for each in bug.merged)))

    def noted_unix_s(self, bug: str) -> float:
        """When the bug was given its ticket, or else its mute. It is 0 if it has neither."""
        notes = self._of[bug]
        names = (name for name in ("ticket", "muted") if notes.edits.get(name))
        return notes.given_unix_s.get(next(names, ""), 0.0)

    def unannounced(self, bug: Bug, news: list[News]) -> list[News]:
        """The bug's fixes and returns that follow the last one of which the webhook knows."""
        announced = self._announced_of((bug.bug, *bug.merged))
        for at in reversed(range(len(news))):
            if any(each.covers(news[at]) for each in announced):
                return news[at + 1 :]
        return news

    def _announced_of(self, piles: Sequence[str]) -> set[_ToldNews]:
        return {each for pile in piles for each in self._of[pile].announced}
