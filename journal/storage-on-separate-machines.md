# The stores on separate machines

*This is about the storage of commit 4488833 and before. [It has been replaced](a-ledger-that-waits.md).*

Until now all stores had shared one disk, and none had held more than 5.4 GB. Here each had a VM of its own: 3 cores, 12 GiB,
25 GB free, synced writes at 900 MB/s. Six coordinators shared an 8-core VM, and the clients had two more. The round trip
was 3 ms. All traffic went through tunnels that use the VMs' own cores, about as much of them as NATS does, and such VMs
differ in speed by up to a factor of two. There was no TLS. Each figure is one run.

It showed four faults that one machine had hidden. None of them lost data.

## Stores as large as the disks allow

`python -m bench.storage.bulk fill CONFIG/coordinator.json IDS --gigabytes N` fills them. `bench.storage.probe --put-pause S`
is the load, and `winnow stores --wait` the clock. Page caches were dropped before each restart, though not the host's.

| | Held | Whole after | Meanwhile |
|---|---|---|---|
| One store stopped and started | 19 GB | 14 s | puts at 13 MB/s, for this row and the next two |
| One killed | 19 GB | 18 s, 11 of them reading blocks | |
| One wiped | 19 GB | 90 s | no append failed; 99% within 71 ms, the slowest 247 |
| One wiped | 23 GB, into the reserve | 128 s | a put every half second; the slowest append 230 ms |
| All five killed | 21 GB; 24 GB | 25 s; 32 s | |
| A bit flipped in an old block, and the store killed | 24 GB, 1.1 GiB free | 94 s | it dropped the damaged quarter to make room for the new copy |

After each of the two refills and after the flip, `bulk read --only STORE` got all 6,376 blobs of the fill from that store alone.

A server took up to 1.0 GiB in the fill, and 4.3 and 3.3 GiB in the refills. A launcher took 183 MiB at most. The scrub read
8 MB/s in a five-second sample; no whole pass was timed.

**Full.** A large file took the rest of all five disks. Each store stopped its server, and `winnow submit` was refused in 0.9 s,
with the reason. Once the file was deleted they came back with no other help; the one whose log was read took 10 s.

**What will not scale** is the start after a crash. NATS reads every block of a stream that was written to since its last
index, and all four shelves always are. At 1 TB that is ten minutes on these disks, with the farm down if all five crashed. Shelves
that are sealed once they reach some size should avoid it. That was not built.

### Fault 1: a refill onto a slow disk was taken for a hang

These disks are quick, so one was capped at 120 MiB/s, and wiped while 31 MB/s of blobs came in. After 37 s its launcher stopped
the server: "its replica of ledger is stuck". With 5 GB that only cost time. A larger store would have been restarted every minute or so.

The first guess was that only the server's report was late, and the first fix looked at the age of the stream's own newest
block. Watching the files showed more. The refill backs up into the route that the streams share, so the server answered nothing
for a minute, *and* the ledger's replica got a message only every half minute. That fix passed its run by luck.

Now a server that does not answer is left alone while it writes to any stream. A stream that gets nothing for five minutes is still
stuck, so ingest cannot hide a real hang for ever (`tests/farm/storage/ledger/test_watch.py`).

| With the cap | Held at the wipe | Puts | Whole after | Restarts |
|---|---|---|---|---|
| before | 5 GB | 31 MB/s | 92 s | 1 |
| first fix | 9.5 GB | 31 MB/s | 153 s | 0 |
| as it is | about 15 GB | about 15 MB/s | 161 s | 0 |

In the last run the probe's own reading back was cut off by a time limit. The 5 GB that were filled first came back from the refilled
store alone. A disk that is slower than the ingest can never catch up, and that was not tried.

## A second group

`python -m bench.farm.ingest RATE:SECONDS --config CONFIG --processes 6`, through the HTTP API, with 100 stand-in workers
at the traces' jobs. Every trace is fetched back. The waits are for the acknowledgement: median, 99th percentile, worst.

| | One group | Two groups |
|---|---|---|
| Flat out (`40:5` to `40:8`), GB a minute | 6.6 (before fault 2 was mended), 8.0 | **11.8** |
| `2:60` | 0.25, 0.86, 1.7 s | not run by itself; see the two runs below |
| `6:60` | 0.57, **2.8**, 5.5 s; 0.66, **3.3**, 5.6 s; 0.59, **3.8**, 5.3 s; and before fault 2 was mended 0.81, **4.5**, 9.8 s | 0.27, **1.3**, 2.4 s |

So one group of these VMs keeps up with the burst, and misses the 2 s. Two groups met it, in one run. The stores were the limit, through their
cores and not their disks, so no disk was capped. Flat out, a store of the first group was idle a tenth to a third of the time, and
no coordinator used more than about half a core. The gain is short of double. Blobs are split evenly, and the first group was nearly
out of cores when the second had a third of its time to spare.

**Added while running**, at 2 GB a minute for 100 s: the coordinators were restarted in turn with the new file, and then the
new stores started. The waits were 0.24, 0.75 and 1.3 s. The guide used to say to start the stores first and pause ingest. The other
order needs no pause, since nothing can be put in a group that is not running. Over the two runs in the table, the first group grew by
5.5 GiB and the second by 5.3.

**Two of its machines destroyed**, each the leader of a shelf, at 2 GB a minute: the waits were 0.18, 4.3 and 6.0 s. With those two still gone,
all 4,319 traces of these runs were read back, 1,915 of them from the second group. Two new machines were whole 46 s after they started.

### Fault 2: leaders bunch up

After a restart of all five, one store led all five streams. It sent every byte four times, and nothing would ever have moved them.

| Who leads (`bulk fill --processes 6`) | GB a minute | Appends meanwhile, median |
|---|---|---|
| one store leads all | 5.3, 5.5 | 141, 166 ms |
| one stream to a store | 8.7, 8.8, 7.6 | 95, 76, 75 ms |

Both rows had `GOMEMLIMIT=4GiB`, on the guess that the servers were busy collecting garbage at 1 GiB. It made no difference that could be
seen, and was dropped. The rows differ in more than their leaders: the first had 17 GB stored, and the second began empty. Fills with
other arrangements gave 5.3 to 7.8 GB a minute, and quicker appends, of 11 to 41 ms. So spreading helps ingest, but it does not shield
the ledger from a group that is flat out.

Launchers now hand shelves over until no store leads two streams (`launcher/balance.py`). The ledger is never moved.

### Fault 3: a second group gave no more room

This one came from reading the code, while planning how to fit the runs on the disks. Half of all blobs went on going to the first group. When
that was full the farm refused everything, however empty the second was. And workers, who are not part of the roll call, did not know
of a full group at all: they would have filled its reserve until its servers stopped.

Now a full group is passed over, coordinators tell the workers which those are, and the ledger may use half of the first group's reserve
(`tests/farm/storage/access/test_placement.py`). The full farm above got a second group, all five on one spare VM. It accepted traces again as soon as those were
serving, and all 74 of a short run went there.

A read used to search the groups one after another, so a silent group would have held up the blobs of the others. It now asks all at once.

## 600 workers fetch 40 traces

`python -m bench.storage.crowd CONFIG --workers 300 --processes 6 --seed S --start-at T` on each of two 8-core VMs, against one
group. That is 1.9 GB. The ledger's figures come from `bench.storage.probe` on a third VM, where an append otherwise takes 10 ms.
Reads were already spread over all five stores.

| Stores' links | Fetch: medians of the two VMs | Slowest fetch | Slowest append | Bytes sent, over those needed |
|---|---|---|---|---|
| not capped, before | 1.8 and 3.5 s | 4.5 s | 0.16 s | not measured cleanly |
| not capped, after | 1.6 and 2.0 s; 1.7 and 2.5 s | 3.2 s; 4.2 s | 0.19 s; 0.17 s | |
| 1 Gbit/s, before | 4.0 and 4.2 s; 3.9 and 4.3 s | 6.2 s; 5.6 s | 1.1 s; **4.5 s** | 1.6 |
| 1 Gbit/s, after | 3.0 and 3.0 s; 2.6 and 3.6 s | 4.3 s; 4.5 s | **1.8 s**; 0.9 s | 1.15 |

No append failed. At 1 Gbit/s the five links need 3 s for these bytes, and the ledger's packets wait in the same queues. Only workers that
fetch from each other could do much better.

With all 600 on one VM, the slowest fetch took 9 s and an append from that VM 2.6 s. That looked like a stalled ledger, and was the
clients' own machine: appends from the two crowded VMs took up to 1.8 s while those from the third took 0.17.

### Fault 4: slow answers were asked for again

A read that had no answer after a second went to another store as well, and so on every second. That is right for a frozen store. In a crowd every
answer is slow, and the stores sent 60% more than was needed. Never asking again (a wait of 9 s) ended the waste, but a frozen store would
cost that much. Now a store that is in the middle of sending gets four seconds, and a silent one still gets one.
