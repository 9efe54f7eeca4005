"""A dry run of a sweep of the blobs that no record names, over the farm's simulated tests.

    python -m pytest -p bench.alternatives.junk_sweep tests/farm/simulation/test_night.py

As each test ends, it sorts the blobs that such a sweep would delete by the code that saved them.
It also counts those whose ids are in the ledger all the same. journal/bugs/junk-is-never-removed.md
says why the sweep is not in the product.
"""

import sys
import traceback
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

from tests.farm.storage.access.memory import Contents, MemoryBlobs
from winnow.farm.operate.named_blobs import NamedBlobs, blobs_in_archive, blobs_in_log

saved, doomed, mentioned = Counter[str](), Counter[str](), Counter[str]()


def named_in(contents: Contents) -> set[str]:
    named = NamedBlobs()
    for append in contents.appends:
        if append.version not in contents.dropped:
            named.take(append)
    for archive in named.archives & contents.blobs.keys():
        named.take_archive(archive, blobs_in_archive(contents.blobs[archive]))
    for log in named.logs_of_replays() & contents.blobs.keys():
        named.take_log(log, blobs_in_log(contents.blobs[log]))
    return named.all()


@pytest.fixture(autouse=True)
def dry_run(monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    farms: dict[int, Contents] = {}
    saver_of: dict[str, str] = {}
    begin, put = MemoryBlobs.__init__, MemoryBlobs.put

    def note_the_farm(self: MemoryBlobs, contents: Contents, *rest: Any) -> None:
        farms[id(contents)] = contents
        begin(self, contents, *rest)

    async def note_the_saver(self: MemoryBlobs, *arguments: Any) -> str:
        stack = (frame.f_code for frame, _ in traceback.walk_stack(sys._getframe()))
        ours = (it for it in stack if "/src/winnow/" in it.co_filename and it.co_name != "put")
        saver = next((f"{Path(it.co_filename).stem}.{it.co_name}" for it in ours), "a test")
        saver_of[blob := await put(self, *arguments)] = saver
        return blob

    monkeypatch.setattr(MemoryBlobs, "__init__", note_the_farm)
    monkeypatch.setattr(MemoryBlobs, "put", note_the_saver)
    yield
    for contents in farms.values():
        ledger = b"".join(entry for append in contents.appends for entry in append.entries)
        blobs = contents.blobs.keys() & saver_of.keys()
        unnamed = blobs - named_in(contents)
        saved.update(saver_of[blob] for blob in blobs)
        doomed.update(saver_of[blob] for blob in unnamed)
        mentioned.update(saver_of[blob] for blob in unnamed if blob.encode() in ledger)


def pytest_terminal_summary(terminalreporter: Any) -> None:
    terminalreporter.write_line(f"{'saved by':40} {'blobs':>7} {'swept':>7} {'in the ledger':>14}")
    for saver, count in saved.most_common():
        terminalreporter.write_line(f"{saver:40} {count:7} {doomed[saver]:7} {mentioned[saver]:14}")
