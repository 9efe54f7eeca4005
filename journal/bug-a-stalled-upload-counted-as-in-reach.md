# A worker whose transfers all stalled took the stores to be in reach

**How it showed.** On a path that lost only large packets, as one with a wrong MTU does, no upload ended, but the worker's question whether the stores answer was answered. So it did not [stand back](bug-a-worker-without-the-blobs-kept-taking-tasks.md), and held each task through all the patience of an upload.

**Found by.** An independent check of a fix.

**Cause.** The question and its answer each fitted in one small packet.

**Fix.** The worker sends 16 KiB, and the store sends them back. That touches no disk, so a large file or a busy disk is still waited for.

**Still open.** A path that stalls only after more than that is not noticed, and its worker's tasks fail as before. A larger probe was considered and not built: it must be answered within 3 s beside the transfer that it doubts, so on a slow link the worker would drop sound work, and a path could still stall just beyond it.

**Test.** `tests/farm/blobs/test_client.py::test_stores_are_out_of_reach_if_every_transfer_stalls`. `test_or_if_transfers_stall_only_after_100_kb` is expected to fail.

**Cost.** While a transfer lasts for over a second, its worker sends and gets 48 KiB more each second.
