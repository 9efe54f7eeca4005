"""How long the ledger of a running farm takes over a compare-and-set, window by window.

python -m bench.storage.probe coordinator.json --seconds 300

It ends early on SIGTERM or Ctrl-C, and reads back all that it wrote. Its logs are `probe.*`, which
the farm ignores, and keeps: about 40 kB for each second.
"""

import argparse
import asyncio
import contextlib
import random
import signal
import time
from collections.abc import AsyncIterator

import uvloop

from bench.storage import load
from bench.storage.clients import TRACE_BYTES, access_in, client
from bench.storage.rig import patiently
from winnow.farm.config import Access
from winnow.farm.runtime.tasks import stop

LOGS = 2
PAUSE_S = 0.04


@contextlib.asynccontextmanager
async def probing(access: Access, put_pause_s: float | None = None) -> AsyncIterator[load.History]:
    """50 appends a second at most, and perhaps ingest. Everything is read back afterwards."""
    history, chance = load.History(), random.Random()
    async with client(access) as storage:
        logs = [f"probe.{chance.getrandbits(64)}" for _ in range(LOGS)]
        busy = [load.keep_appending(storage, log, history, chance, PAUSE_S) for log in logs]
        if put_pause_s is not None:
            busy.append(load.keep_putting(storage, history, chance, TRACE_BYTES, put_pause_s))
        tasks = [asyncio.create_task(each) for each in busy]
        try:
            yield history
        finally:
            await asyncio.gather(*map(stop, tasks))
        await patiently(lambda: load.check_everything(storage, history), timeout_s=600)
    assert not history.broken, history.broken


async def run(options: argparse.Namespace) -> None:
    told_to_end = asyncio.Event()
    for number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(number, told_to_end.set)
    async with probing(options.config, options.put_pause) as history:
        began_s = time.monotonic()
        while not told_to_end.is_set() and time.monotonic() - began_s < options.seconds:
            clock, count = time.strftime("%H:%M:%S"), len(history.append_s)
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(told_to_end.wait(), options.window)
            print(f"{clock}  {load.spread(history.append_s[count:])}", flush=True)
        seconds = time.monotonic() - began_s
        longest_gap_s = max(history.longest_gap_s, time.monotonic() - history.last_append_at_s)
    print(f"appends: {load.spread(history.append_s)}")
    # An append that fails has no time of its own, but it shows here.
    print(f"  {history.failed_appends} failed; at most {longest_gap_s:.2f} s between two")
    if history.blobs:
        print(
            f"puts, at {history.blob_bytes / seconds / 1e6:.0f} MB/s: {load.spread(history.put_s)}"
        )
    print("everything was read back")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config", type=access_in, help="the farm's coordinator.json")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--window", type=float, default=5, help="seconds to a line")
    parser.add_argument("--put-pause", type=float, help="also put blobs, so many seconds apart")
    uvloop.run(run(parser.parse_args()))


if __name__ == "__main__":
    main()
