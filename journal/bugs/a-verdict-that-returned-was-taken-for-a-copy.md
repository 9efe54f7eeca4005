# A night's verdict that returned was taken for a copy

**How it showed.** A late failure of a muted bug took a night from passed to unjudged and back. The third post had the `Idempotency-Key` of the first, so a receiver that drops copies stayed at unjudged.

**Found by.** An independent check of the farm under cuts at 3cb07e16.

**Cause.** The key was made of the night and the verdict's name alone.

**Fix.** The night's record lists each verdict before it is posted, and every key but the first has its place in that list.

**Cost.** One more write for each post.

**Test.** `test_a_verdict_that_returns_is_told_under_a_new_key`.
