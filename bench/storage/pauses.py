"""How long the ledger of six stores takes no write after one or two of them are lost.

python -m bench.storage.pauses --dir /var/tmp/pauses
"""

import argparse
import asyncio
import itertools
import os
import signal
import time
from functools import partial
from pathlib import Path

from bench.storage.rig import Rig, patiently, running_stores
from winnow.farm.storage.access.interface import EMPTY, Ledger

# Places in a list of the stores that begins with the leader.
LOSSES = {"a follower": [1], "two followers": [1, 2], "the leader": [0], "it and another": [0, 1]}
WAYS = {"killed": signal.SIGKILL, "frozen": signal.SIGSTOP}


async def pause_s(rig: Rig, ledger: Ledger, places: list[int], number: int) -> float:
    await rig.whole(*rig.stores)
    await asyncio.sleep(3)
    stores = sorted(rig.stores, key=(await rig.leader()).__ne__)
    lost = [stores[place] for place in places]
    began_s = time.monotonic()
    if number == signal.SIGKILL:
        await rig.kill(*lost)
    else:
        rig.signal(number, *lost)
    await patiently(partial(ledger.append, os.urandom(8).hex(), [b"x"], EMPTY, "id"))
    took_s = time.monotonic() - began_s
    await rig.kill(*lost)
    rig.start(*lost)
    return took_s


async def run(folder: Path, repeats: int) -> None:
    async with running_stores(folder, voter_count=6) as rig, rig.client() as storage:
        for (loss, places), (way, number) in itertools.product(LOSSES.items(), WAYS.items()):
            pauses_s = [await pause_s(rig, storage.ledger, places, number) for _ in range(repeats)]
            print(f"{loss}, {way}:", *(f"{each:.1f} s" for each in pauses_s), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    asyncio.run(run(options.dir, options.repeats))


if __name__ == "__main__":
    main()
