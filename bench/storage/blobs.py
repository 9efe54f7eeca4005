"""The two places for blobs side by side, on one machine, with no ledger and no coordinator.

    python -m bench.storage.blobs pace --gigabytes-a-minute 6 --seconds 40 [--bucket] [--lose kill]
    python -m bench.storage.blobs restart --gigabytes 20
    python -m bench.storage.blobs refill --blobs 10000 [--busy-loops 12]

Traces come at random moments and in uneven sizes, whether or not the earlier ones are done. Every
one is read back afterwards.
"""

import argparse
import asyncio
import contextlib
import random
import resource
import shutil
import signal
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

from bench.storage.blob_rig import STORES, BlobRig, S3Server, blob_servers, stocks_of
from winnow.farm.storage.blobs.client import StoredBlobs
from winnow.farm.storage.blobs.folder import BlobFolder
from winnow.farm.storage.blobs.remote import by_preference
from winnow.farm.storage.blobs.sealed import Key, first_line, seal
from winnow.trace.hashing import blob_id, manifest_of

TRACE_BYTES = 3 * 10**6
_NOISE = random.Random(0).randbytes(20 * TRACE_BYTES)


def trace_of(number: int) -> bytes:
    """3 MB in the mean, and up to twenty times that."""
    size_bytes = int(TRACE_BYTES * random.Random(number).lognormvariate(-0.32, 0.8))
    return b"%d\n" % number + _NOISE[:size_bytes]


async def _timed_put(blobs: StoredBlobs, number: int) -> tuple[str, float]:
    began_s = time.monotonic()
    return await blobs.put(trace_of(number)), time.monotonic() - began_s


async def pace(rig: BlobRig, options: argparse.Namespace) -> None:
    chance = random.Random(options.seed)
    puts: list[asyncio.Task[tuple[str, float]]] = []
    per_s = options.gigabytes_a_minute * 1e9 / 60 / TRACE_BYTES
    async with rig.client() as blobs:
        began_s = due_s = time.monotonic()
        if options.lose:
            fault = signal.SIGKILL if options.lose == "kill" else signal.SIGSTOP
            asyncio.get_running_loop().call_later(
                options.seconds / 3, rig.signal, fault, *STORES[:2]
            )
        while due_s < began_s + options.seconds:
            await asyncio.sleep(due_s - time.monotonic())
            puts.append(asyncio.create_task(_timed_put(blobs, len(puts))))
            due_s += chance.expovariate(per_s)
        names, waits_s = zip(*await asyncio.gather(*puts), strict=True)
        took_s, size_bytes = time.monotonic() - began_s, 0
        began_s = time.monotonic()
        for number, name in enumerate(names):
            data = await blobs.get(name)
            assert data == trace_of(number)
            size_bytes += len(data)
        read_s = time.monotonic() - began_s
    high_s = statistics.quantiles(waits_s, n=100, method="inclusive")[98]
    print(
        f"{len(names)} traces at {size_bytes / 1e9 / took_s * 60:.1f} GB a minute: saved after "
        f"{statistics.median(waits_s):.3f} s in the median, 99% within "
        f"{high_s:.2f} s, the slowest {max(waits_s):.2f} s; "
        f"all read back, one at a time, at {size_bytes / 1e6 / read_s:.0f} MB/s"
    )


async def restart(folder: Path, gigabytes: float) -> None:
    """One store alone is filled, since five would need three times the disk."""
    with contextlib.closing(BlobRig(folder)) as rig:
        copies, size_bytes, count = BlobFolder(folder / STORES[0] / "blobs", 0), 0, 0
        while size_bytes < gigabytes * 1e9:
            data = trace_of(count)
            await copies.save(Key(blob_id(data)), seal(data, manifest_of(data)))
            size_bytes, count = size_bytes + len(data), count + 1
        await rig.start(STORES[0])
        for _ in range(3):
            rig.kill(STORES[0])
            with contextlib.suppress(OSError):
                Path("/proc/sys/vm/drop_caches").write_text("3")
            began_s = time.monotonic()
            await rig.start(STORES[0])
            async with rig.client() as blobs:
                data = trace_of(random.randrange(count))
                assert await blobs.get(blob_id(data)) == data
            print(f"with {count} traces, it served one {time.monotonic() - began_s:.1f} s later")


async def refill(rig: BlobRig, count: int, busy_loops: int) -> None:
    """Two stores lose their disks. The blobs are a few kB each, as most logs and results are."""
    chance = random.Random(count)
    for _ in range(count):
        data = chance.randbytes(int(chance.lognormvariate(8.5, 1.2)))
        key, sealed = Key(blob_id(data)), first_line(manifest_of(data)) + data
        for store in by_preference(STORES, key.blob_id)[:3]:
            if store not in STORES[:2]:
                path = rig.folder / store / "blobs" / key.blob_id[:2] / str(key)
                path.parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(sealed)
    subprocess.run(["sync", "--file-system", rig.folder], check=True)
    await rig.start(*STORES[2:])
    with contextlib.ExitStack() as loops:
        for _ in range(busy_loops):
            command = ["sh", "-c", "while :; do :; done"]
            loop = loops.enter_context(subprocess.Popen(command, start_new_session=True))
            loops.callback(loop.kill)
        began_s = time.monotonic()
        await rig.start(*STORES[:2])
        async with rig.client() as blobs:
            while True:
                stocks = (await stocks_of(blobs)).values()
                if sum(each.lacking == 0 and not each.unheard for each in stocks) == len(STORES):
                    break
                await asyncio.sleep(0.2)
        took_s = time.monotonic() - began_s
        rig.close()
        cpu_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    copies = sum(1 for _ in rig.folder.glob("store*/blobs/??/*.0"))
    assert copies == 3 * count, copies
    print(f"two stores refilled in {took_s:.1f} s; the five servers used {cpu_s:.1f} s of CPU")


async def main(options: argparse.Namespace) -> None:
    folder = Path(tempfile.mkdtemp(dir=options.dir))
    async with contextlib.AsyncExitStack() as stack:
        stack.callback(shutil.rmtree, folder)
        if options.what == "restart":
            await restart(folder, options.gigabytes)
            return
        if options.what == "refill":
            rig = stack.enter_context(contextlib.closing(BlobRig(folder)))
            await refill(rig, options.blobs, options.busy_loops)
            return
        server = stack.enter_context(contextlib.closing(S3Server(folder / "s3")))
        if options.bucket:
            await server.start()
        servers = blob_servers(folder, server.bucket if options.bucket else None, stores=6)
        await pace(await stack.enter_async_context(servers), options)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("what", choices=["pace", "restart", "refill"])
    parser.add_argument("--dir", type=Path, help="on the disk to be measured")
    parser.add_argument("--gigabytes", type=float, default=20)
    parser.add_argument("--gigabytes-a-minute", type=float, default=6)
    parser.add_argument("--blobs", type=int, default=10_000)
    parser.add_argument("--busy-loops", type=int, default=0, help="that compete for the cores")
    parser.add_argument("--seconds", type=float, default=40)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--bucket", action="store_true", help="in SeaweedFS, on the same machine")
    parser.add_argument("--lose", choices=["kill", "freeze"], help="two stores, a third of the way")
    asyncio.run(main(parser.parse_args()))
