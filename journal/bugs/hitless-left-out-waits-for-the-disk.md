# `hitless` left out waits for the disk

**How it showed.** An outage of 1 s passed a limit of 0.3 s.

**Found by.** The fix of [an outage spent on a store](hitless-missed-an-outage-spent-on-a-store.md), which left it open.

**Cause.** A thread that waits for the disk is neither idle nor on a core, so the outage's clock stood still.

**Fix.** That time is added to the time of relaying. If it takes an outage over the limit, the run has no verdict, since the disk is the machine's.

**Test.** `test_an_outage_that_is_spent_waiting_for_the_disk_does_not_pass`.
