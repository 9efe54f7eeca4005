# An export aimed at another replica than its result

**How it showed.** The result killed replica 2. Its export killed replica 1, and passed on the buggy build.

**Found by.** An independent check of the search at 8c64a323.

**Cause.** The first backup that the export met was called "backup", which a scenario takes for the lowest.

**Fix.** A backup gets the name that finds it again, or keeps its number. Rounds rotate the backups, as a replay does.

**Cost.** With over three replicas, a middle backup keeps its number, which may be the master's in another run.

**Test.** `test_each_backup_is_exported_under_the_name_that_finds_it_again`. Two tests in `tests/replay/test_leadership.py` had expected the wrong name.

`test_a_replay_has_each_election_won_as_it_was_and_exports_that` had expected "backup" whichever backup won. It now expects the name of the winner.
