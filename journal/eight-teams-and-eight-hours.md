# Eight teams, eight hours, and a crowd of new clients

Three targets of scale were open. One bottleneck was fixed, and two were measured.

## Statuses during a stampede

While 5,000 clients each submit a trace, a status is to take 1 s. On an open connection it did. [A new client](uploads-that-keep-up.md#a-crowd-of-new-clients) waited far longer, since the newest connection gets the next TLS handshake, and uploads that arrived after it buried it.

A coordinator cannot read a request before its handshake, but it can read the client's first TLS message. A client that brings a trace now offers a further protocol there, by ALPN. All other connections have a line of their own, and each line gets one handshake in a turn, so neither can starve the other.

`python -m bench.farm.stampede --tls` on a quiet machine of 32 cores. The first two rows ran in turns, and the third afterwards, on a host that was short of CPU in its first and last runs.

| | Traces that failed, of 4,992 | 99% of statuses from new clients | The slowest | Their median | 99% of traces were in after |
|---|---|---|---|---|---|
| Before | 9, 0, 0 | 29, 20, 25 s | 32, 20, 40 s | 0.2 to 0.3 s | 80, 66, 69 s |
| Two lines | 0, 1, 1 | 0.81, 0.76, 0.75 s | 0.9, 0.8, 0.8 s | 0.4 to 0.5 s | 68, 70, 74 s |
| **And an upload that has heard nothing for 30 s changes lines** | 0, 0, 0 | **4.6**, 0.91, 0.96 s | 8.8, 4.6, 4.5 s | 0.4 to 0.5 s | 89, 72, 80 s |

The second row meets the target, but now and then an upload still lost every handshake for a minute, and gave up. We chose the third, since a refused trace is worse than a late status. Three runs cannot show that none ever fails. Clients of earlier releases, and `curl`, do not mark their uploads, so a crowd of those is as it was.

## 500 searches on 8,000 workers

`python -m bench.farm.leases --machines 250 --cores 32 --jobs 500 --teams 8` runs the real coordinators in simulated time, where CPU and bytes cost nothing. The farm is full of campaigns when the searches arrive. One seed each, with no history.

| Searches, workers, teams | Median | Slowest | Latest first replay | Replays a search |
|---|---|---|---|---|
| 40, 608, 1 | 17.7 s | 27.9 s | 0.35 s | 89 |
| 500, 8,000, 8 | 15.9 s | 33.9 s | 0.83 s | 89 |

That is 1.22 times, so the rules of scheduling are within the target of 1.25. **A real farm is not:** [it was 1.9 and 2.9 times](a-coordinator-on-many-cores.md#the-burst-on-separate-machines), and was not measured again. So the gap is CPU, of the blob servers first. Of this run's CPU, a quarter was `Search.plan` and 15% the dispatcher's ticks. The run with 180 nights of history was not made.

## Memory over eight hours

`python -m bench.farm.soak` gives one coordinator 396 jobs in each simulated hour, replaces a machine every 200 s, and counts what the coordinator can still reach.

**It is not level.** It rose by 1.0 MB in each of the eight hours, or 2.5 kB a job. 94% of that is the catalog, which keeps every job's latest record in memory, and most of the rest is the list of each bug's failures. Nothing of note grew with replays, workers or time. The simulation has no archiver, no nights and no HTTP, and counts objects and not the process's size.

So 100,000 jobs would take 250 MB in each of a coordinator's processes.

### A quarter of that, and still not level

| Option | For each job | Outcome |
|---|---|---|
| As it was | 2.5 kB | |
| Spill the catalog to a file | none, past its cache | Not built again. [A full disk once corrupted it](bugs/a-full-temporary-disk-broke-a-coordinator.md), and SQLite has no checksums, so a damaged index would give wrong answers |
| Fetch ended jobs from blobs on demand | the indexes, some 0.3 kB | Not built. Every look-up would become a call that can fail, and a failure's place among the bugs rests on all earlier ones |
| Compress an ended job's record, with the first of its kind and state as the dictionary | 2.3 kB | A record of 1,935 bytes takes 170. But it shrank in its place, and SQLite left the pages nearly empty |
| **Compress every record so** | **0.62 kB** | Chosen. It adds 1.7 µs to a write and 0.5 µs to a read |

Each figure is of one run of the soak. It rose by 0.24 to 0.26 MB in each of the eight hours. **That is still not level:** only to forget old jobs would be, and the manual promises to keep them.

A night's runs are no jobs. `soak --night` has one in which every run fails, 27,000 times an hour. In its second hour it grew by 1.1 MB, or 40 bytes a failure, of which half is the index of its packed traces. It was stopped there, since that hour took over ten minutes of CPU.

### With 100,000 jobs of history

`python -m bench.farm.history --nights 256` has 100,096 jobs, nearly all of them failures. Each time is the slowest of three, after an edit that has the bugs summed up anew. The machine was overloaded, and the network is left out.

| | Before, one run | Now, two runs |
|---|---|---|
| The process's size, of which 114 MiB are the program's | 776 MiB | 392 MiB |
| `/v1/bugs` | 27 ms | 32, 37 ms |
| `/v1/jobs`; one night; `/metrics` | 31; 4; 42 ms | 27 to 31; 4; 40 to 45 ms |
| The front page | 97 ms | 95, 138 ms |
| The pages of a bug, of the jobs and of the farm | 38 to 67 ms | 23 to 63 ms |
| `/v1/bugs/BUG`, which lists all its failures | 455 ms | 380, 421 ms |
| **The first list after a start** | 1.1 s | 1.0, 1.1 s |
| **An edit of the bug that has most of the failures** | 1.8 s | 1.8 s |

The first of the two runs compressed only ended jobs, which is all that this history has. The last two rows sum up that one bug from all its failures, and hold up the coordinator's other clients meanwhile. Nothing was done about that.
The start took 46 to 90 s, at loads of 54 to 107 on 32 cores, so it says nothing of either version.
