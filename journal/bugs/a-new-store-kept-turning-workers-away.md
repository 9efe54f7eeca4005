# A new store kept turning workers away

**How it showed.** A worker's upload found no quorum just after three stores had been started: they had not yet read which machines are revoked.

**Found by.** The test suite, once.

**Cause.** By reading: a store chose a voter at random, and paused after each failure. With half of the voters out of reach, it could draw those again and again.

**Fix.** It tries every voter once before it pauses.

**Test.** `test_three_old_machines_that_come_back_together_count_as_no_copies`, unchanged. It shows the bug only by chance.
