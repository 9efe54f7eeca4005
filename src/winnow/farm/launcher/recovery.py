"""Notices what NATS throws away while it starts.

After a crash, NATS reads its blocks and cuts each off at the first bad checksum, without a word.
From then on it takes the missing messages for deleted. If it comes to lead, it has every follower
that needs a snapshot delete them too: one flipped bit empties a range on all five stores.

So a server first starts on its own, and may join the others only if its blocks are no shorter.
"""

import shutil
from collections.abc import Mapping
from pathlib import Path

from winnow.farm.launcher.blocks import blocks_in, is_one_torn_message


class Recovery:
    def __init__(self, folders: Mapping[Path, str], scratch: Path) -> None:
        """Call before the server starts. `folders` gives each folder of blocks a name to report."""
        self._scratch = scratch
        self._before: list[tuple[str, Path, int, bytes | None]] = []
        shutil.rmtree(scratch, ignore_errors=True)
        scratch.mkdir()
        for folder, name in folders.items():
            paths = blocks_in(folder)
            for path in paths:
                # NATS rightly removes and rewrites blocks, too. Only a cut shows through a link.
                link = scratch / str(len(self._before))
                link.hardlink_to(path)
                last_content = path.read_bytes() if path == paths[-1] else None
                self._before.append((name, link, path.stat().st_size, last_content))

    def cut_short(self) -> set[str]:
        """Call once, when the server has loaded its streams."""
        names = set()
        for name, link, size_before, last_content in self._before:
            size_bytes = link.stat().st_size
            if size_bytes < size_before and (
                last_content is None or not is_one_torn_message(last_content[size_bytes:])
            ):
                names.add(name)
        shutil.rmtree(self._scratch)
        return names
