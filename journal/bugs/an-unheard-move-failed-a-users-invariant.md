# A move during a start failed the user's own invariant on the correct build

**How it showed.** Under a Python invariant that asks whether frames arrive, the result of a restart and a move had no wait between them. Under `blackhole` the same search kept one.

**Found by.** An independent check of the search at 8211b88c.

**Cause.** The wait was kept, and a lost move refused, only if the recorded witness was a lost frame of that host.

**Fix.** [Both now hold for every move and every violation](../one-rule-for-a-fair-test.md). If no settle follows a restart, the wait also covers the time that the controller took to start.

The old rule also let a result keep an unfair move of *another* host than the hurt one. That result hits by its true bug, and fails the correct build by the other move. This may be how a few results of Heron failed there, which were not kept. It was not shown.

**Test.** `test_the_calm_is_kept_whichever_host_moves_and_whatever_the_harm` in `tests/replay/test_calm.py`, and `tests/bench/test_fair_hits.py`.
