# An overload costs only time

## The problem

500 searches on 8,000 stand-in workers never finished with six stores: [5 were done in 90 s](../scheduling-by-machine.md). The cause was not known, and 18 further stores were added.

`python -m bench.storage.overload` shows the same on four cores. Six real blob servers share one core, with TLS. Each machine has 32 workers, which save a log and read it back after every sleep, and now and then fetch a trace.
So 42 machines are the target's load for each core of a store. With 100 machines, **no task at all was finished in 40 s**, and all 3,200 were dropped.

## Why

`perf` gave half of the servers' time to TLS handshakes. One costs the server 3.5 ms here, which is more than saving a log does. Five things made more of them the slower the stores were:

| What | Why it fed the overload |
|---|---|
| uvloop accepts one connection in each turn of its loop | A busy loop makes a few turns a second. Of 100 waiting connections it accepted 9 in ten turns, where asyncio accepts all |
| A connection had 3 s, its handshake included | The server made the handshake after the caller had left |
| After 1 s a call went to further stores, and those that lost were cancelled | That doubled the copies, and a cancelled call closes its connection |
| A machine began four further transfers every 3 s | The queues grew until every call met its limit of 15 s |
| A machine with a slow transfer sent echoes, each on a new connection. After 6 s without one, it dropped all its tasks | Finished replays were thrown away and made again |

## What was changed

The rule is that a caller asks less, and waits longer, while *most* stores are slow. A few frozen stores are still passed over after 1 s.
Each row adds to those above it. The figures are tasks a second in each 10 s from a cold start, and tasks that failed or were dropped. Each is one run, on a crowded machine.

| | 42 machines | Failed, dropped | 100 machines | Failed, dropped |
|---|---|---|---|---|
| Before | 0, 2, 11 | 54, 1,408 | 0, 0, 0, 0 | 8, 3,200 |
| A server accepts 16 connections in a turn | 0, 4, 31 | 9, 1,312 | | |
| A handshake may take as long as an answer. Waits grow with the usual answer's time | 0, 23, 40 | 0, 800 | 0, 0, 0 | 0, 3,200 |
| A late echo goes on, and is not sent again. One transfer at a time *to each store* (dropped again) | 0, 35, 62 | 0, 0 | 0, 0, 1, 13 | 298, 224 |
| A store that is late with one call is not asked to help out with another | | | 0, 0, 8, 22 | 187, 704 |
| One transfer at a time *for the machine*, until the stores have been quick | | | 0, 6, 39, 64 | 0, 1,408 |

The first three rows had one process for all machines, which was itself full. The others had three.

`test_overload.py` then found two more faults in simulated time. One lucky answer let a machine go back to four transfers, so it now takes three in a row. And a machine sent echoes for as long as any transfer was under way, which made a third of all calls.

With those, and [fewer comparisons for repair](../a-coordinator-on-many-cores.md), 42 machines gave 10, 64 and 72 tasks a second, and none failed or was dropped.
100 machines gave 0, 22, 53 and 70. Half of their tasks were still dropped once, and 2 of 8 users' traces were refused, so a cold start at 2.4 times the target's load is not free.

## What failed, and wrong guesses

- **That the certificate's key made handshakes dear.** A certificate on P-256 changed nothing, since it had that curve already. This machine's OpenSSL is set to prefer P-384 for the key exchange. With X25519 a handshake takes 0.5 ms.
  That setting is the operator's, so Winnow leaves it alone.
- **A turn for each store.** The wait for that turn counted towards the call's own limits, so calls failed that had never been sent.
- **Letting the server read only four chunks at once,** to keep its loop quick. Uploads had no such limit, so downloads starved: one was served in 30 s.
