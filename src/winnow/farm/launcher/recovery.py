"""Notices what NATS throws away while it starts.

After a crash, NATS reads its blocks and cuts each off at the first bad checksum, without a word.
From then on it takes the missing messages for deleted. If it comes to lead, it has every follower
that needs a snapshot delete them too: one flipped bit empties a range on all five stores.

So a server first starts on its own, and may join the others only if it has lost nothing. A cut is
not always a loss. A power cut may tear the last write. And NATS syncs only its Raft logs at each
write, so it rebuilds from them whatever a stream got after its last snapshot.
"""

import shutil
from dataclasses import dataclass
from pathlib import Path

from winnow.farm.launcher import blocks
from winnow.farm.launcher.disk import Disk


@dataclass(frozen=True)
class _Block:
    # NATS rightly removes and rewrites blocks, too. Only a cut shows through a hard link.
    link: Path
    size_bytes: int
    content_if_last: bytes | None

    def was_cut(self) -> bool:
        kept_bytes = self.link.stat().st_size
        if kept_bytes >= self.size_bytes:
            return False
        content = self.content_if_last
        return content is None or not blocks.is_one_torn_message(content[kept_bytes:])


class Recovery:
    def __init__(self, disk: Disk) -> None:
        """Call before the server starts."""
        self._scratch = disk.folder / "recovery"
        shutil.rmtree(self._scratch, ignore_errors=True)
        logs = disk.raft_folders()
        self._logs = {name: self._note(folder) for name, folder in logs.items()}
        self._streams = {name: self._note(disk.stream_folder(name)) for name in disk.raft_groups}
        self._snapshots = {name: blocks.snapshot_sequence(logs[name]) for name in self._streams}

    def streams_with_losses(self) -> set[str]:
        """Call when the server has read its streams, and before it has opened its Raft logs."""
        return {
            name
            for name, noted in self._streams.items()
            if (kept := _kept_before_first_cut(noted)) is not None and kept < self._snapshots[name]
        }

    def raft_logs_with_losses(self) -> set[str]:
        return {name for name, noted in self._logs.items() if any(map(_Block.was_cut, noted))}

    def close(self) -> None:
        shutil.rmtree(self._scratch, ignore_errors=True)

    def _note(self, folder: Path) -> list[_Block]:
        links = self._scratch / folder.name
        links.mkdir(parents=True)
        paths = blocks.blocks_in(folder)
        for path in paths:
            (links / path.name).hardlink_to(path)
        return [
            _Block(
                links / path.name,
                path.stat().st_size,
                path.read_bytes() if path == paths[-1] else None,
            )
            for path in paths
        ]


def _kept_before_first_cut(noted: list[_Block]) -> int | None:
    """The last sequence number that survived there, or None if there was no cut."""
    for index, block in enumerate(noted):
        if block.was_cut():
            nearby = noted[max(index - 1, 0) : index + 1]
            return max(blocks.highest_sequence(each.link) for each in nearby)
    return None
