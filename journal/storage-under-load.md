# The stores under load, and under faults

*This is about the storage of commit 4488833 and before. [It has been replaced](a-ledger-that-waits.md).*

All five stores and their clients were on one machine and one disk, with no coordinators or workers. Each figure is one run.
[Separate machines, and larger stores](storage-on-separate-machines.md) came later.
"Idle" is an 8-core VM that ran nothing else. "Busy" is 32 shared cores, at a load of 60 to 105.

## Speed

`python -m bench.storage.speed --dir DIR PART`. Appends are read back in every run, and blobs in `crowd` and `refill`.

| Part | Idle | Busy |
|---|---|---|
| `ledger`: 201 jobs in three processes, each pausing between appends, so this is no ceiling | 2,484 and 2,414 a second; 99% within 7 and 9 ms; 36% of a core in each process | 1,378 a second; 99% within 116 ms |
| `ingest`: twelve writers flat out, traces of 3 MiB on average | 7.5 to 9.9 GB a minute in four runs; 99% of puts within 0.7 to 1.0 s | 3.0, 4.2 and 7.2 GB a minute; 99% within 1.0 to 1.7 s |
| appends meanwhile, 99% within | 50 to 69 ms | 66 to 169 ms |
| `crowd`: 600 workers fetch 40 traces at once, the slowest | 4.9 and 3.8 s | 5.0 s |
| appends meanwhile, the slowest | 230 and 322 ms | 443 ms |
| `refill`: a wiped store is serving again, beside ingest and appends | 2.5 GB in 10 and 11 s | **5 GB in 30 s** |
| all five killed, and serving again | 13 and 14 s | 13 s, with 5 GB |

Nothing above 5.4 GB a store was tried here. After a crash NATS reads every block, so that start will grow with the data. The
kills here leave the page cache warm, which a real power cut would not.

Appends share a route with the blobs' replication (see [returning-stores.md](returning-stores.md) for why). The table shows
the price: under full ingest their median goes from 3 ms to about 20.

## Memory

A server took 0.6 to 0.8 GiB in ingest or a crowd, with `GOMEMLIMIT=1GiB` or without. So the setting was about to be removed
as useless. But in a refill of 2.5 GB a server took 5.1 GiB without it and 2.5 GiB with it, at the same speed, so it stays. With
it, a refill of 5 GB took 3.0 GiB. The likely cause is NATS's cache, which keeps each block that it touches for ten seconds.

## A second group

On one busy machine a second group adds nothing: 6.4 GB a minute, against 7.2 with one. To imitate separate machines,
each group was pinned to two cores of the idle VM, by an option that has since been removed. They still shared its disk.

| Groups | GB a minute, two runs |
|---|---|
| 1 | 3.5, 4.3 |
| 2 | 6.0, 5.1 |

So ingest grows, by a fifth to two thirds here.

## Faults

`python -m bench.storage.faults --dir DIR --seed N --rounds N`, on the busy machine. A round hurts two stores.

| Seed | Faults | Rounds | |
|---|---|---|---|
| 1 | all | 12 | the benchmark itself crashed, asking for a leader during an election |
| 2 | flips, cold starts | 9 | **three blobs lost**: [damage-in-the-stores.md](damage-in-the-stores.md) |
| 3 | old and empty disks, cold starts | 25 | nothing lost |
| 2, after a fix | | 6 | the farm waited, rightly: the benchmark had made three stores bad |
| 2, after another | | 2 | **the farm stayed down**, on a false alarm of damage |
| 2, after another | | 25 | nothing lost, of 53,136 appends and 3,282 blobs |
| 4 | kills, pauses, old and empty disks, cold starts | 25 | **no leader, for good**: [returning-stores.md](returning-stores.md) |
| 4, after the fix | | 30 | nothing lost, of 26,707 appends and 1,295 blobs |
| 7 | all | 30 | nothing lost, of 38,376 appends and 2,214 blobs |

A seed fixes the kinds of fault only loosely, since the victims include whoever leads. In the last three clean runs, the longest
wait between two appends was 19 s, in rounds that took away the quorum. The longest time until all five were whole was 105 s,
after a flipped bit in a snapshot.
