# A trigger that was split off and muted left each later night unjudged

**How it showed.** A night advised splitting off a muted bug's new trigger. The user did, and muted that too. The next night had the same complaint.

**Found by.** An independent check of the nights at 9623d6fa.

**Cause.** Later results still go to the old bug, and only its own mute was asked.

**Fix.** A result is also covered by the mute of an open bug to which a result with its pattern was split off.

**Test.** `test_the_mute_of_a_trigger_that_was_split_off_covers_its_later_results`.
