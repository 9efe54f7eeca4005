# A worker that had missed an upgrade still got tasks

**How it showed.** A worker of `83f1922` in an upgraded farm was listed like the others. It passed a campaign whose controller had run away with the memory, which a new worker fails.

**Found by.** An independent check of the operator's tools.

**Cause.** Workers had come to judge and answer otherwise, but the number of their protocol had not been raised.

**Fix.** The number is 3.

**Test.** `test_so_is_a_worker_that_still_makes_a_doubtful_run_again_until_it_passes`.

**Cost.** After this upgrade, jobs wait until three workers' machines have been upgraded too.
