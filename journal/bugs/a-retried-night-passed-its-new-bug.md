# A retried night with `--fail-on new` passed the bug that its first try had found

**How it showed.** The command found a bug, and was killed. It was run again after midnight, so its key was another, and it started a second night. That met the bug too, and passed. So no command ever failed for it.

**Found by.** An independent check of the nights at 6ab5cabb.

**Cause.** A bug was new only if it was first seen after the night's own start.

**Fix.** A night that was still under way at that moment has told nobody of its bugs. So what was first seen since that night's start is new too, unless a third has run its course since.

**Cost, and what is left.** Two nights of one project that overlap can both fail for one new bug. If the first night ends before the retry begins, its verdict is on the farm and has gone to the webhook, and the bug is no longer new. The farm does not note whether a command has read that verdict. To count a bug as new until one has would fail every night of a team that starts its nights through the API and listens to the webhook, so it was not built. A CI job that may be retried should give its own `--key`.

**Test.** `test_a_bug_is_new_to_a_night_that_began_while_the_one_that_found_it_was_under_way`.

**Later.** [A stored baseline](../facts-and-not-history.md#what-is-new) replaced this rule, and ended what was left.
