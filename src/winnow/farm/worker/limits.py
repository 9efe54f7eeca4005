"""Measures how much of the machine one job's controller takes.

The worker measures from outside, and stops a controller that takes too much. It does not have the
kernel refuse memory or disk: the controller would then crash, and that would pass for a bug.
"""

import errno
import os
import stat
import subprocess
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from itertools import accumulate, chain
from pathlib import Path
from subprocess import DEVNULL, PIPE

from winnow.farm.config import JobLimits
from winnow.testbed.system.reaper import descendants

_STAT_BLOCK_BYTES = 512
_SHARE_FOR_LITTER = 0.1


def exceeded_limit(limits: JobLimits, pid: int, scratch: Path, is_thorough: bool) -> str | None:
    """Says in a sentence which limit a process has passed, with its descendants and its folder.

    Gives None if it is within all of them. If `is_thorough`, open files that have no name count
    too.
    """
    used = dict.fromkeys(JobLimits.__struct_fields__, 0)
    nameless = _nameless_files(pid) if is_thorough else ()
    for resource, amount in chain(_processes(pid, limits), _files(scratch, limits), nameless):
        used[resource] += amount
        # Counting stops here, so a million files cost no more time than the limit allows.
        if used[resource] > (limit := getattr(limits, resource)):
            return (
                f"the controller took more than a worker allows: `{resource}` is {limit:,} "
                "(if it needs more, raise that under `limits` in worker.json)"
            )
    return None


def limit_named_in(complaint: str) -> str | None:
    """The field of JobLimits that a sentence of `exceeded_limit` is about."""
    return next((it for it in JobLimits.__struct_fields__ if f"`{it}`" in complaint), None)


def holds_more_than(size_bytes: int, pid: int | None, scratch: Path) -> bool:
    """Whether a process takes more of the disk than this, with its descendants and its folder."""
    nameless = () if pid is None else _nameless_files(pid)
    used = chain(_files(scratch, JobLimits(disk_bytes=size_bytes)), nameless)
    amounts = (amount for resource, amount in used if resource == "disk_bytes")
    return any(total > size_bytes for total in accumulate(amounts))


def is_littered(limits: JobLimits, scratch: Path) -> bool:
    """Whether earlier runs have left so much in this folder that the next may lack the room."""
    used = Counter[str]()
    for resource, amount in _files(scratch, limits):
        used[resource] += amount
        if used[resource] > getattr(limits, resource) * _SHARE_FOR_LITTER:
            return True
    return False


def _processes(pid: int, limits: JobLimits) -> Iterator[tuple[str, int]]:
    """The pages of programs and libraries are left out, since all replays share them."""
    held_kb: dict[int, int] = {}
    for process in (pid, *descendants(pid)):
        with suppress(OSError):  # it has ended
            status = Path(f"/proc/{process}/status").read_bytes()
            held_kb[process] = _sum_of(status, b"RssAnon:", b"RssShmem:", b"VmSwap:")
            yield "threads", _sum_of(status, b"Threads:")
    # That counts a page once for each fork that shares it. The true figure takes longer to read.
    if 1024 * sum(held_kb.values()) > limits.memory_bytes:
        for process in held_kb:
            with suppress(OSError):
                shares = Path(f"/proc/{process}/smaps_rollup").read_bytes()
                if b"Pss_Anon:" in shares:
                    held_kb[process] = _sum_of(shares, b"Pss_Anon:", b"Pss_Shmem:", b"SwapPss:")
    yield "memory_bytes", 1024 * sum(held_kb.values())


def _sum_of(table: bytes, *names: bytes) -> int:
    return sum(int(line.split()[1]) for line in table.splitlines() if line.startswith(names))


def _files(scratch: Path, limits: JobLimits) -> Iterator[tuple[str, int]]:
    folders = [str(scratch)]
    while folders:
        folder = folders.pop()
        try:
            with os.scandir(folder) as entries:
                for entry in entries:
                    with suppress(FileNotFoundError):  # it has been removed
                        details = entry.stat(follow_symlinks=False)
                        yield "files", 1
                        yield "disk_bytes", details.st_blocks * _STAT_BLOCK_BYTES
                        if stat.S_ISDIR(details.st_mode):
                            folders.append(entry.path)
        except PermissionError:
            yield from _files_behind_permissions(folder, limits)
        except OSError as error:  # mostly, the folder has been removed
            # Nothing below such a long path can be measured, so it counts as too much.
            if error.errno == errno.ENAMETOOLONG:
                yield "disk_bytes", limits.disk_bytes + 1


def _files_behind_permissions(folder: str, limits: JobLimits) -> Iterator[tuple[str, int]]:
    """Measures a folder that the controller has made unreadable, without changing it.

    In a user namespace of its own, the worker's user may read all that it owns. Where there are no
    such namespaces the folder could hold anything, so it counts as too much.
    """
    as_owner = ["unshare", "--user", "--map-root-user"]
    find, is_measured = ["find", folder, "-printf", r"%b\n"], False
    with (
        suppress(OSError),
        subprocess.Popen([*as_owner, *find], stdout=PIPE, stderr=DEVNULL) as listing,
    ):
        for blocks in listing.stdout or ():
            is_measured = True
            yield "files", 1
            yield "disk_bytes", int(blocks) * _STAT_BLOCK_BYTES
    if not is_measured and os.path.lexists(folder):
        yield "disk_bytes", limits.disk_bytes + 1


def _nameless_files(pid: int) -> Iterator[tuple[str, int]]:
    """Measures the open files that are in no folder, such as a deleted log or a file in memory."""
    seen = set()
    for process in (pid, *descendants(pid)):
        with suppress(OSError), os.scandir(f"/proc/{process}/fd") as entries:
            for entry in entries:
                with suppress(OSError):  # it has been closed
                    details = entry.stat()
                    if not details.st_nlink and (details.st_dev, details.st_ino) not in seen:
                        seen.add((details.st_dev, details.st_ino))
                        is_in_memory = Path(entry).readlink().name.startswith("memfd:")
                        resource = "memory_bytes" if is_in_memory else "disk_bytes"
                        yield resource, details.st_blocks * _STAT_BLOCK_BYTES
