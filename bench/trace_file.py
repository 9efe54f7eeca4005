"""The size of real traces, and the time that they take to write and to open.

    python -m bench.trace_file TRACE...

Beside each, the other ways of packing the same records that were tried.
"""

import argparse
import os
import time
import zlib
from collections.abc import Callable
from functools import partial
from pathlib import Path

import zstandard
from msgspec import msgpack

from winnow.trace.events import Trace
from winnow.trace.file import encode_trace, parse_cover, parse_trace

_REPEATS = 5
_PACKINGS: dict[str, tuple[Callable[[bytes], bytes], int]] = {
    "zlib 6, 256 KiB blocks": (zlib.compress, 2**18),
    "zstd 3, 16 KiB blocks": (partial(zstandard.compress, level=3), 2**14),
    "zstd 3, 256 KiB blocks": (partial(zstandard.compress, level=3), 2**18),
    "zstd 3, 4 MiB blocks (chosen)": (partial(zstandard.compress, level=3), 2**22),
    "zstd 9, 256 KiB blocks": (partial(zstandard.compress, level=9), 2**18),
}


def timed(work: Callable[[], object]) -> str:
    seconds = []
    for _ in range(_REPEATS):
        began_s = time.perf_counter()
        work()
        seconds.append(time.perf_counter() - began_s)
    return f"{min(seconds):.3f} to {max(seconds):.3f} s"


def compare_packings(trace: Trace) -> None:
    content = msgpack.encode(trace.records)
    print(f"  unpacked records: {len(content) / 1e6:.1f} MB")
    for name, (pack, block_bytes) in _PACKINGS.items():
        starts = range(0, len(content), block_bytes)
        began_s = time.process_time()
        size_bytes = sum(len(pack(content[start : start + block_bytes])) for start in starts)
        block_ms = 1000 * (time.process_time() - began_s) / len(starts)
        print(f"  {name}: {size_bytes / 1e6:.2f} MB, {block_ms:.1f} ms a block")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("traces", nargs="+", type=Path)
    for path in parser.parse_args().traces:
        data = path.read_bytes()
        trace = parse_trace(data)
        print(f"{path.name}: {trace.summary.events:,} events, {len(data) / 1e6:.2f} MB")
        print(f"  open: {timed(partial(parse_trace, data))}")
        print(f"  open only the cover: {timed(partial(parse_cover, data))}")
        print(f"  write: {timed(partial(encode_trace, trace))}")
        compare_packings(trace)
    print(f"load average {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores")


if __name__ == "__main__":
    main()
