# A retention of -1 days deleted every trace

**How it showed.** An operator who wrote `"retention_days": -1`, which many tools read as "for ever", lost every trace after an hour.

**Found by.** An independent check of the operator's tools.

**Cause.** The number had no bound, and was only raised to an hour.

**Fix.** A configuration whose retention is not above 0 is refused, and the message says how to keep every trace.

**Test.** `test_a_retention_that_may_be_meant_as_for_ever_is_refused`.

**Cost.** A coordinator with a retention of 0 no longer starts. Write 0.04 for an hour.
