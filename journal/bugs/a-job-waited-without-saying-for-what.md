# A job could stand still without saying for what

**How it showed.** One search in 27 ended no replay for over 20 s, and others started none for 31 s and 45 s. Their `reason` was empty, so the causes were never found.

**Found by.** A review of the journal at 8c64a323.

**Cause.** A job gave a reason only for the faults that it knew. It gave none while it waited for a free worker, or for a task that hung.

**Fix.** After 30 s a job says that it waits for a free worker, or names the worker whose replay or other task it waits for. A third [hung replay](a-sick-worker-holds-a-search.md) of one batch is now stopped too, since five hits of eight still certify.

**What is left.** The old standstills were not reproduced. A search still waits for a fourth hung replay of one batch, which would fail the certificate if it were stopped. It also waits until a replay has taken three times as long as its like, since a slow one looks the same until then.

Two related suspicions did not hold in the simulation. No worker rests for over two minutes once a shortage of CPU is over. And a search outlasts an hour of a load that spoils its replays without starving them, since spoilt replays no longer use up its limits.

**Test.** `tests/farm/simulation/test_standstills.py`.
