"""What a replica keeps across a crash: its vote, and the updates that it has accepted.

Nothing is synced: the files outlast the process, but not a loss of power.
"""

import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

from kestrel.reactor import Reactor, Worker

Entry = dict[str, Any]

# Entries that arrive close together share one write.
_GROUP_COMMIT_S = (0.001, 0.003)


class Journal:
    def __init__(self, reactor: Reactor, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._reactor = reactor
        self._writer = Worker(reactor, "journal")
        self._vote_path = folder / "vote.json"
        self._entries_path = folder / "journal.jsonl"
        self._waiting: list[tuple[Entry, Callable[[], None]]] = []

    def read_vote(self) -> tuple[int, int | None]:
        """The latest term, and the replica that got our vote in it."""
        if not self._vote_path.exists():
            return 0, None
        term, choice = json.loads(self._vote_path.read_text())
        return term, choice

    def write_vote(self, term: int, choice: int | None) -> None:
        _replace(self._vote_path, json.dumps([term, choice]))

    def read_entries(self) -> list[Entry]:
        if not self._entries_path.exists():
            return []
        *lines, torn = self._entries_path.read_text().split("\n")
        if torn:
            _replace(self._entries_path, "".join(line + "\n" for line in lines))
        return [json.loads(line) for line in lines]

    def append(self, entry: Entry, then: Callable[[], None]) -> None:
        """A snapshot replaces all the entries before it."""
        if not self._waiting:
            self._reactor.later(_GROUP_COMMIT_S, self._commit_group)
        self._waiting.append((entry, then))

    def _commit_group(self) -> None:
        group, self._waiting = self._waiting, []

        def tell_callers(_: None) -> None:
            for _entry, then in group:
                then()

        self._writer.submit(lambda: self._write([entry for entry, _ in group]), tell_callers)

    def _write(self, entries: list[Entry]) -> None:
        for entry in entries:
            line = json.dumps(entry) + "\n"
            if "snapshot" in entry:
                _replace(self._entries_path, line)
            else:
                with self._entries_path.open("a") as journal:
                    journal.write(line)


def _replace(path: Path, text: str) -> None:
    draft = path.with_suffix(".new")
    draft.write_text(text)
    draft.replace(path)
