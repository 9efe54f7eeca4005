"""A regular expression that reads a trace cannot be interrupted, so none may ever take long."""

import importlib
import itertools
import pkgutil
import re
import signal
from collections.abc import Iterator

import pytest

import winnow.trace

LONGEST_LINE = 1000  # a log's lines are cut to this before they are read
OPENINGS = ("", "  at ", '  File "', "thread a panicked at ", "goroutine 1 ", 'msg="', "[", "(")
PIECES = ("/", "a", " ", ".", "1", "(", "[", "{", "#", ",", '"', "'", "\\", ":", "-", "=")


def patterns() -> Iterator[re.Pattern[str]]:
    for found in pkgutil.walk_packages(winnow.trace.__path__, "winnow.trace."):
        for value in vars(importlib.import_module(found.name)).values():
            if isinstance(value, re.Pattern) and isinstance(value.pattern, str):
                yield value


@pytest.mark.parametrize("opening", OPENINGS)
def test_no_line_keeps_a_pattern_busy(opening: str) -> None:
    def give_up(*_: object) -> None:
        raise TimeoutError

    before = signal.signal(signal.SIGVTALRM, give_up)
    try:
        for pattern, pair in itertools.product({*patterns()}, itertools.combinations(PIECES, 2)):
            for piece in (*pair, "".join(pair)):
                line = (opening + piece * LONGEST_LINE)[:LONGEST_LINE]
                signal.setitimer(signal.ITIMER_VIRTUAL, 2.0)  # of CPU, so load does not matter
                pattern.match(line)
    finally:
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)
        signal.signal(signal.SIGVTALRM, before)
