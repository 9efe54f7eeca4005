"""python -m bench.storage.held_up_repair: how soon lost copies return while two stores are frozen.

Two of five stores are away until the others have made spare copies. They return, and freeze while
those are being dropped. Then a third store loses 20 copies.
"""

import asyncio
import contextlib
import signal
import statistics
import tempfile
import time
from pathlib import Path

from bench.storage.blob_rig import STORES, blob_servers
from bench.storage.rig import until
from winnow.farm.storage.blobs.remote import by_preference

BLOBS = 600
WATCHED_S = 75


async def measure(folder: Path) -> None:
    def held_by_the_third() -> int:
        return len([*folder.glob("store3/blobs/??/*")])

    async with blob_servers(folder) as rig, rig.client() as blobs:
        names, puts_s = [], []
        for number in range(BLOBS):
            began_s = time.monotonic()
            names.append(await blobs.put(f"{folder} {number}".encode().ljust(50_000)))
            puts_s.append(time.monotonic() - began_s)
        rig.kill(*STORES[:2])
        await asyncio.sleep(120)
        await until(lambda: held_by_the_third() == BLOBS)
        await rig.start(*STORES[:2])
        await until(lambda: held_by_the_third() < BLOBS)
        rig.signal(signal.SIGSTOP, *STORES[:2])
        at_home = [name for name in names if "store3" in by_preference(STORES, name)[:3]]
        lost = [rig.copies(name)["store3"] for name in at_home[:20]]
        for path in lost:
            path.unlink()
        began_s = time.monotonic()
        with contextlib.suppress(TimeoutError):
            await until(lambda: all(map(Path.exists, lost)), WATCHED_S)
        print(
            f"{sum(map(Path.exists, lost))} of 20 back after {time.monotonic() - began_s:.1f} s;"
            f" the median put of 50 kB took {1000 * statistics.median(puts_s):.1f} ms"
        )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        asyncio.run(measure(Path(scratch)))
