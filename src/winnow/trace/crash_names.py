"""Says whether two crashes are one, by evidence that outweighs the reading of logs in crashes.py.

A target may declare a pattern for the line that names its crashes. That name then decides.

Without one, a random word can make one crash look like many, and no rule can tell such a word from
a complaint. An experiment can. Say that a recording and two replays of the same inputs end so:

    recording        FATAL request qhzkwa has no route
    a replay         FATAL request mbxrte has no route
    its repetition   FATAL request vdlpyc has no route

The third word changes although the inputs do not, so it is *noise*. The repetition's crash notes
the template "FATAL request * has no route", and is the same as any crash whose line fits that.
Had both replays said "mbxrte", theirs would have remained another crash.
"""

import re
from collections.abc import Iterable
from itertools import islice
from typing import TypeVar

from msgspec.structs import replace

from winnow.trace.crashes import digest_of, is_same_crash
from winnow.trace.violation import LastWords, Witness, Words

_ANY_WORD = "*"
_WORD = re.compile(r"([\w#*:./-]+)")
_MOST_TEMPLATES, _MOST_LINES = 8, 64

SomeWords = TypeVar("SomeWords", bound=Words)


def is_one_crash(recorded: Witness, seen: Witness) -> bool:
    then, now = recorded.last_words, seen.last_words
    if not (then and now):
        return is_same_crash(recorded, seen)
    if None not in (then.declared, now.declared) and (then.declared or now.declared):
        return (then.process, then.declared) == (now.process, now.declared)
    if is_same_crash(recorded, seen):
        return True
    rewording = {
        line: recorded_line
        for template in (*then.noise[:_MOST_TEMPLATES], *now.noise[:_MOST_TEMPLATES])
        for line in _fitting(template, _lines_only_in(now, then))
        for recorded_line in _fitting(template, _lines_only_in(then, now))
    }
    reworded = replace(
        _reworded(now, rewording), folded=now.folded and _reworded(now.folded, rewording)
    )
    return is_same_crash(recorded, replace(seen, last_words=reworded))


def templates_between(one: Witness, other: Witness) -> list[str]:
    """The lines that two crashes share but for some words, with a star for each of those."""
    if not (one.last_words and other.last_words):
        return []
    others = _lines_only_in(other.last_words, one.last_words)
    lines = _lines_only_in(one.last_words, other.last_words)
    closest = (
        min(filter(None, (_template_of(line, it) for it in others)), key=_stars_in, default="")
        for line in lines
    )
    return [*filter(None, closest)]


def with_noise(witness: Witness, templates: Iterable[str]) -> Witness:
    """Notes in a crash the templates that fit its lines, and names it without its noise."""
    if witness.last_words is None:
        return witness
    lines, place = _lines_of(witness.last_words), witness.place
    noise = tuple(islice((each for each in templates if _fitting(each, lines)), _MOST_TEMPLATES))
    for template in noise:
        for line in _fitting(template, lines):
            place = place.replace(line, template)
    return replace(witness, place=place, last_words=replace(witness.last_words, noise=noise))


def _lines_of(words: LastWords) -> list[str]:
    readings = filter(None, (words, words.folded))
    lines = (
        line for it in readings for line in (*it.names.split("; "), *it.new_lines)[:_MOST_LINES]
    )
    return [*dict.fromkeys(filter(None, lines))]


def _lines_only_in(words: LastWords, other: LastWords) -> list[str]:
    shared = set(_lines_of(other))
    return [line for line in _lines_of(words) if line not in shared]


def _template_of(line: str, other: str) -> str:
    """Gives "" unless the lines have the same punctuation, and share half of their words."""
    parts, other_parts = _WORD.split(line), _WORD.split(other)  # every second part is a word
    if parts[::2] != other_parts[::2]:
        return ""
    shared = [one if one == two else _ANY_WORD for one, two in zip(parts, other_parts, strict=True)]
    return "".join(shared) if 2 * shared.count(_ANY_WORD) <= len(parts[1::2]) else ""


def _stars_in(template: str) -> int:
    return template.count(_ANY_WORD)


def _fitting(template: str, lines: Iterable[str]) -> list[str]:
    return [line for line in lines if _template_of(template, line) == template]


def _reworded(words: SomeWords, rewording: dict[str, str]) -> SomeWords:
    def anew(lines: Iterable[str]) -> tuple[str, ...]:
        return tuple(rewording.get(line, line) for line in lines)

    digests = {digest_of(line): digest_of(other) for line, other in rewording.items()}
    return replace(
        words,
        names="; ".join(anew(words.names.split("; "))),
        new_lines=anew(words.new_lines),
        loose_lines=anew(words.loose_lines),
        said=" ".join(digests.get(each, each) for each in words.said.split()),
    )
