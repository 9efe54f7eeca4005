# An audit of 110 results

**The question.** Is a certified result of the recorded bug, does it come back, and does it pass on the correct build? Earlier audits had found results of another bug, and one that failed on the correct build.

**How.** `bench.found` fuzzed fresh seeds from 88001, 89001 and 89201 on, and Kestrel's 77006 again. Each failure was searched on one core of a busy machine, for at most 90 s, or 180 s beside a store. So half of the results are unfinished, which is the harder case. Each was replayed 10 times with idle time skipped, and 3 times on the correct build. Kestrel and Osprey have all their bugs on, and note which one fired. Heron and Plover have one on at a time, so only the correct build can show a slip there.

| | Searched | Certified | Of another bug | Failed on the correct build |
|---|---|---|---|---|
| Kestrel | 61 | 57 | 0 | 0 |
| Heron | 43 | 35 | | 1 |
| Osprey, on etcd | 12 | 10 | 0 | 0 |
| Plover, on Redis | 9 | 8 | | 0 |

The 15 other searches ran out of time. Of the results, 109 came back 10 times in 10, and one 9 times. They are of 20 bugs, but 24 are of Kestrel's `tenth-move`. Gannet and the third-party controllers were not audited.

**Those that needed explaining.**

- **Heron 88018** ended in another blackhole in 4 of 16 replays on the correct build. [Two moves raced](bugs/two-moves-raced-in-a-result.md). The last 46 results were made after that fix.
- **Kestrel 89203** seemed to be of another bug, since its recording's notes named none and its result's named `damping-expiry`. The recording came back in 3 of 3 replays, and in none of 3 with only that bug off. So the result is right.
- **Five of Heron's** were put down to no bug. Each had only `single-claim` on, and ended in a blackhole, where the benchmark expects two masters. None failed on the correct build.
- **Kestrel 77006** had [once given a result](bugs/a-search-left-out-a-needed-recovery.md) that came back in 0 of 2 replays. That file was not kept, so this is not proved. The seed now gave a failure of `rollback-order`, a race that hangs on a wait, and its search ran out of time again. Its result was the one that came back 9 times in 10. The earlier one was most likely a less reliable form, certified before its rate was known. Such a result now says how low its rate may be.

**What it does not show.** No slip in 67 results only bounds their share at about 4%. And three replays on the correct build miss a race that fails one time in four nearly half of the time.
