# The trace file: large blocks, and limits that are checked first

**The problem.** A trace of 200,000 events must take at most 8 MB and open in 0.5 s. It is written while the run goes on,
and it is parsed by a server that takes files from anyone.

Records are MessagePack arrays, decoded by msgspec straight into typed records. A format by columns was the fallback if
that proved too large or slow. It did not, so that was never built.

## How to pack the blocks

`python -m bench.trace_file`, on a fuzz run of 201,410 events on `fat-tree:400` (31.8 MB of records), with a load of 30 on
32 cores:

| Packing | MB | CPU for one block |
|---|---|---|
| zlib 6, 256 KiB blocks | 5.69 | 5.7 ms |
| zstd 3, 16 KiB blocks | 4.80 | 0.1 ms |
| zstd 3, 256 KiB blocks | 4.19 | 0.6 ms |
| zstd 9, 256 KiB blocks | 4.03 | 3.8 ms |
| **zstd 3, 4 MiB blocks** | **2.82** | 13 ms |

The first guess was 256 KiB, so that packing would never stall a race, with a higher level in reserve. That was wrong on
both counts. The level buys 4%, and the larger block 33% (40% on a trace from the corpus), most likely because each
switch's answer to a poll resembles its last one, which lies far back. And the recorder writes only after a settle, where
a stall spoils nothing.

With 4 MiB blocks, another run of 201,352 events took 2.80 MB, and opened in 0.22 to 0.38 s at a load of 35. Verifying it
without decoding its records took 6 to 10 ms. With the smaller blocks, at a load of 30, the first trace had opened in 0.12 to
0.18 s; the two were not compared at the same load.

## What a hostile file can do

- A zstd frame states its own size, and the library allocates what it states. So the frame's size must equal the block's, and
  the block's is checked against a limit before it is unpacked.
- A limit on bytes is not enough. The smallest record takes 5 bytes in the file, and more than ten times that in memory. So
  the count at the head of each array is checked before the array is decoded.
- A checksum for each block would miss a block that was lost or moved, so the checksum runs on through the file. It must leave
  out the earlier checksums: a CRC that is run over its own value forgets what came before.
- A well-formed file can still point nowhere, or make a record its own cause. The parser checks those references once, so
  that no reader has to.

The limits bound a parse at a few GB, by reckoning and not by measurement. That is too much for a coordinator, which
therefore has `parse_cover`.
