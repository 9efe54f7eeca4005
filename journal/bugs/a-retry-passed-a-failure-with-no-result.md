# A retry passed a build whose failures had got no result

**Found by.** An independent check of the nights at 8211b88c.

**How it showed.** A night failed for a rare crash whose searches all ended with no result. A second night on that build passed.

**Cause.** Unsorted failures counted only in the night that had found them.

**Fix.** They count in every night of their digest, unless a stall of their machine or skipped time may be to blame.

**Test.** `test_a_failure_with_no_result_counts_in_each_night_of_its_own_build`.

**Cost.** To accept such a failure, a user has to split it off and mute it.
