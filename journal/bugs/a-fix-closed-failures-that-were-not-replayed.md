# A fix closed failures that were never replayed

**Found by** a reading of the known issues at 8c64a323. Only 1,000 packed duplicates were replayed, no spot check was, and with a token that may only read, nothing but the bug's own traces.

**Cause.** The check said what it had left out, and kept its verdict.

**Fix.** It replays them all. If it has no time or no right to, the verdict is inconclusive.

**Cost, and what is left.** Each packed failure takes a job and two replays. A trace that the retention has deleted, or that does not fit the build, is still only named in the verdict.

**Test.** `tests/farm/packs/test_checks_of_fixes.py`, `test_a_token_that_cannot_replay_the_other_failures_is_not_told_that_they_are_fixed`.
