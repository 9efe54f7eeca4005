# A fourth hung replay did not count against its certificate

**How it showed.** Two simulated machines each held two replays of one batch. All four were stopped and three were counted, so five hits in nine starts gave a certificate. That is under three in five.

**Found by.** An independent check of replaced tests.

**Cause.** [An earlier fix](a-stuck-task-held-a-search.md) stopped the fourth so that the search would go on, and left it out so that a sure bug would still pass.

**Fix.** Only one machine runs two replays of a batch at a time, so two sick machines hold three at most. Every stopped replay counts. If no other machine is left to take a replay, there can still be a fourth, which is waited for as at 8c64a323.

**Cost.** A batch runs all at once only on four machines, where three were enough. If the fourth is busy, the last replay waits for one of the others to end. A farm of three machines is not affected.

**What else was checked.** A replay that floods counts against its batch, and one that the controller keeps from a verdict is a miss. One that never started, or lacked CPU, room or time, is replaced, and the certificate lists it.

**Test.** `test_three_in_five_of_all_the_replays_that_a_certificate_began_have_hit`. `test_as_many_hung_replays_count_against_a_certificate_as_it_can_bear` again lets no fourth be stopped.
