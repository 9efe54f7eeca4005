# Uploads that keep up

## The problem

At 984b4db8, on 600 workers with 40 searches under way, one client sent 2 GB of traces a minute. 99% were acknowledged within 27 to 86 s, and the aim is 1 s. The client's machine and the stores were far from full.

`python -m bench.farm.burst --tls --ingest 2` had hidden that in two ways: it sent through 16 clients, and its traces had one switch. With one client and 400 switches it shows the same, on one machine of 32 cores.

**The cause is that one interpreter is full.** An upload of 1.9 MB cost a coordinator 40 ms, so 2 GB a minute took 0.7 of a core, and a client kept to one coordinator. That same process was already full with its third of the searches.
On the 600 workers it took 55 to 65 ms an upload, and ran at 88 to 98% of a core while the other five ran at 35 to 60%.
Of those 40 ms, 16 went to checking the trace's cover. That takes 7 ms, mostly for the topology, and the hook that bounds its time doubles it.

## The options

40 searches on 608 stand-in workers, with six stores, three coordinators and TLS. Each cell has three runs, taken in turns with another row's: the first with the last, and the middle two with each other, on a host that was at times short of CPU. All but the first row have the stores' changes below.

| | 99% of uploads | Median upload | The 40 were in after | Slowest search |
|---|---|---|---|---|
| Before | 5.8, 4.4, 5.7 s | 3.5, 2.3, 1.6 s | 3.3, 2.4, 2.2 s | 28.0, 27.4, 24.7 s |
| A client that spreads its uploads | 1.8, 0.83, 1.1 s | 0.78, 0.18, 0.18 s | 3.5, 1.7, 1.6 s | 32.1, 23.9, 24.4 s |
| Uploads in a process of their own, and the jobs in one other | 0.70, 0.73, 1.3 s | 0.15, 0.19, 0.32 s | 1.9, 1.9, 3.0 s | 22.1, 24.7, 24.8 s |
| **Further processes for the jobs, and a client that spreads its uploads** | 0.48, 0.50, 0.62 s | 0.14, 0.12, 0.12 s | 1.9, 1.8, 1.9 s | 18.6, 20.3, 19.8 s |

[The further processes](a-coordinator-on-many-cores.md) cost CPU: 27 to 29 ms for each replay, against 16 to 20. They came with two changes that make the first design simpler:

- No further process serves clients, so none shares a socket. The first process does that alone, and a client spreads its uploads over the coordinators.
- There is one further process even on a single core, since the kernel shares a core more fairly than an event loop does.

The hash of a topology that has passed its check is now remembered. That helps only when traces share a topology, as a night's do, and as all of this benchmark's do.

## 10 GB a minute is not held within 1 s

Beside the same searches, 99% were acknowledged within 14.0, 7.7 and 5.0 s with three coordinators, on a host that was short of CPU, and within 4.1, 1.9 and 1.2 s with six.
A first process spends 17 s on a GB, so that rate fills three. Its profile is flat: 37% in the interpreter, 23% in TLS and hashes, 18% in copying and allocating, and 11% in the kernel.
Remembering the targets that have passed, and hashing a trace once and not twice, would gain about 12% together, and were not built. The larger step is for a client to send its bytes to the stores itself, or for one store to pass them on.

## A crowd of new clients

`python -m bench.farm.stampede --tls` has 4,992 clients each submit 0.5 MB at once to three coordinators. Nine in ten were refused at once, since a client took a handshake that was 3.6 s late for a farm that is down.

| On four cores, with 1,500 clients and one coordinator; one run each | Traces that failed | 90% of statuses from new clients |
|---|---|---|
| Before | 1,260 | failed |
| A late handshake is waited for, and `Retry-After` spreads the returns | 1,252 | 61 s |
| **And the newest connection goes first, and none that has hung up** | 0 | 0.93 s |

So patience alone gained nothing. The kernel's queue held 2,048 connections, whose handshakes took longer than any client waits, so the coordinator made nearly all of them for nobody. `Retry-After` was not measured by itself.

| On 32 cores, three runs in turns | Before | After |
|---|---|---|
| Traces that failed | 4,493; 4,476; 4,515 | **6**; 0; 0 |
| 99% were in after | never | 78, 71, 67 s |
| 99% of statuses on open connections | 0.19, 0.22, 0.25 s | 0.43, 0.38, 0.40 s |
| Statuses from new clients | a fifth failed | none failed; 90% within 4.3 s, and 99% within **16, 16 and 12 s** |

A new client still competes with the crowd for handshakes, and one may lose for a whole minute. This machine's OpenSSL prefers P-384, with which a handshake costs the server 3.5 ms. That setting is the operator's.
The cost is that a command now takes a minute to give up on frozen coordinators with TLS, as it already did without.

## What the stores spend

`python -m bench.farm.costs --tls`, with 2 GB a minute for 12 s, three runs in turns. `perf` gave 44% of the blob servers' time to the interpreter, and 15% to TLS and hashes, so it was not the bytes.

The ledgers add 19 to 20 s, in five rounds for each upload, which were left as they are. They share rounds as the traffic grows.

| CPU-seconds for a GB | Before | After |
|---|---|---|
| Blob servers | 41.9, 37.2, 36.7 | 27.5, 26.7, 26.8 |
| Coordinators | 22.2, 20.5, 20.2 | 17.6, 16.9, 16.6 |

Every upload changes a listing, so each store compared all 16 with five others every two seconds. A store that is whole now puts that off by 20 s while uploads keep coming, each of which has its three copies already.
Much of the rest does not grow with the traffic: each store reads its copies back in up to a twentieth of a core, which at this rate is up to 9 s for a GB. That is how damage is found, and it stays.

An idle farm's cost is flat in a profile. It is some 200 small messages a second, by which nodes find out who has failed. Coordinators now ask a store that serves twice a second and not four times, and stores probe healthy routes half as often. No limit on a silence has changed.
**That gained little:** 0.73, 0.82 and 0.81 cores, against 0.92, 0.82 and 0.82 at another time on the same host. What is left is mostly the voters' heartbeats, and fewer of those would leave less slack.

**uvloop in the ledger's process was tried again, and dropped again.** With it and the slower reports, the idle ledgers took 0.28 to 0.32 cores against 0.38 to 0.42. But a store redials its own NATS server, and under uvloop [nats-py's writer can die unnoticed](where-recovery-went-slow.md).

## A lost zone

A store that had failed was passed over for 10 s, and then cost the next transfer of each machine another second. It is now tried with an echo every 5 s, and stays passed over until it answers. The gain has not been measured.

## The list of bugs

`/v1/bugs` and the front page decoded every recent campaign, which blocked a coordinator for 1.8 s with 100,000 of them. The catalog now notes which campaigns count alike, and the tally decodes one of each kind. With 100,000 cancelled campaigns it takes 35 ms. Campaigns that each fail with a last line of their own still cost as before.
