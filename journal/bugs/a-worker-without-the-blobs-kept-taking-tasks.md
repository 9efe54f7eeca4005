# A worker that had lost only the blobs kept taking tasks

**How it showed.** Two workers were cut off from the stores' blob port, and still reached the bus. On a small farm a job stood still for 25 s, against 6 s when the two were killed. In the simulation, with replays of 7 s, one stood still for over 30 s.

**Found by.** An independent check of the running farm.

**Cause.** Such a worker tried each upload for 25 s and each download for 6 s, failed the task, and took the next. No coordinator saw a loss, so the jobs that had waited longest did not go first, while each job whose task had failed did.

**Fix.** When a call for a blob is slow or fails, `worker/reach.py` asks whether three stores answer at all. While they do not, the worker takes no task, and after about 10 s it drops the one that it has. Its coordinator counts that as a loss, once.

**Test.** `test_a_job_resumes_within_30_s_when_two_workers_lose_only_the_blobs`, `test_a_worker_that_loses_the_blobs_counts_once_as_a_loss`, and the plot `cut-workers-from-the-blobs`.

**Cost.** While a transfer lasts for over a second, its worker makes [three small requests](a-stalled-upload-counted-as-in-reach.md) a second. If three blob servers are silent for over 10 s while the ledger works, the replays that end meanwhile are made again. They used to be kept for 20 s.
