# `--reclaim` took blobs that had been promised, and left junk that had not

**How it showed.** In three ways. On a farm that had lost its ledger, two runs took all ten acknowledged traces off the stores. A log or a build that was saved again just as it was deleted became `LOST`. And junk that began like a pack, or lay in a bucket, could never be removed.

**Found by.** The project's own journal knew all three. An independent check at 8211b88c showed the first on a real farm.

**Cause.** The command took "this ledger does not mention it" for "nobody was promised it", with special rules for the cases that had been noticed: packs, buckets and restores.

**Fix.** Three proofs replace those rules: an inventory of what was there before this ledger, the farm's id on each object of a bucket, and a mark on each copy that any later save ends. [The decision](../deleting-only-on-proof.md) has the argument.

A restore also left out a slim log's shared files if those had once been reclaimed, and were saved again later. It chose what to skip before it had read the logs, and now reads them first.

**Test.** `tests/farm/operate/test_reclaim.py`: `test_a_blob_that_a_lost_ledger_acknowledged_stays`, `test_a_log_that_a_worker_saves_again_as_it_is_reclaimed_keeps_its_copies`, `test_a_restore_brings_the_files_of_a_slim_log_that_were_once_reclaimed`, and the first test, whose junk now includes a pack.

**Cost.** Each coordinator lists the blobs once after an upgrade or a restore. Junk from before then stays for good. Each run asks every store about each unclaimed blob.
