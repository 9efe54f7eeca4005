# Closed bugs reopened though the fix was still there

**Found by.** An independent check of the nights at 8211b88c, and a review of the design.

**How it showed.** A bug came back when an ended night's command was repeated for its JUnit file, when an older release or the same digest under another label failed, and when a look-alike that a user had split off failed again.

**Cause.** A repeated command was taken for a rollback. A build's age was that of its digest and label together, and any build that the farm first saw after a fix was taken to have it. A user's split did not take later results with it.

**Fix.** A repeated command changes no bug. A build is its digest. A bug comes back only in a build that is [known to follow its fix](../facts-about-builds.md#the-order-of-builds), and is otherwise said to be possibly back. A split that takes all the results of a trigger takes the trigger.

**Test.** `test_a_repeated_command_takes_no_fix_back`, `test_only_a_build_that_is_known_to_follow_the_fix_reopens_a_bug`, `test_an_old_trace_or_an_old_build_cannot_reopen_a_fixed_bug` and `test_a_look_alike_that_a_user_has_split_off_and_muted_does_not_reopen_the_first`.

An independent check of this fix found that `winnow fixed --current` no longer reopened a bug that it had reproduced, and that a rollback made earlier failures of its build count as returns. Both are mended: `test_a_bug_is_back_if_a_check_finds_it_in_a_build_that_is_called_current` and `test_a_rollback_brings_a_bug_back_once_and_leaves_its_past_alone`.

**Cost.** A rollback needs a night with a new key. A true return that only a campaign or a trace has shown, in a build that is labelled by its commit, reopens the bug at the next night.
