"""Reads from a process's log what it died of, and says whether two crashes are the same one.

A log is a series of *entries*: a line, with any stack that belongs to it. An entry is a *report* if
it has a stack, or speaks of something fatal. A crash is known by the reports that end its log, each
as its error and the innermost function that is the program's own:

    leader is 2                                            no report
    Exception in thread "main" java.util.NoSuchElementException: port 7
        at java.util.ArrayDeque.pop(ArrayDeque.java:594)   the library's
        at Routes.withdraw(Routes.java:12)

That is "Exception in thread # java.util.NoSuchElementException: port # in Routes.withdraw". What
can differ between two runs of one bug is masked: numbers, dates, quoted values and lists. Lines of
the source are left out too, since they move from one build to the next. A line of JSON or of
key=value pairs is *unfolded*: it is known by its message, and by any stack that it quotes.

A process that ends by its own choice may give its reason in a plain line, as Go's `log.Fatal` and
Python's `sys.exit` do. That line may follow a harmless report, and a farewell may follow it. No
wording tells it from a mere remark, so each crash must have said every *new line* of the other:

    link fault at switch 7       link fault at switch 7       heard from a peer
    no route to the gateway      the lease went backwards     no route to the gateway
    shutting down                shutting down                shutting down

These are three crashes, until a run shows that the controller lives on after "link fault" and
"heard from a peer" (replay/crash_remarks.py). Those are then *remarks*, and the first and the third
crash are one. Where no report names them, two crashes also differ if their very last lines are new
and differ, since a process may survive what another has died of.
"""

import re
import zlib
from bisect import bisect
from collections import Counter
from collections.abc import Container, Iterable, Sequence
from dataclasses import dataclass
from itertools import accumulate, chain
from os.path import commonprefix

from msgspec.structs import astuple, replace

from winnow.trace.events import Summary
from winnow.trace.violation import BEFORE_DETAIL, LastWords, Violation, Witness, Words

TAIL_LINES = 40  # how much of each process's log a trace's summary has
SHORTENED_LINE = 4096  # and how much of each line
RULES = 1  # the version of these rules, which a summary states

_ENTRIES_SEARCHED = 12
_MOST_REPORTS = 3
_MOST_FURTHER_LINES = 2  # of one message
_LEAST_LINES_REMEMBERED, _MOST_LINES_REMEMBERED = 64, 512
_BUFFER_BYTES = 8192  # of `stdout`, in C, Python and Java, unless the program asks for more
_LONGEST_LINE = 1000
_LONGEST_ERROR = 200

_FATAL = re.compile(
    r"(?i:exception|panic|fatal|critical|assert|abort|seg(?:mentation )?fault)"
    r"|^F\d{4} |^terminate called|^SUMMARY: \w+Sanitizer: "
)
_ERROR = re.compile(r"error|(?<!de)fault", re.IGNORECASE)
_FAREWELL = re.compile(
    r"(?i)\b(?:(?:good)?bye|exit|quit|shut(?:ting)? ?down|stopp|terminat|abort|giving up|dying)"
)
_FAREWELLS_WORDS = 4
_LOW_LEVEL = re.compile(r"""\b(?:INFO|DEBUG|TRACE)\b|\blevel"?[=:] ?"?(?:info|debug)|^I\d{4} """)
# Such a file's name is masked if it has a digit, and may lack one only by chance.
_TEMPORARY_FILE = re.compile(r"(?<=[ =])(?:/var)?/tmp/[\w:./-]*")
_ABORTED = "signal 6"
# Python's exception groups draw a box round their tracebacks.
_BOX = re.compile(r"^ +(?:\| ?|\+[-+ \d]*$|\+ (?=Exception Group))")
# The lines that are not indented, and still belong to the entry before them.
_GOES_ON = re.compile(
    r"(?:Exception Group )?Traceback \(most|During handling of|The above exception|\[signal SIG"
    r"|stack backtrace:|note: |Node\.js v"
)
_GOROUTINE = re.compile(r"goroutine \d+ .*\]:$|runtime stack:$")
_GO_PANIC = re.compile(r"panic: |fatal error: ")
_PYTHON_FRAME = re.compile(r' +File "(?P<file>.*)", line \d+, in (?P<function>\S+)')
_PYTHON_LIBRARY = re.compile(r"<frozen |(?!.*-packages/).*/lib(?:64)?/python3")
_AT_FRAME = re.compile(r"\s+at (?:async |new )?(?:[\w.@-]*/)*(?P<function>[^\s(/]+) ?\((?!node:)")
_GO_FRAME = re.compile(r"(?P<function>\S+)\([^()]*\)$")
_LIBRARY = re.compile(r"(?:java|javax|jdk|sun|scala|kotlin|runtime|log|sync|internal)[./]|panic$")
_RUST_PANIC = re.compile(r"thread .* panicked at (?:.*, )?(?P<file>\S+):\d+:\d+(?P<goes_on>:?)$")
_SANITIZER = re.compile(r"SUMMARY: \w+Sanitizer: ")
_WHO = re.compile(r"(?:process (?P<process>\S+) of )?replica (?P<replica>\d{1,6}) exited")

# In a log of JSON or of key=value pairs, the quoted message is all that there is to go by.
_MESSAGE = re.compile(r'\b(?:msg|message|err|error)(?:": ?|=)"((?:[^"\\]|\\.)*)"')
_STRUCTURED = re.compile(r"""\{|(?:[\w.]+=(?:"(?:[^"\\]|\\.)*"|'[^']*'|[^\s"']*)(?: |$))+$""")
_FIELD = re.compile(
    r"""(?<![\w@.])([\w@.]+)(?:": ?|=)(?:"((?:[^"\\]|\\.)*)"|'((?:[^'\\]|\\.)*)')"""
)
_MESSAGE_KEY = re.compile(r"(?i:msg|\S*message|err|error|event|exception|exc_type|exc_value)")
# Such as "   412 no route" or "  INFO ...", whose first column has a fixed width.
_PADDED = re.compile(
    r" +(?:[\d.:,-]+\w{0,2} +){0,2}\[?(?:DEBUG|INFO|WARN(?:ING)?|ERROR|CRITICAL|FATAL)\b"
    r"| +\d[\d.]* +[A-Za-z]+ [A-Za-z]"
)
_VALUE = re.compile(
    r"""'[^']*'|"[^"]*"|(?<![\w:./-])[\w:./-]*\d[\w:./-]*|\b(?:[AP]M|"""
    r"(?:Mon|Tues?|Wed(?:nes)?|Thu(?:rs)?|Fri|Sat(?:ur)?|Sun)(?:day)?|Jan(?:uary)?|Feb(?:ruary)?|"
    r"Mar(?:ch)?|Apr(?:il)?|May|June?|July?|Aug(?:ust)?|Sep(?:tember)?|Oct(?:ober)?|"
    r"Nov(?:ember)?|Dec(?:ember)?)\b"
)
_COLOUR = re.compile(r"\x1b\[[\d;]*m")
# As in "CRITICAL:of13:lease", but not in an address. The digit would mask the word too.
_COLON_BEFORE_A_WORD = re.compile(r":(?=[A-Fa-f]*[G-Zg-z])")
_BARE_FIELD = re.compile(r"""(?<!\S)[\w.]+=[^\s"']*(?!\S)""")  # a value, like a quoted word
_ASSIGNED_SENTENCE = re.compile(r'(?<= = )"([^"]* [^"]*)"$')
_APOSTROPHE = re.compile(r"(?<=[A-Za-z0-9])'(?=(?:s|t|d|m|re|ve|ll)\b(?!'))")  # it opens no quote
_LIST = re.compile(r"[\[{](?:[^\[\]{}#,]*[#,][^\[\]{}]*)?[\]}]|\bset\(\)|\([#, ]*\)|#(?:, ?#)+")


def masked(text: str) -> str:
    """Replaces what can differ between two runs of one bug, such as numbers and dates, by "#"."""
    text, count = _VALUE.sub("#", text), 1
    while count:  # from the innermost list outwards
        text, count = _LIST.subn("#", text)
    return text.strip()


def name_of_line(line: str) -> str:
    """Masks one line of a log, but keeps the message and any stack of a structured one."""
    line = _APOSTROPHE.sub("\N{RIGHT SINGLE QUOTATION MARK}", line)
    message, quoted = _unfolded(line)
    outside_quotes = masked(line.replace('\\"', ""))
    parts = outside_quotes, masked(message), *(each.name for each in quoted)
    name = ": ".join(each[:_LONGEST_LINE] for each in parts if _unmasked(each))
    return " ".join(name.split()) or "#"  # a number may be padded to a fixed width


def detailed_name_of(line: str) -> str:
    """The name of a line, and then all of its words if that leaves any out."""
    name, fuller = name_of_line(line), _fuller_name_of(line)
    has_more = set(re.findall(r"\w+", fuller)).difference(re.findall(r"\w+", name))
    return f"{name}{BEFORE_DETAIL}{fuller}" if has_more else name


def _fuller_name_of(line: str) -> str:
    return name_of_line(_COLON_BEFORE_A_WORD.sub(": ", _COLOUR.sub("", line)))


def frame_in(line: str) -> tuple[str, bool] | None:
    """The function that a line of a stack names, and whether that is the program's own."""
    if frame := _PYTHON_FRAME.match(line):
        return frame["function"], not _PYTHON_LIBRARY.match(frame["file"])
    if frame := _AT_FRAME.match(line):
        return frame["function"], not _LIBRARY.match(frame["function"])
    return None


@dataclass
class _LogEntry:
    at: int  # the index of its line in the log
    line: str
    function: str = ""  # the innermost one of its stack, if it has a stack
    is_own: bool = False  # that function is the program's, and no library's
    is_wrapper: bool = False  # its exception was raised because of the one before it
    message: str = ""  # what its line says, if that is structured
    quoted: tuple["_LogEntry", ...] = ()  # the reports of any stacks that such a line quotes
    further_lines: tuple[str, ...] = ()  # the first ones below it like "  status = 9"
    caller: str = ""  # the innermost function of a Python stack that is in no installed package

    @property
    def is_report(self) -> bool:
        return bool(self.function or _FATAL.search(self.line))

    @property
    def name(self) -> str:
        error = self.message or ": ".join(_MESSAGE.findall(self.line)) or self.line
        own = masked(error)[:_LONGEST_ERROR] + (f" in {self.function}" if self.function else "")
        return ": ".join([own, *(each.name for each in self.quoted)])

    @property
    def detail(self) -> str:
        """All of its words, if its name leaves any out. Stored names must stay as they are."""
        further = (_ASSIGNED_SENTENCE.sub(r"\1", each) for each in self.further_lines)
        lines = _BARE_FIELD.sub("", self.line), *further
        text = " ".join([self.caller, *map(_fuller_name_of, lines)])
        words = dict.fromkeys(re.findall(r"\w+", text[: 2 * _LONGEST_ERROR]))
        is_whole = max(map(len, (self.line, *self.further_lines))) < _LONGEST_LINE
        return " ".join(words) if is_whole and words.keys() - re.findall(r"\w+", self.name) else ""


@dataclass(frozen=True)
class Reading:
    last_words: LastWords
    error: str  # the line that says what went wrong, as it was printed, or ""
    at: int  # its index in the log
    function: str = ""  # in which it was raised, if it has a stack


def read_crash(log: Sequence[str], kind: str, stale_lines: int = 0) -> Reading:
    """Finds what a process died of. `kind` is its ending, such as "signal 11". The first
    `stale_lines` of the log were printed before the latest group of inputs.
    """
    reading = _read(_entries_of(log), len(log), kind, stale_lines)
    folded = _read(_entries_of(log, unfolds=False), len(log), kind, stale_lines).last_words
    words = replace(_with_folded(reading.last_words, folded), remarks="")
    return Reading(words, reading.error, reading.at, reading.function)


def with_details(words: LastWords, log: Sequence[str], stale_lines: int) -> LastWords:
    """Adds a new line for each of the last entries whose name leaves some of its words out."""
    entries = _entries_of(log)[: -_MOST_LINES_REMEMBERED - 1 : -1] if words.said else []
    details = {each.at: detail for each in entries if (detail := each.detail)}
    if not details:
        return words
    stale = {detail for at, detail in details.items() if at < stale_lines}
    new_lines = list(words.new_lines)
    telling = [
        it for it in entries if it is entries[0] or it.function or not _LOW_LEVEL.search(it.line)
    ]
    for entry in telling[:_ENTRIES_SEARCHED]:
        if entry.at in details and details[entry.at] not in stale:
            new_lines.append(details[entry.at])
        if entry.function and not entry.is_wrapper:
            break
    remembered = [*dict.fromkeys(details.values())][:_LEAST_LINES_REMEMBERED]
    said = " ".join([words.said, *map(digest_of, remembered)])
    loose = words.loose_lines if words.new_lines else tuple(new_lines[:1])
    detailed = replace(words, new_lines=(*dict.fromkeys(new_lines),), loose_lines=loose, said=said)
    return detailed if words.folded else _with_folded(detailed, words)


def detail_of_first_stack(log: Sequence[str]) -> str:
    return next((each.detail for each in _entries_of(log) if each.function), "")


def names_in(log: Sequence[str]) -> set[str]:
    """The name of each line, by every way of reading it."""
    names = {name for each in _entries_of(log) for name in (each.name, each.detail)}
    return names.union(each.name for each in _entries_of(log, unfolds=False))


def _with_folded(words: LastWords, folded: LastWords) -> LastWords:
    other = Words(*astuple(folded)[: len(Words.__struct_fields__)])
    return replace(words, is_unfolded=True, folded=None if folded == words else other)


def _read(entries: Sequence[_LogEntry], lines: int, kind: str, stale_lines: int) -> Reading:
    # A signal handler's "terminating with signal 11" is ignored. It adds nothing, and the process
    # sometimes dies before printing it, which would make one crash look like two.
    repeats_it = re.compile(rf"\b{re.escape(kind)}\b" if kind.startswith("signal") else "(?!)")
    entries = [each for each in entries if not repeats_it.search(each.line)]
    reports = _last_reports(entries)
    fresh = [each for each in reports if each.at >= stale_lines]
    if not (reports or kind.startswith("signal")):
        # A program may say much as it shuts down, as asyncio does of each task that it destroys.
        reports = [each for each in entries if each.function and each.at >= stale_lines][-1:]
    reports = fresh or reports
    names = "; ".join(dict.fromkeys(each.name for each in reports))
    last_words = LastWords(names, is_stale=bool(reports) and not fresh)
    if kind == _ABORTED or not kind.startswith("signal"):
        last_words = _with_new_lines(last_words, entries, stale_lines)
    if not reports:
        return Reading(last_words, "", lines)
    shown = next((each for each in reversed(reports) if each.function), reports[-1])
    return Reading(last_words, shown.line.strip(), shown.at, shown.function)


def _with_new_lines(words: LastWords, entries: Sequence[_LogEntry], stale_lines: int) -> LastWords:
    """Adds the lines that may be the reason why the process ended. They are near the log's end,
    follow the latest inputs and the last stack, and were not said before those inputs.
    """
    names = [each.name for each in entries]
    times_said = Counter(reversed(names))  # the latest first
    remembered = _remembered(list(times_said))
    # The complaint may lie deep, under farewells, or since C flushes `stdout` only after it.
    near_the_end = set(remembered)
    stale = {name for entry, name in zip(entries, names, strict=True) if entry.at < stale_lines}
    new_lines: dict[str, str] = {}  # each as it was printed, by its name
    for entry, name in zip(reversed(entries), reversed(names), strict=True):
        if entry.at < stale_lines or entry.function or name not in near_the_end:
            break
        # A line that calls itself unimportant counts only if nothing new came after it.
        if name not in stale and not (new_lines and _LOW_LEVEL.search(entry.line)):
            new_lines[name] = entry.line
    # It is never empty, so that silence can be told from an older trace, which did not note it.
    said = " ".join(map(digest_of, remembered or [""]))
    deeper = times_said.keys() - stale - set(remembered)
    buried = sorted(name for name in deeper if times_said[name] == 1)
    if buried and not _has_fresh_report(words):
        words = replace(words, buried=digest_of(";".join(buried)))
    if not new_lines:
        return replace(words, said=said)
    has_company = len(new_lines.keys() & remembered[:_ENTRIES_SEARCHED]) > 1
    last, printed = next(iter(new_lines.items()))
    is_an_aside = _LOW_LEVEL.search(printed) and (_has_fresh_report(words) or has_company)
    loose = (last,) if is_an_aside or times_said[last] > 1 else ()
    return replace(words, new_lines=tuple(new_lines), loose_lines=loose, said=said)


def _remembered(names: list[str]) -> list[str]:
    """The first of these different lines: enough to fill a buffer, and one more."""
    sizes = (len(each.encode(errors="replace")) + 1 for each in names[:_MOST_LINES_REMEMBERED])
    count = bisect(list(accumulate(sizes)), _BUFFER_BYTES) + 1
    return names[: max(count, _LEAST_LINES_REMEMBERED)]


def _has_fresh_report(words: Words) -> bool:
    return bool(words.names) and not words.is_stale


def _fresh_stacks(words: Words) -> set[str]:
    """The fresh reports that have a stack. One with none is among the new lines too."""
    reports = set(words.names.split("; ")).difference(words.new_lines)
    return {each for each in reports if each.split()[-2:-1] == ["in"] and not words.is_stale}


def digest_of(name: str) -> str:
    return f"{zlib.crc32(_unmasked(name).encode(errors='replace')):08x}"


def _entries_of(log: Sequence[str], unfolds: bool = True) -> list[_LogEntry]:
    entries: list[_LogEntry] = []
    above = _LogEntry(0, "")  # Python prints its stack above the error, and the others below
    lines = [_BOX.sub("", line[:_LONGEST_LINE]) for line in log]
    for at, line in enumerate(lines):
        last = entries[-1] if entries else _LogEntry(0, "")
        is_padded = unfolds and _PADDED.match(line) and not above.function
        if frame := _PYTHON_FRAME.match(line):
            is_own = not _PYTHON_LIBRARY.match(frame["file"])
            if is_own or not above.is_own:
                above.function, above.is_own = frame["function"], is_own
            if is_own and "-packages/" not in frame["file"]:
                above.caller = frame["function"]
        elif frame := _AT_FRAME.match(line):
            _note_frame_below(last, frame["function"])
        elif _GOROUTINE.match(line) and (panic := _go_panic_among(entries)):
            # Go is dying. It may print thousands of lines more, about its other goroutines.
            for frame in filter(None, map(_GO_FRAME.match, lines[at:])):
                _note_frame_below(panic, frame["function"])
            return [panic]
        elif _SANITIZER.match(line) and any(each.endswith("==ABORTING") for each in lines[-3:]):
            return [_LogEntry(at, line)]  # it names the error and the function
        elif line.startswith("  what(): "):
            last.line += line  # of C++
        elif _GOES_ON.match(line):
            above.is_wrapper |= "exception" in line
        elif (rust := _RUST_PANIC.match(last.line)) and rust["goes_on"] and at == last.at + 1:
            last.line, last.at = line, at  # Rust's message is on a line of its own
        elif is_padded or (line.strip() and not line[0].isspace()):
            above.at, above.line = at, line
            if unfolds and not above.function and _STRUCTURED.match(line):
                above.message, above.quoted = _unfolded(log[at])
            above.is_wrapper |= line.startswith("Caused by: ")
            if rust := _RUST_PANIC.match(line):
                above.function, above.is_own = rust["file"], True
            if above.function and last.line.startswith("Exception ignored"):
                entries.pop()  # Python says so of errors in its own tidying up
            else:
                entries.append(above)
            above = _LogEntry(0, "")
        elif at == last.at + len(last.further_lines) + 1 <= last.at + _MOST_FURTHER_LINES:
            last.further_lines += (line,) if line.split()[1:2] == ["="] else ()
    return entries


def _unfolded(line: str) -> tuple[str, tuple[_LogEntry, ...]]:
    """What a structured line says, and the reports of any stacks that it quotes."""
    fields = [(key, double or single) for key, double, single in _FIELD.findall(line)]
    stacks = {value: reports for _, value in fields if (reports := _reports_quoted_in(value))}
    fields = [(key, value) for key, value in fields if value not in stacks]
    messages = [value for key, value in fields if _MESSAGE_KEY.fullmatch(key)]
    sentences = [value for _, value in fields if " " in value]
    # A bare mask keeps the raw text of a stack, with its lines of source, out of the line's name.
    message = ": ".join(messages or sentences)[:_LONGEST_LINE] or ("#" if stacks else "")
    return message, tuple(chain.from_iterable(stacks.values()))


def _reports_quoted_in(value: str) -> list[_LogEntry]:
    lines = value.replace('\\"', '"').replace("\\t", "\t").split("\\n")
    reports = _last_reports(_entries_of(lines, unfolds=False)) if len(lines) > 1 else []
    return reports if any(each.function for each in reports) else []


def _note_frame_below(entry: _LogEntry, function: str) -> None:
    is_own = not _LIBRARY.match(function)
    if not entry.function or (is_own and not entry.is_own):
        entry.function, entry.is_own = function, is_own


def _go_panic_among(entries: Sequence[_LogEntry]) -> _LogEntry | None:
    recent = entries[-_ENTRIES_SEARCHED:]
    return next((each for each in recent if _GO_PANIC.match(each.line)), None)


def _last_reports(entries: Sequence[_LogEntry]) -> list[_LogEntry]:
    """The last report, and the reports that lead straight up to it, back to the first with a stack.

    So "FATAL: giving up" does not hide the exception above it, and an exception that only wraps
    another does not hide that one.
    """
    reports: list[_LogEntry] = []
    for entry in reversed(entries[-_ENTRIES_SEARCHED:]):
        # A controller survives many errors, so a mere error counts only if nothing came after it.
        if entry.is_report or (entry is entries[-1] and _ERROR.search(entry.line)):
            reports.insert(0, entry)
            if len(reports) == _MOST_REPORTS or (entry.function and not entry.is_wrapper):
                break
        elif reports:
            break
    return reports


def is_same_crash(recorded: Witness, seen: Witness) -> bool:
    if not (recorded.last_words and seen.last_words) and recorded.place == seen.place:
        return True  # all that is known of a crash that an older Winnow named
    then, now = _words_of(recorded), _words_of(seen)
    # An earlier version looked for no remarks, so only `winnow verify` asks this of its replays.
    if now.remarks is not None and unshared_lines(recorded, seen):
        return False
    return all(_are_alike(*each) for each in _readings_of(then, now))


def unshared_lines(recorded: Witness, seen: Witness) -> list[str]:
    """The new lines of either crash that the other never said, and that are no known remarks."""
    then, now = _words_of(recorded), _words_of(seen)
    remarks = f"{then.remarks or ''} {now.remarks or ''}"

    def news(one: Words, other: Words) -> list[str]:
        return _unsaid_by(other, one.new_lines, remarks) if other.said else []

    (old, new), *others = _readings_of(then, now)
    lacking, added = news(old, new), news(new, old)
    if then.remarks is None:  # an earlier version may have read less of the recording's log
        added = news(_folded(now), _folded(then))
    if _fresh_stacks(old) and _fresh_stacks(new):
        # What follows a stack is mostly the chatter of a shutdown, which no run can live through.
        lacking, added = _unlike_chatter(lacking, old, new), _unlike_chatter(added, new, old)
        return lacking + added if lacking and added else []
    for old, new in others:
        if news(new, old):
            lacking += news(old, new)
    return lacking + added


def has_no_words_of_its_own(recorded: Witness, seen: Witness) -> bool:
    """Whether a crash has no stack and no line that tells it from the recorded one."""
    then, now = _words_of(recorded), _words_of(seen)
    if are_unrelated(recorded, seen) or not (then.said and now.said):
        return False
    has_a_stack = _fresh_stacks(now) - _fresh_stacks(then)
    return not has_a_stack and set(now.new_lines).isdisjoint(unshared_lines(recorded, seen))


def are_unrelated(recorded: Witness, seen: Witness) -> bool:
    """Whether two crashes differ in their status, process or `crash_name`, which no remark can."""
    then, now = _words_of(recorded), _words_of(seen)
    has_two_names = len({then.declared, now.declared} - {None}) > 1
    return has_two_names or (recorded.kind, then.process) != (seen.kind, now.process)


def possible_remarks(recorded: Witness, seen: Witness, survived: Container[str] = ()) -> set[str]:
    """The recorded lines that a crash lacks, if it still has the recorded one's last message.

    That is any report or line of the two, but for a farewell and what the controller has survived.
    """
    then, now = _words_of(recorded), _words_of(seen)
    lines = {*then.new_lines, *_folded(then).new_lines}
    lacking = lines.intersection(unshared_lines(recorded, seen))
    kept = (it for it in lines - lacking if digest_of(it) in now.said + _folded(now).said)
    if not (_fresh_stacks(then) or any(it not in survived and not _is_farewell(it) for it in kept)):
        return set()
    last_lines = _plain_complaint(then), _plain_complaint(_folded(then))
    return {line for line in lacking if digest_of(line) not in last_lines}


def _is_farewell(line: str) -> bool:
    """Whether a line says little more than that the program is ending."""
    return bool(_FAREWELL.search(line)) and len(re.findall(r"\b[a-z]+\b", line)) <= _FAREWELLS_WORDS


def _unlike_chatter(lines: list[str], own: Words, other: Words) -> list[str]:
    """Leaves out the lines before the last that the other crash has too, but for one word."""

    def is_echoed(words: list[str]) -> bool:
        others = (each.split() for each in other.new_lines[1:])
        return any(len(words) == len(it) > 1 == sum(map(str.__ne__, words, it)) for it in others)

    return [
        line
        for line in lines
        if line in own.new_lines[:1] or _ERROR.search(line) or not is_echoed(line.split())
    ]


def _unsaid_by(words: Words, lines: Iterable[str], remarks: str) -> list[str]:
    known = {*words.said.split(), *remarks.split()}
    endings = {_TEMPORARY_FILE.sub("#", line) for line in words.new_lines}
    unknown = (line for line in lines if digest_of(line) not in known)
    return [line for line in unknown if _TEMPORARY_FILE.sub("#", line) not in endings]


def _readings_of(then: LastWords, now: LastWords) -> list[tuple[Words, Words]]:
    """The ways of reading two crashes in which they must agree, the fullest first."""
    unfolded, folded = (then, now), (_folded(then), _folded(now))
    if not (then.is_unfolded and now.is_unfolded):
        return [folded]
    # A trace that was read anew may have its new lines only as they were first read.
    if any(_folded(each).said and not each.said for each in unfolded):
        return [folded, unfolded]
    # Unfolding reads more of some lines and less of others, so the crashes must agree either way.
    # But a line may be padded in one log, and fill its column in the other.
    forms = {_ending(each) == _ending(_folded(each)) for each in unfolded}
    is_padded_in_one = len(forms) > 1 and _ending(then) == _ending(now)
    return [unfolded] if is_padded_in_one else [unfolded, folded]


def _ending(words: Words) -> tuple[str, tuple[str, ...]]:
    return words.names, words.new_lines[:1]


def _are_alike(then: Words, now: Words) -> bool:
    less, more = sorted((then, now), key=lambda each: len(_bare(each)))
    if less.process != more.process:
        return False
    if then.buried not in ("", now.buried) and now.new_lines == then.new_lines != ():
        return False
    if len({_plain_complaint(less), _plain_complaint(more)} - {""}) > 1:
        return False
    if _bare(less) == _bare(more) or (less.is_cut and _bare(more).endswith(_bare(less))):
        return True
    return more.is_stale and not _bare(less)


def _folded(words: LastWords) -> Words:
    return replace(words.folded, process=words.process) if words.folded else words


def _plain_complaint(words: Words) -> str:
    """The hash of the log's very last line, if that is new and is the best guess at the cause."""
    if _has_fresh_report(words) or not words.new_lines or words.new_lines[0] in words.loose_lines:
        return ""
    digest = digest_of(words.new_lines[0])
    return digest if words.said.startswith(digest) else ""


def _words_of(witness: Witness) -> LastWords:
    who = _WHO.match(witness.text)
    process = (who and who["process"]) or ""
    names = witness.place.removeprefix(process).lstrip(": ")
    return witness.last_words or LastWords(names, process)


def _bare(words: Words) -> str:
    return _unmasked(without_lambdas_numbers(words.names))


def without_lambdas_numbers(name: str) -> str:
    """javac numbers a class's lambdas in their order, so a change elsewhere renumbers them."""
    return re.sub(r"(\.lambda\$\w+)\$\d+", r"\1", name)


def _unmasked(text: str) -> str:
    """Leaves out the masks, since a list of values may as well be empty."""
    return re.sub(r"[#\s]", "", text)


def with_crash_read_anew(summary: Summary, rewords: bool = False) -> Summary:
    """Reads the crash in an older trace's summary by today's rules, from the end of the log that it
    has kept. All that the summary says stays as it is, since certificates and records repeat it.

    With `rewords`, its text names the error that a replay's would, so that the two can be compared.
    """
    violation = summary.violation
    if violation is None or violation.invariant != "crash":
        return summary
    witness = violation.witnesses[0]
    who = _WHO.match(witness.text)
    if not who or int(who["replica"]) >= len(summary.log_tails):
        return summary
    process, tail = who["process"] or "", summary.log_tails[int(who["replica"])]
    is_its_log = bool(tail) and witness.text.partition(f"{witness.kind}: ")[2] in tail
    if not is_its_log or _words_of(witness).is_unfolded:
        return summary
    own = tail.rpartition(f"--- {process} ---\n")[2].partition("\n--- ")[0] if process else tail
    log = own.rsplit("\n", TAIL_LINES)[-TAIL_LINES:]
    folded = _read_tail(log, witness.kind, process, unfolds=False)
    if summary.crash_rules < RULES and folded.last_words != _words_of(witness):
        witness = replace(witness, last_words=folded.last_words)
    if summary.crash_rules < RULES and rewords and folded.error:
        witness = replace(witness, text=f"{who[0]} with {witness.kind}: {folded.error}")
    if words := _read_unfolded(log, witness.kind, _words_of(witness), folded.last_words.names):
        witness = replace(witness, last_words=words)
    witnesses = (witness, *violation.witnesses[1:])
    return replace(summary, violation=replace(violation, witnesses=witnesses))


def _read_unfolded(
    log: Sequence[str], kind: str, before: LastWords, folded_names: str
) -> LastWords | None:
    """What unfolding finds in an older trace's log, or None if that adds nothing to be trusted."""
    reading, words = _read_tail(log, kind, before.process), before
    # A replay sees the whole of a line that was shortened here, and would name it otherwise.
    is_whole = [len(line.encode(errors="replace")) < SHORTENED_LINE for line in log]
    if reading.last_words.names != folded_names:
        if not (reading.last_words.names and all(is_whole[max(reading.at - _MOST_REPORTS, 0) :])):
            return None
        words = _reports_unfolded(log, kind, before)
    if all(is_whole):
        words = _with_new_lines_unfolded(words, before, log)
    return None if words == before else _with_folded(words, before)


def _with_new_lines_unfolded(words: LastWords, folded: Words, log: Sequence[str]) -> LastWords:
    """Adds the lines that an earlier version has noted as new, if they now have fuller names."""
    entries = {each.at: each.name for each in _entries_of(log)}
    names = {each.name: entries.get(each.at) for each in _entries_of(log, unfolds=False)}
    renamed = {old: new for old, new in names.items() if new and new != old}
    if renamed.keys().isdisjoint(folded.new_lines):
        return words
    new_lines, loose_lines = (
        tuple(renamed.get(each, each) for each in lines)
        for lines in (folded.new_lines, folded.loose_lines)
    )
    said = dict.fromkeys([*map(digest_of, reversed(entries.values())), *folded.said.split()])
    return replace(words, new_lines=new_lines, loose_lines=loose_lines, said=" ".join(said))


def _reports_unfolded(log: Sequence[str], kind: str, folded: Words) -> LastWords:
    """Reads the reports anew. A summary does not say how many of its lines were stale, so this
    tries each count that explains the earlier reading, and keeps the ending that they all share.
    """
    entries = _entries_of(log, unfolds=False)
    readings = (_read(entries, len(log), kind, count).last_words for count in range(len(log)))
    counts = [count for count, each in enumerate(readings) if each.names == folded.names] or [0]
    choices = [_read_tail(log, kind, folded.process, count).last_words for count in counts]
    shared = commonprefix([each.names[::-1] for each in choices])[::-1]  # noqa: RUF071
    is_cut = any(each.is_cut or each.names != shared for each in choices)
    return LastWords(shared, folded.process, folded.is_stale, is_cut)


def _read_tail(
    log: Sequence[str], kind: str, process: str, stale_lines: int = 0, unfolds: bool = True
) -> Reading:
    """Reads only the reports, since a summary does not say which of its lines were new."""
    entries = _entries_of(log, unfolds)
    reading = _read(entries, len(log), kind, stale_lines)
    # If hardly anything stands above its last words, their beginning may be missing.
    above = sum(each.at < reading.at for each in entries)
    is_cut = len(log) == TAIL_LINES and above < _MOST_REPORTS
    words = LastWords(reading.last_words.names, process, reading.last_words.is_stale, is_cut)
    if any(map(_GOROUTINE.match, log)) and not _GO_PANIC.match(reading.error):
        words = LastWords("", process, is_cut=True)  # only the end of Go's stacks was kept
    return Reading(words, reading.error, reading.at)


def is_nameless(violation: Violation) -> bool:
    """Whether an early version has noted of an exit neither a report nor its last lines."""
    witness = violation.witnesses[0]
    if violation.invariant != "crash" or witness.kind.startswith("signal"):
        return False
    words = _words_of(witness)
    return not (words.names or words.said or _folded(words).said)


def without_last_words(violation: Violation) -> Violation:
    """The violation as any version of Winnow would read it from a trace."""
    witnesses = tuple(replace(each, last_words=None) for each in violation.witnesses)
    return replace(violation, witnesses=witnesses)
