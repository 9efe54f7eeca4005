# A flood that lost TTL hid a loop that set it anew

**How it showed.** Every switch of `fat-tree:20` decremented the TTL and flooded, but one port's entry set the TTL. That is a true loop. Of 406 such networks with a loop, the check found none in 154.

**Found by.** Its author, while reading the code for other cases.

**Cause.** [The short cut for such a flood](a-flood-that-loses-ttl-ran-out-of-budget.md) follows only the copy with the most TTL at each port, in several searches. A cycle that was split between two searches, or came back with less TTL than the first visit had, was never closed.

**Fix.** If the short cut was taken, some entry set the TTL and no loop was found, the frame is walked again without it. All 400 loops of a second such trial were found. That walk has the usual budget, so on a very large network it may still end too early.

**Test.** `tests/fabric/checking/test_invariants.py::test_a_flood_that_loses_ttl_hides_no_loop_that_sets_it_anew`.

**Cost.** The check of such a flood is as slow as before the short cut if an entry sets the TTL and there is no loop.
