# A night that could count no more situations said that new ones had stopped

**How it showed.** With made-up reports, an independent check had 20,000 new situations in a night's last quarter counted as none.

**Found by.** An independent review of `422eb5c`.

**Cause.** A night counts 40,000 situations at most, and dropped the rest in silence.

**Fix.** A night that has reached the limit says so, counts as still finding, and makes no claims of what never happened. That old builds filled the book had already ended, since no night inherits one.

**Test.** `test_a_night_that_finds_as_much_at_its_end_as_at_its_start_says_so`, `test_what_old_builds_did_leaves_room_for_what_a_new_one_does`.
