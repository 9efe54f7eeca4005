# Blobs without consensus

## The problem

Until 4488833 every byte of every trace went through five Raft groups of NATS. Tried from outside,
that lost acknowledged traces when two stores came back with old disks (3 of 197, and 32 of 167), left
55 traces on one store while all five called themselves whole, and let a worker's password hide any
blob by publishing a message with the header `Status: 404`.

All three have one root. A replicated log has an *order*, so a replica with an old log can win an
election and cut off the others' tails. Traces need no order. They never change and are named by
their hash, so the union of what the stores hold is always right.

## The options

| | Keeps promise 1 with old disks | Set-up | Our code |
|---|---|---|---|
| NATS streams, as before | only behind guards of our own, which failed | none | most of 4,900 lines |
| SeaweedFS as the default | no: a wiped node was not repaired in 60 s in our first trial, and it took 17 s to come back from two losses | a master quorum and a filer database to run | little |
| MinIO, Garage | not tried: neither comes from PyPI or Debian | | |
| **Plain files on three stores** | yes: nothing is ever taken back | none | 1,270 lines, comments and the bucket included |
| **Any S3 bucket**, through obstore | if the bucket does | the operator's | 130 of those lines |

An existing engine would have been preferred. None that can be installed here mends a wiped node
unasked *and* starts with no set-up, so plain files are the default and the bucket is the choice.

## Side by side

`python -m bench.storage.blobs pace [--bucket]`, 40 s at random moments, 3 MB a trace in the mean and up to
60. The client, five blob servers and SeaweedFS 4.48 shared one idle 8-core virtual machine and its one
disk. Every trace was read back and compared. The first row is three runs of each, alternately.

| | Three synced copies | SeaweedFS, one copy, not synced |
|---|---|---|
| 5.7 GB a minute: median | 0.025-0.027 s | 0.030-0.032 s |
| 99% within | 0.25-0.30 s | 0.16-0.21 s |
| the slowest | 0.55-0.89 s | 0.29-0.69 s |
| 11.4 GB a minute, for 25 s: 99% within | 0.21 s | 0.17 s |
| two stores killed on the way: 99%; the slowest | 0.13; 0.31 s | 0.15; 0.39 s |
| two stores frozen on the way | 1.30; 1.78 s | 1.11; 1.51 s |
| reading, one at a time | 254-347 MB/s | 221-241 MB/s |

The bucket's column flatters it, since it writes a third as much and syncs nothing. Neither is a
bottleneck. These are the blobs alone; the next section has the whole way through a coordinator.

A killed store with 20 GB (6,792 traces) served a trace again after 0.4 to 0.7 s, with the page cache
dropped (`bench.storage.blobs restart`). There is nothing to read at the start: a file gets its name
only when it is whole and synced.

## On separate machines

Five stores on VMs of 3 cores each, with five coordinators on a sixth. Each figure is one run, on `c977cba`.

| | | Command |
|---|---|---|
| 5.8 GB a minute, for a minute, while 100 stand-in workers replay | acknowledged in 0.15 s at the median, **0.68 s at the 99th percentile**, 1.5 s at worst; all 1,494 traces read back | `bench.farm.ingest 6:60 --config` |
| Flat out, straight to the stores | 16.4 GB a minute. Writes to the ledger meanwhile: 36 ms at the median, 477 ms at worst | `bench.storage.bulk fill` |
| The leader is killed with 20 GB, and its page cache dropped | it serves blobs after 0.8 s, and votes after 5.2 s, election included | its log |
| A store with 19 GB is wiped | it votes after 4.5 s, and has all its blobs after 69 s | its log |

On one idle machine, an append to the ledger takes 8 to 10 ms at 2,000 a second (`bench.storage.speed ledger`). A store checks its copy of the ledger
before it votes: 5 s for 500,000 appends of 1 kB, on a busy machine. [Another entry](a-ledger-that-waits.md) compares the design with the one before it.

## Decisions on the way

**Deletion.** The old rule was a clock: a deletion is sent within 30 s of its announcement, and the
same bytes are refused for an hour. A coordinator that is paused at the wrong line breaks that. Now a
copy's name has a generation, a deletion names one generation, and bytes that come again get the next.
A late deletion then has nothing to hit, and nobody is refused. It works unchanged on S3, which has no
conditional delete that we could rely on.

A store that missed a deletion learns of it from the others' tombstones, so stores need no access to
the ledger. That opened a hole: after a restore, the ledger may have forgotten a deletion, and would
take the same bytes as generation 0, for the tombstone to kill. So a store refuses a generation that it
has buried, and the client goes on to the next by itself.

Builds are never deleted. Counting references to a shared build would need a transaction across logs,
and bisection wants the old ones anyway. The cost is a build's size for each night.

**Who repairs.** A coordinator could compare the stores' lists with the ledger. But logs and results
are not in the ledger, coordinators are the farm's busiest processes, and repair would stop whenever the
ledger waits for a quorum. So each store pulls what it lacks.

**Dropping a surplus copy** is the one step that could lose data. Never dropping is safe, but a store
that was added would not relieve the others, and each long absence would cost room for good. A copy is
dropped only on the word of three stores that come earlier in that blob's order, each of which has just
read and synced its own. The first three holders can therefore never drop theirs, whatever each store
believes about who is in the farm.

**Workers do not get the bucket's keys.** S3 has no policy that allows a write only if it matches its
name. Passing blobs through a store costs one more hop, which the table shows to be cheap.

## What failed

- A store that met damage in the middle of an answer cut the connection. With a bucket there is no
  copy to put aside, so the reader tried for ever and called a damaged blob "unavailable". Now the answer
  just ends short, and the first chunk of the next one is read before its status is sent.
- With two frozen stores, the first version asked one more store after each second of silence, and
  sometimes chose the other frozen one: 3.1 s for the slowest put. It now asks two more at once.
- Under load, `winnow stores --wait` did not return within 200 s, so a rolling restart hung. Repair compared 256 lists with five
  calls each, and then rested for twenty times the CPU that the whole process had used meanwhile. So its state was always old, and
  often from the middle of a pass, where a put in flight looks like a lost copy. It now compares 16 lists, counts only that work, and
  says what it lacks once it has seen them all. The test of a rolling upgrade found this.
- A first draft said "not found" when all five stores had said no, in the order of preference. Repair can
  move a copy from a store that is still to be asked to one that has been. That was found by reading, not
  by a run. A second search, from the back, closes it.
