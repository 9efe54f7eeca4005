# A coordinator missed that the stores had gone back

**How it showed.** All the stores got old disks and took ten new jobs, while one coordinator was paused. That one then gave the status of a job that no store had.

**Found by.** An independent check of the stores at 8c64a323.

**Cause.** A coordinator compared only the ledger's version with the highest that it had seen, and the new jobs had made up the number.

**Fix.** It also remembers the latest append that it has read or written, on its disk too. In each new epoch, and after two seconds with no answer, it reads that append again before it uses any answer. If the append is gone, it refuses all work as before. If compaction may have removed it, 20,000 writes later, the coordinator forgets what it has read and starts afresh.

**Test.** `tests/farm/storage/ledger/test_epochs.py::test_a_coordinator_refuses_stores_that_went_back_and_have_written_as_much_anew`. The script that first showed it speaks plain HTTP, so its farm must now be configured with `--no-tls`.

**Cost.** One more read after each election or silence.
