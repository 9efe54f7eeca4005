"""Shows how a local search is getting on: one live line, or plain lines with no terminal."""

import time
from pathlib import Path
from typing import Self

from rich.console import Console
from rich.live import Live
from rich.spinner import Spinner
from rich.text import Text

from winnow.minimize.entries import Certificate, SearchProgress
from winnow.minimize.search import Search
from winnow.trace.words import counted

_REDRAW_EVERY_S = 0.1
_PLAIN_LINE_AT_MOST_EVERY_S, _PLAIN_LINE_AT_LEAST_EVERY_S = 2.0, 15.0


class SearchDisplay:
    def __init__(self, search: Search, out: Path, began_s: float) -> None:
        self._search = search
        self._out = out
        self._began_s = began_s
        self._console = Console(stderr=True, highlight=False, markup=False, soft_wrap=True)
        self._spinner = Spinner("dots")
        # It has no thread of its own, because the replays' processes are forked from this one.
        self._live = Live(
            self._spinner,
            console=self._console,
            auto_refresh=False,
            transient=True,
            redirect_stdout=False,
            redirect_stderr=False,
        )
        self._shown: SearchProgress | None = None
        self._shown_s = 0.0
        self._reported: Certificate | None = None

    def __enter__(self) -> Self:
        if self._console.is_terminal:
            self._live.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._live.stop()

    def update(self) -> None:
        best = self._search.ledger.best
        if best is not None and best is not self._reported:
            self._reported = best
            size = f"{counted(best.inputs, 'input')}, {counted(best.orderings, 'ordering')}"
            self._console.print(f"{self._clock()}  certified {size}: saved in {self._out}")
        progress, now_s = self._search.progress(), time.monotonic()
        if self._console.is_terminal:
            pause_s = _REDRAW_EVERY_S
        elif progress != self._shown:
            pause_s = _PLAIN_LINE_AT_MOST_EVERY_S
        else:
            pause_s = _PLAIN_LINE_AT_LEAST_EVERY_S
        if now_s - self._shown_s < pause_s or self._search.ledger.finished:
            return
        self._shown, self._shown_s = progress, now_s
        if self._console.is_terminal:
            self._spinner.update(text=Text(self._line(progress), no_wrap=True, overflow="ellipsis"))
            self._live.refresh()
        else:
            self._console.print(self._line(progress))

    def _line(self, progress: SearchProgress) -> str:
        ledger = self._search.ledger
        size = f"{progress.lead_inputs:,} of {counted(len(self._search.outline.inputs), 'input')}"
        if progress.lead_orderings is not None:
            size += f", {counted(progress.lead_orderings, 'ordering')}"
        replays = counted(ledger.replays, "replay")
        return f"{self._clock()}  {progress.doing}: {size}; {replays}"

    def _clock(self) -> str:
        minutes, seconds = divmod(int(time.monotonic() - self._began_s), 60)
        return f"{minutes}:{seconds:02}"
