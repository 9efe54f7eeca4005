# A night and `regress` passed a violation that their own replays had met

**Found by.** An independent check of the nights at 8211b88c.

**How it showed.** A botched fix turned a known bug's log line into a crash. The night passed, if the old bug was muted or in the baseline. `regress` and a night also passed a build that crashed in each replay of a closed bug's original trace.

**Cause.** Both looked only for the bug that was being replayed. Another violation made the check inconclusive, which the old bug's mute excused. The short look at an original overlooked it altogether.

**Fix.** Each violation that a night's replays meet is stored as a fact about that digest. Unless a bug that the build is known to have has the same kind of violation, every night on that digest is unjudged, and names a log that `winnow submit` turns into a bug. If an original meets a violation that no open bug explains, it is checked in full, as by `winnow fixed`.

**Test.** `test_a_muted_bugs_replays_excuse_no_other_crash` and `test_regress_does_not_pass_a_build_that_breaks_otherwise_in_a_closed_bugs_original`, in `tests/cli/farm/test_a_teams_week.py`.

**Cost.** A build that has an unlisted bug which only a variation of some result meets is unjudged until that log is submitted. Violations in replays of upgrades, and of other projects' traces, are not counted, since they may not be this build's. Nor is one that only the recorded target forbids.
