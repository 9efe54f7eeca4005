# A night passed the bug that its own replays had left open

**Found by** an independent check of nights at 8c64a323. Another bug cut every replay of one failure short.

**Cause.** The command listed the bugs once, before its checks split any.

**Fix.** It lists them again until none is left to replay. The farm would call such a bug undecided anyway.

**Test.** `test_a_night_replays_the_bug_that_its_own_check_has_left_open`.
