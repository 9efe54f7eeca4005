# `stores`, `backup` and `restore` passed though a replay's log was gone

**How it showed.** The blob with the build's files that a slim log names was removed. All three commands exited with 0, and the log got 404.

**Found by** an independent check of the operator's tools at 62aec971.

**Cause.** Only the log itself names that blob, so `NamedBlobs` did not know it. A backup got it only from its one listing, and so missed it for a log that a later copy of the ledger named.

**Fix.** All three read the logs of jobs of replays, and want the blobs that those name. In the first case they now all exit with 3; its rerun had to wait for the coordinators to restart after the restore.

**Cost.** `winnow stores` fetches each such log once, and then remembers it as it does archives.

**Test.** `tests/farm/operate/test_lost_blobs.py::test_the_files_that_only_a_slim_log_names_are_missed_too`.
