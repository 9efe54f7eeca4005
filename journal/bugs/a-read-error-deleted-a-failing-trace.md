# A passing read error deleted a failing trace

**How it showed.** As a run failed, one file of its bundle gave EIO for half a second. The trace was deleted, the run was made again, and the campaign passed.

**Found by.** An independent review of the design at 8211b88c, and a check that tried it.

**Cause.** A file that could not be read counted as damage, and a failure on a damaged build was deleted.

**Fix.** Only a file that is missing, or has other bytes, proves damage. Without that proof the failure is handed in with a doubt, which replays on other machines settle, and a run with no verdict stays unknown. With it, the trace is not handed in, but stays in the outbox as `.damaged`. The check is also bound to its own run's build, where it could read the next task's.

**Test.** `tests/farm/worker/test_seen_failures.py`, the tests of a build that is damaged or cannot be read back.
