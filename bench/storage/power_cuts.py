"""Cuts a store's power while it fetches what its leaders' snapshots stand for. Needs root.

Its disk is an ext4 image, which the kernel is writing back at the moment of the cut. No bit is
flipped, so the store should never report damage, and should end with no message missing.
"""

import argparse
import asyncio
import functools
import random
import subprocess
import tempfile
from collections import Counter
from pathlib import Path

from bench.storage.rig import STORES, Rig, patiently, running_stores, until
from chaos.disks import ImageDisk
from winnow.farm.launcher import blocks
from winnow.farm.store.interface import Storage
from winnow.farm.store.streams import SHELVES

VICTIM = "store3"
MISSED_MIB = 160


def missing_messages(disk: Path) -> int:
    missing = 0
    for shelf in SHELVES:
        paths = blocks.blocks_in(disk / "jetstream" / "blobs" / "streams" / shelf)
        held = {each.sequence for path in paths for each in blocks.read_block(path, shelf).messages}
        missing += max(held) - len(held)
    return missing


async def write(storage: Storage, rng: random.Random, size_mib: int) -> None:
    for data in (rng.randbytes(rng.randrange(2**20, 7 * 2**20)) for _ in range(size_mib // 4)):
        await patiently(functools.partial(storage.blobs.put, data))


async def one_cut(rig: Rig, image: ImageDisk, rng: random.Random) -> str:
    disk = rig.farm.folder_of(VICTIM)
    await rig.stop(VICTIM)
    subprocess.run(["mv", "-T", disk, image.folder], check=True)
    subprocess.run(["sync", "--file-system", image.root], check=True)
    disk.symlink_to(image.folder)
    async with rig.client() as storage:
        await write(storage, rng, MISSED_MIB)
    size_bytes = sum(block.stat().st_size for block in rig.blocks(VICTIM))
    size_bytes += int(rng.uniform(0.3, 0.9) * MISSED_MIB * 2**20)
    rig.start(VICTIM)
    await until(lambda: sum(block.stat().st_size for block in rig.blocks(VICTIM)) > size_bytes)
    with subprocess.Popen(["sync", "--file-system", image.root], stderr=subprocess.DEVNULL):
        await asyncio.sleep(rng.uniform(0, 0.06))
        image.lose_power()
        await rig.kill(VICTIM)
    image.regain_power()

    rig.start(VICTIM)
    await rig.serving(*STORES)
    await rig.kill(VICTIM)
    if missing_messages(disk):
        return "served with messages missing"
    return "taken for damaged" if "damaged" in rig.farm.log_of(VICTIM).read_text() else "sound"


async def main(seed: int, cuts: int) -> None:
    outcomes: Counter[str] = Counter()
    for number in range(seed, seed + cuts):
        with tempfile.TemporaryDirectory() as folder:
            image = ImageDisk(Path(folder) / "image")
            image.prepare()
            try:
                async with running_stores(Path(folder) / "farm") as rig:
                    outcome = await one_cut(rig, image, random.Random(number))
            finally:
                image.discard()
        print(f"seed {number}: {outcome}", flush=True)
        outcomes[outcome] += 1
    print(dict(outcomes))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--cuts", type=int, default=10)
    asyncio.run(main(**vars(parser.parse_args())))
