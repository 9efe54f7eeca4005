# The webhook's last word on a night looked like a copy of its first

**How it showed.** A late failure took a night from passed to unjudged and back. A receiver that drops copies stayed at unjudged.

**Found by.** An independent check of the farm under network cuts at 3cb07e16.

**Cause.** The `Idempotency-Key` had only the night and the verdict's name.

**Fix.** From a night's second post on, it has that post's number too.

**Test.** `test_a_verdict_that_returns_is_not_posted_as_a_copy_of_its_first_time`.
