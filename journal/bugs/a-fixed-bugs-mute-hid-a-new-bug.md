# With `--fail-on new`, the mute of a fixed bug hid a new one

**How it showed.** A muted bug was fixed. A later build had another with the same diagnosis and another trigger. Every run failed, and the night passed.

**Found by.** An independent check of the nights at 9623d6fa.

**Cause.** Such nights never asked what a mute covers, since they overlook an old entry anyway. But they do not overlook one that comes back.

**Fix.** They ask that of each entry that has had a fix.

**Test.** `test_the_mute_of_a_fixed_bug_hides_no_other_trigger_from_a_night_that_wants_only_news`.
