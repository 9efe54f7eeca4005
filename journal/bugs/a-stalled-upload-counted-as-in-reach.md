# A worker whose transfers all stalled took the stores to be in reach

**How it showed.** On a path that lost only large packets, as one with a wrong MTU does, no upload ended, but the worker's question whether the stores answer was answered. So it did not [stand back](a-worker-without-the-blobs-kept-taking-tasks.md), and held each task through all the patience of an upload.

**Found by.** An independent check of a fix.

**Cause.** The question and its answer each fitted in one small packet.

**Fix.** The worker sends 16 KiB, and the store sends them back. That touches no disk, so a large file or a busy disk is still waited for.

A path that stalled only after more than that was at first still missed. A larger echo would not do: it must be answered within 3 s, so a slow link would fail it, and a path could stall just beyond it. So once a real transfer has got no answer, the worker rehearses it: it sends as many zeros as that upload had, or fetches as many as that download had, up to 16 MiB. (At first it fetched only one chunk, and so missed a path on which each further chunk cost 15 s. A path that carries over 16 MiB between stalls counts as a slow link.) The store answers each piece with a byte, and the rehearsal fails only after 15 s with no progress. The worker stands back until one succeeds.

An independent check of that fix found that a path which merely closes each connection after a few MB kept its workers out for good, though every download got through. Now a rehearsal goes on over another connection, as a download does.

**Test.** `tests/farm/storage/blobs/test_client.py::test_stores_are_out_of_reach_if_every_transfer_stalls`, `test_or_if_transfers_stall_only_after_100_kb`, `test_or_if_downloads_stall_only_after_a_whole_chunk`, `test_but_not_if_connections_are_closed_after_a_whole_chunk`, and `test_a_link_that_is_only_slow_is_not_taken_for_one_that_stalls`.

**Cost.** While a transfer lasts for over a second, its worker sends and gets 48 KiB more each second. A late stall is noticed only after about 30 s, so it costs the task that met it. Such a worker then does not take even the tasks whose files are small enough for its path. After any outage of the stores, a worker whose transfer failed moves that many bytes once more before it takes a task.
