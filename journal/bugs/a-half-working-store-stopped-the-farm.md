# One half-working store stopped the farm

**How it showed.** Five healthy stores took no work until the sixth was killed, in three ways. The leader lost packets above 1,400 bytes. After a power cut, one disk took 0.1 s for each read.
After another, the disk with one unacknowledged write more than the others was full.

**Found by.** An independent check of the stores at 8c64a323.

**Cause.** A store was judged by whether it answered. Heartbeats and empty batches are small, so the leader stayed confirmed. And an epoch began with every store that answered, and waited for each.

**Fix.** A follower reports a leader that leaves its calls unanswered or commits nothing. If three do, the others start an epoch without it. An epoch takes no store that it does not need, if that is
still reading its ledger, cannot write, or is still at a step of an earlier try. A store whose try has failed lets the others try first. The rule for which groups may go on is unchanged, and the model already lets any of them do so.

**Cost.** After a power cut, a store that needs 3 s longer than five others to check its ledger is left behind. If it alone had a write, of which nobody was told, it sets that ledger aside.

**Test.** `tests/farm/storage/ledger/test_half_working.py`. The three cases that showed it, with `--no-tls` added to their `configure`, now take a trace after 14, 7 and 5 s.
