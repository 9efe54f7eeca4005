# Every way that a hash could choose

**The problem.** An emulated switch gave one answer for a frame. So [a gNMI route with a good and a bad next hop](a-check-of-fixes-labs-and-mappings.md) was a blackhole or passed, by its ports' numbers, and so did a select group with a bad bucket. A real switch has another hash, and real hosts have many flows.

| Option | Why it lost or won |
|---|---|
| Follow more frames, with other ports | It misses a bucket of small weight, and costs every network. Not built |
| Give each bucket a copy, and blame any copy that is lost | A correct flood loses most of its copies. Not built |
| Follow the worst way, as for routers | A broadcast has a worst way for each host. And any change can make another way the worst, so nothing could be reused. Not built |
| **Give each bucket a copy to find loops and leaks, and then look for choices that lose a host** | It costs nothing where no switch chooses, and keeps the reuse of steps |

A switch now returns its other ways beside the hashed one. A host is *sure* from an arrival if, on each way, some copy is handed to it or to a controller, or goes on to where it is sure. If it is not sure from the start, the frame is walked again with choices that lose it, and that walk is blamed as any other. `hitless` and the diagnosis use the same walks. A real frame, and `follow` in a user's invariant, still take the hashed way.

Within one switch every bucket is tried, and up to 64 combinations of several groups' buckets. So a loss that needs two bad buckets at once, among more, is not seen.

## The cost

`bench.fabric` on a fat tree of 400 switches with 32 hosts, three runs of each in turns, on a busy machine. Times are in ms.

| | Before | Now |
|---|---|---|
| One path for each host: the first check | 24 to 38 | 29 to 34 |
| The same, after a link has failed | 1.05 to 1.29 | 1.07 to 1.15 |
| Flooding a tree: the first check | 293 to 350 | 339 to 418 |
| The same, after a link has failed | 69 to 87 | 64 to 104 |
| A select group on all shortest paths: the first check | 27 to 39 | 217 to 276 |
| The same, after a link has failed | 1.5 to 2.0 | 10.7 to 11.8 |

So a network that spreads all its traffic is about seven times slower to check, since a frame between two pods now enters up to 181 ports and not 5. To share those steps among senders would win some of that back, and was not built.

**What the tests had missed.** The random test of the checker gave all its select groups a weight of 0, so none ever chose. They now do, and its reference tries every combination of choices.

**Tests.** `tests/fabric/checking/test_ways.py`, `test_a_bad_next_hop_among_equal_ones_is_a_blackhole`.
