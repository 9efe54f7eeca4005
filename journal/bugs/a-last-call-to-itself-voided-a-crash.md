# A replica's last call to itself voided its crash

**How it showed.** Now and then a crash had no verdict, since its replica seemed to have been refused by another's port.

**Found by.** The test suite, under load.

**Cause.** Winnow heard of the call only when the caller had died, and then found that fixed port open on the other machines alone.

**Fix.** A call to a process's own declared port is never taken for one that Winnow has refused.

**Test.** `test_a_crash_counts_though_the_replicas_last_call_to_itself_is_heard_late`.
