"""Shows the progress of `winnow minimize`. On a terminal it keeps one line up to date, and
elsewhere it prints a line every few seconds.
"""

import shutil
import sys
import time
from pathlib import Path

from winnow.cli.output import note
from winnow.minimize.entries import Certificate
from winnow.minimize.ledger import SearchLedger
from winnow.minimize.search import Search
from winnow.trace.words import counted

_REDRAW_EVERY_S = 0.1
_NEW_LINE_EVERY_S, _SAME_LINE_EVERY_S = 2.0, 15.0


class SearchDisplay:
    """Shows the progress of `winnow minimize` on stderr.

    It draws only when `update` is called. It has no thread of its own, because the processes of the
    replays are forked from this one.
    """

    def __init__(self, search: Search, out: Path, began_s: float) -> None:
        self._search = search
        self._out = out
        self._began_s = began_s
        self._is_terminal = sys.stderr.isatty()
        self._shown, self._shown_s = "", 0.0
        self._reported: Certificate | None = None

    def close(self) -> None:
        self._redraw("")

    def update(self) -> None:
        ledger, progress, now_s = self._search.ledger, self._search.progress(), time.monotonic()
        clock = "{}:{:02}".format(*divmod(int(now_s - self._began_s), 60))
        if (best := ledger.best) is not None and best is not self._reported:
            self._reported = best
            self._redraw("")
            size = f"{counted(best.inputs, 'input')}, {counted(best.orderings, 'ordering')}"
            note(f"{clock}  certified {size}: saved in {self._out}")
        size = f"{progress.lead_inputs:,} of {counted(len(self._search.outline.inputs), 'input')}"
        if progress.lead_orderings is not None:
            size += f", {counted(progress.lead_orderings, 'ordering')}"
        doing = f"{progress.doing}: {size}"
        pause_s = _SAME_LINE_EVERY_S if doing == self._shown else _NEW_LINE_EVERY_S
        is_due = now_s - self._shown_s >= (_REDRAW_EVERY_S if self._is_terminal else pause_s)
        if is_due and not ledger.finished:
            self._shown, self._shown_s = doing, now_s
            show = self._redraw if self._is_terminal else note
            show(f"{clock}  {doing}; {counted(ledger.replays, 'replay')}{repeats_in(ledger)}")

    def _redraw(self, line: str) -> None:
        """On a terminal, replaces the line that the cursor is on."""
        if self._is_terminal:
            line = line[: shutil.get_terminal_size().columns - 1]
            print(f"\r\x1b[K{line}", end="", file=sys.stderr, flush=True)


def repeats_in(ledger: SearchLedger) -> str:
    """Says why certifying takes long, if it does: each of its replays may last for minutes."""
    replaced = [each for standing in ledger.standings.values() for each in standing.replaced]
    if not replaced:
        return ""
    latest = max(replaced, key=lambda each: each.number).attempt
    return f"; {len(replaced)} of a certificate's did not count ({latest.reason})"
