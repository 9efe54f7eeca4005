# A first try on Redis

## The problem

The new search was tuned on etcd, ZooKeeper, Faucet and OVSDB. Nothing showed whether its rules hold for a store that it had never met.

## The method

We wrote [Plover](../targets/plover/README.md), with four mistakes that are well known among users of Redis, and kept it out of all tuning.
Its port to Redis has the framing `opaque`. It has one Redis server and no Sentinel, so the store has no elections.

The fuzzer made 40 runs of up to 60,000 events on `leaf-spine:8`, each with one bug on, with seeds from 31001. We took all 13 failures: 3 of 4 runs with `forgotten-script`,
4 of 4 with `cleared-backlog`, 6 of 16 with `deaf-subscriber` and none of 16 with `endless-lock`. Each had one search at `849a7dcb`, on one core for 300 s, which is a fifteenth of the CPU that the aim allows.
`bench.found` then replayed each result 20 times in real time, five at once on that core. Other programs used the cores for part of the time.

## The figures, as they came

| | |
|---|---|
| Certified | 13 of 13 |
| Good; good with no repeat | 9; 7 |
| Came back too seldom | 3: in 16, 13 and 13 of 20. Two of those repeat |
| Too large | 1, with 47 events |
| Replays that failed on the correct build | 0 of 39 |
| Core-seconds for each search | 145 |

With one bug on at a time, no search could slip to another, so that was not tested.

## What it taught us

**A store on a machine of its own gave false alarms.** Four of the correct build's first six fuzz runs ended in a blackhole. The fuzzer had left Redis down, and only replicas counted towards a majority.

| Option | Why not |
|---|---|
| Excuse the replicas whenever a machine that they call is down | A controller that hangs when its metrics collector is down has a bug, and stored traces of it would no longer fail. From outside, that collector looks like a store. |
| Spare the store from all faults | Its faults find the bugs. |
| **Let `needs` name a process of another group** | The user must say it. |

With `needs = ["redis"]`, eight of eight runs were clean, among them those four seeds.

**A repeat is no cure by itself.** Two results that repeat 18 times still missed in 4 and 7 of 20 replays, so their rounds are not independent tries, or each is very unlikely. We did not find out which.

**The fuzzer did not find `endless-lock`,** which needs a crash between two requests of a replica that has just taken over.
