"""Says whether two crashes are one, by evidence that outweighs the reading of logs in crashes.py.

A target may declare a pattern for the line that names its crashes. That name then decides.

Without one, a random word can make one crash look like many, and no rule can tell such a word from
a complaint. An experiment can. Say that a recording and replays of the same inputs end so:

    recording        FATAL request qhzkwa has no route
    a replay         FATAL request mbxrte has no route
    its repetition   FATAL request vdlpyc has no route

If the third word is new in every one of many runs, it is *noise* (see replay/crash_noise.py). The
last run's crash notes the template "FATAL request * has no route", and so reproduces a recorded
crash whose line fits that. Had two runs said "mbxrte", theirs would have remained another crash.
What a recording has noted says nothing of a later run, whose word may be another bug's fixed one.

An uncaught exception, a forbidden line or a disputed state is treated like a crash whose only line
is its name.
"""

import re
from collections.abc import Iterable
from itertools import islice
from typing import TypeVar

from msgspec.structs import replace

from winnow.trace.crashes import are_unrelated, digest_of, is_same_crash, without_lambdas_numbers
from winnow.trace.stacks import BAD_INSTRUCTIONS, compare_stacks
from winnow.trace.violation import NAMED_BY_WORDS, LastWords, Violation, Witness, Words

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
    likeness = compare_stacks(then.stack, now.stack)
    if likeness in ("similar", "another") or are_in_two_functions(then, now):
        return False
    if likeness == "same" and then.process == now.process and _needs_no_log(seen.kind, then, now):
        return True
    if is_one_overflow(recorded, seen):
        return True
    if is_same_crash(recorded, seen):
        return True
    rewording = {
        line: recorded_line
        for template in now.noise[:_MOST_TEMPLATES]
        for line in _fitting(template, _lines_only_in(now, then))
        for recorded_line in _fitting(template, _lines_only_in(then, now))
    }
    reworded = replace(
        _reworded(now, rewording), folded=now.folded and _reworded(now.folded, rewording)
    )
    return is_same_crash(recorded, replace(seen, last_words=reworded))


def _needs_no_log(kind: str, then: LastWords, now: LastWords) -> bool:
    """Whether one stack is enough. A program may abort in one place for many complaints."""
    is_abort = kind.startswith("signal") and int(kind.split()[1]) not in BAD_INSTRUCTIONS
    return not is_abort or then.assertion == now.assertion != ""


def are_in_two_functions(then: LastWords, now: LastWords) -> bool:
    """Goes by the functions that logs have named, which is all that a stored trace may have."""
    if not then.interrupted or then.interrupted == now.interrupted or then.recursion:
        return False
    if now.interrupted or then.stack or not now.stack:
        return bool(now.interrupted)
    names = [frame.function.partition("(")[0] for frame in now.stack.top]
    is_comparable = bool(names) and all(names) and not then.interrupted.startswith("_Z")
    return is_comparable and then.interrupted not in names


def is_shown_to_be_another(recorded: Witness, seen: Witness) -> bool:
    """Whether two crashes differ in something that no remark and no rebuild can change: the
    process, its status, its `crash_name`, its stack, or the exception that has ended it.
    """
    then, now = _words_of(recorded), _words_of(seen)
    if are_unrelated(recorded, seen) or compare_stacks(then.stack, now.stack) == "another":
        return True
    if then.interrupted and now.interrupted:
        return then.interrupted != now.interrupted and bool(then.stack and now.stack)
    exceptions = {without_lambdas_numbers(it.uncaught) for it in (then, now) if not it.recursion}
    return len(exceptions - {""}) > 1


def end_in_two_messages(recorded: Witness, seen: Witness) -> bool:
    """Whether each crash has a last line that the other never said."""
    then, now = _words_of(recorded), _words_of(seen)
    pairs = (then, now), (now, then)
    return all(one.new_lines and digest_of(one.new_lines[0]) not in two.said for one, two in pairs)


def is_one_overflow(recorded: Witness, seen: Witness) -> bool:
    """Whether one recursion has filled the stack in both, whichever function was its last."""
    then, now = _words_of(recorded), _words_of(seen)
    # Two recursions may share a dispatcher, and one may take a branch only at times.
    fewer, more = sorted(map(_recursion_of, (then, now)), key=len)
    return then.process == now.process and bool(fewer) and fewer <= more


def _recursion_of(words: LastWords) -> set[str]:
    frames = words.stack.frames if words.stack and words.stack.is_overflow else ()
    return {*words.recursion} or {frame.function.partition("(")[0] for frame in frames} - {""}


def differ_only_in_noise(recorded: Witness, seen: Witness) -> bool:
    """Whether two names, as of uncaught exceptions, fit a template that the later one has noted."""
    then, now = _words_of(recorded), _words_of(seen)
    templates = now.noise[:_MOST_TEMPLATES]
    return any(_fitting(each, [then.names]) and _fitting(each, [now.names]) for each in templates)


def noise_in_words(recorded: Witness, seen: Witness) -> str:
    """Tells the user which recorded words a replay's crash lacks, if it was taken for the recorded
    one only because those words seem to be random, or a chance remark. Otherwise it gives "".
    """
    then, now = _words_of(recorded), _words_of(seen)
    for template in now.noise[:_MOST_TEMPLATES]:
        for line in _fitting(template, _lines_only_in(then, now)):
            return (
                f'The recorded words "{line}" did not come back. Replays said "{template}", with '
                "new words each time. If the recorded words are not random, this is another bug."
            )
    has_a_place = now.stack and (now.stack.frames or now.stack.doubt)
    if has_a_place and compare_stacks(then.stack, now.stack) == "cannot tell" and not now.declared:
        doubts = (
            it.stack.doubt if it.stack else "the recording has no stack" for it in (then, now)
        )
        why = next(filter(None, doubts), "the two builds are stripped")
        return f"Winnow cannot tell whether the two crashes came in one place, since {why}."
    if now.absent:
        return (
            f'The recorded line "{now.absent[0]}" did not come back, though the whole trace kept '
            "crashing. If the controller died of what that line says, this is another bug."
        )
    return ""


def starred_words(witness: Witness, templates: Iterable[str]) -> set[tuple[str, int, str]]:
    """What a crash says in place of each star, with the template and the star's position."""
    return {
        (template, at, word)
        for template in templates
        for line in _fitting(template, _lines_of(_words_of(witness)))
        for at, (part, word) in enumerate(zip(*map(_WORD.split, (template, line)), strict=True))
        if part != word
    }


def templates_between(one: Witness, other: Witness) -> list[str]:
    """The lines that two crashes share but for some words, with a star for each of those."""
    others = _lines_only_in(_words_of(other), _words_of(one))
    lines = _lines_only_in(_words_of(one), _words_of(other))
    closest = (
        min(filter(None, (_template_of(line, it) for it in others)), key=_stars_in, default="")
        for line in lines
    )
    return [*filter(None, closest)]


def with_noise(witness: Witness, templates: Iterable[str]) -> Witness:
    """Notes in a crash the templates that fit its lines, and names it without its noise."""
    words = _words_of(witness)
    lines, place = _lines_of(words), witness.place
    noise = tuple(islice((each for each in templates if _fitting(each, lines)), _MOST_TEMPLATES))
    if not noise:
        return witness
    for template in noise:
        for line in _fitting(template, lines):
            place = place.replace(line, template)
    return replace(witness, place=place, last_words=replace(words, noise=noise))


def with_remarks(
    violation: Violation, digests: Iterable[str] = (), absent: Iterable[str] = ()
) -> Violation:
    """Notes in a crash which lines, by their hashes, the controller is known to live through, and
    which recorded ones need not come back since they are `absent` from every replay.
    """
    first, *others = violation.witnesses
    if violation.invariant != "crash" or not first.last_words:
        return violation
    noted = (first.last_words.remarks or "").split()
    absent = tuple(sorted({*first.last_words.absent, *absent}))
    remarks = " ".join(sorted({*noted, *digests, *map(digest_of, absent)}))
    words = replace(first.last_words, remarks=remarks, absent=absent)
    return replace(violation, witnesses=(replace(first, last_words=words), *others))


def _words_of(witness: Witness) -> LastWords:
    return witness.last_words or LastWords(witness.place if witness.kind in NAMED_BY_WORDS else "")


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
