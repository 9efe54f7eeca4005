# Notes on an unsorted entry vanished

**How it showed.** `winnow assign JOB bob` succeeded for a fresh submission. Once the job had a result, no entry had that owner.

**Found by.** An independent check of the operator's tools.

**Cause.** The note was saved under the entry of the job's violation, which no bug inherits. Only muting was refused there.

**Fix.** Every note is refused there, with advice to wait. To hand notes on would give one ticket to several bugs. The check's script now stops at that refusal, with status 2.

**Test.** `test_a_note_is_refused_for_a_failure_that_will_leave_its_unsorted_entry`.
