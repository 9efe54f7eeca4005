"""Hurts two stores at a time under load, and checks that nothing acknowledged is lost or stale.

python -m bench.storage.faults --dir /var/tmp/faults --seed 1 --rounds 20
"""

import argparse
import asyncio
import contextlib
import random
import signal
import sys
import time
from pathlib import Path

from bench.storage import load
from bench.storage.rig import Rig, flip_bit, running_stores, until

FAULTS = ("kill", "pause", "wipe", "old", "flip", "flip-live", "sources-die", "cold")


def flip_some_bit(rig: Rig, name: str, chance: random.Random) -> str:
    """Small files are as likely as large ones, since they are the ones that the rest depend on."""
    folder = rig.farm.folder_of(name)
    while True:
        with contextlib.suppress(OSError, ValueError):
            path = chance.choice(sorted(path for path in folder.rglob("*") if path.is_file()))
            flip_bit(path, chance.randrange(path.stat().st_size), chance.randrange(8))
            return f"{name}/{path.relative_to(folder)}"


async def spoil(rig: Rig, how: str, victims: list[str], chance: random.Random) -> list[str]:
    if how == "wipe":
        rig.wipe(*victims)
    elif how == "old":
        await asyncio.to_thread(rig.restore, *victims)
    elif how.startswith("flip"):
        return [flip_some_bit(rig, name, chance) for name in victims for _ in range(2)]
    return []


async def inflict(rig: Rig, fault: str, victims: list[str], chance: random.Random) -> list[str]:
    """Returns with every store started again, and says which files it damaged."""
    others = [name for name in rig.stores if name not in victims]
    how = chance.choice(["wipe", "old", "flip"]) if fault == "cold" else fault
    if how == "old":
        await asyncio.to_thread(rig.back_up, *victims)
    await asyncio.sleep(chance.uniform(1, 3))
    damaged = []
    if fault == "pause":
        rig.signal(signal.SIGSTOP, *victims)
        await asyncio.sleep(chance.uniform(1, 15))
        rig.signal(signal.SIGCONT, *victims)
    elif fault == "flip-live":
        damaged = await spoil(rig, how, victims, chance)
        # Damage can lie unseen until a restart, and the next round must not make it three stores.
        await asyncio.sleep(chance.uniform(0, 25))
        await rig.kill(*victims)
    elif fault == "sources-die":
        await rig.kill(victims[0])
        rig.wipe(victims[0])
        rig.start(victims[0])
        await rig.wait_for(lambda report: report.state != "waiting", victims[0])
        await asyncio.sleep(chance.uniform(0, 1.5))
        await rig.kill(victims[1], others[0])
        await asyncio.sleep(chance.uniform(5, 15))
    elif fault == "cold":
        # So that the last writes are on the victims, and on just one other store.
        await rig.kill(*others[:2])
        await asyncio.sleep(chance.uniform(0, 12))
        await rig.kill(*rig.stores)
        damaged = [how, *await spoil(rig, how, victims, chance)]
    else:
        await rig.kill(*victims)
        damaged = await spoil(rig, how, victims, chance)
        await asyncio.sleep(chance.uniform(0, 10))
    rig.start(*rig.stores)
    return damaged


async def choose_victims(rig: Rig, chance: random.Random) -> list[str]:
    victims = chance.sample(rig.stores, 2)
    # The first store is the one that starts epochs.
    if (aim := chance.choice([await rig.leader(), rig.stores[0]])) not in victims:
        victims[0] = aim
    return victims


async def run(folder: Path, seed: int, rounds: int, faults: list[str]) -> bool:
    chance = random.Random(seed)
    history = load.History()
    longest_gap_s = 0.0

    async def watch_gaps() -> None:
        nonlocal longest_gap_s
        while True:
            await asyncio.sleep(0.1)
            longest_gap_s = max(longest_gap_s, time.monotonic() - history.last_append_at_s)

    async with (
        running_stores(folder, voter_count=6) as rig,
        rig.client("a") as one,
        rig.client("b") as other,
    ):
        tasks = [asyncio.create_task(watch_gaps())]
        for storage in (one, other):
            busy = [
                load.keep_putting(storage, history, random.Random(chance.random()), 300_000, 0.4),
                load.keep_getting(storage, history, random.Random(chance.random())),
                *(
                    load.keep_appending(storage, log, history, random.Random(chance.random()), 0.05)
                    for log in ("fought.over", f"own.{len(tasks)}", f"own.{len(tasks) + 1}")
                ),
            ]
            tasks += map(asyncio.create_task, busy)
        for number in range(rounds):
            fault, victims = chance.choice(faults), await choose_victims(rig, chance)
            print(f"{time.strftime('%X')} {number}: {fault} {victims}", end=" ", flush=True)
            longest_gap_s = 0.0
            print(*await inflict(rig, fault, victims, chance), end=" ", flush=True)
            ended_s = time.monotonic()
            await rig.wait_for(
                lambda report: report.is_whole,
                *rig.stores,
                timeout_s=240,
            )
            await until(lambda: time.monotonic() - history.last_append_at_s < 0.5)
            print(f"whole in {time.monotonic() - ended_s:.0f} s, gap {longest_gap_s:.0f} s")
            if history.broken or any(task.done() for task in tasks):
                break
        for task in tasks:
            if task.done():
                task.result()
            task.cancel()
        await one.require_writable()
        await load.check_everything(one, history)
    print(f"appends: {load.spread(history.append_s)}\nputs: {load.spread(history.put_s)}")
    print(*history.broken[:20] or ["nothing was lost, stale or changed"], sep="\n")
    return not history.broken


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--rounds", type=int, default=20)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    options = parser.parse_args()
    sys.exit(not asyncio.run(run(options.dir, options.seed, options.rounds, options.faults)))


if __name__ == "__main__":
    main()
