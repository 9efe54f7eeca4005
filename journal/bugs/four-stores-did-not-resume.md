# Four stores did not resume after two were lost

**How it showed.** Three tests of voters that share one process each timed out once, on a loaded machine. All of them lose two stores, and none kept a log. So we cannot say which of the causes below struck them.

**Found by.** The test suite.

| Guess | What was tried | Result |
|---|---|---|
| A store doubts itself for no reason | 25 runs with random cuts, restarts and delays, which noted each doubt. In about half of them, 2% of the messages arrived up to 12 s late | **A bug.** Six runs had false doubts, all with late messages. One took 35 s to resume, and one had not after 60 s |
| The whole test process stood still for over 3 s | A pause of 3.5 s after the two were lost | **The same timeout.** All four are then in doubt, and [must wait](../../docs/limits.md#stores-that-may-have-gone-back-in-time) |
| The process was short of CPU | Twelve copies that shared a small part of three cores | One took 29.6 s, with no store in doubt. With a fair share, the slowest took 14.9 s |
| Slow syncs blocked the event loop | Blocks of up to 4 s at random moments | None of about 300 runs broke |

**Cause.** A store takes itself for reverted if a peer counts on it in a run of the peer's that it has never heard of. It compared that run only with the heartbeat that had arrived last. But heartbeats travel on several connections, and after a cut TCP still delivers what a dead process had sent. One late heartbeat from before a peer's restart thus put a sound store in doubt. With two stores lost, two such doubts stop the farm until a fifth is back.

**Fix.** A store remembers each run of each peer that it has heard. That is no less strict for a real revert, which takes this memory back too. In 21 more of those random runs no store doubted itself, and the slowest resumed in 10.9 s. No rule of epochs or quorums has changed.

**Why a test's process stands still.** A full garbage collection stops every thread, also the one by which a store sees that it runs. With the suite's modules loaded and no test run yet, one took 0.34 s of CPU, and 1.9 s on busy cores. The voters' fixture now freezes the heap that it finds. No clock, limit or fault has changed. If something else stops the process for over 3 s, the four still rightly wait. We tried hiding such pauses from the voters' clock, and took that out again: it changes a fault test's timing.

**Tests.** `test_the_heap_of_earlier_tests_is_not_collected_while_voters_run`, `test_four_stores_go_on_though_heartbeats_from_before_a_restart_arrive_late`, `test_four_stores_that_all_pause_after_two_were_lost_wait_for_a_fifth`.
