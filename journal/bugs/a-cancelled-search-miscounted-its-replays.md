# A cancelled search's `replays` stayed too low

**Found by** an independent record of clients' requests at 8c64a323. Its status had 0, and its history 11.

**Cause.** Cancelling kept the last saved count. An open job saved a count that it had held back only at its next news.

**Fix.** Cancelling appends to the job's history, which keeps its owner from logging more, and counts the replays there. A count that was held back is saved within 30 s.

**Cost, and what is left.** A cancelled job's `worker_s` can still lack its last 30 s.

**Test.** `test_a_cancelled_search_counts_every_replay_of_its_history`.
