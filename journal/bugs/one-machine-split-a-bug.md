# The check of a fix split a failure off on one machine's word

**How it showed.** One machine that invented hits made a new open bug of a fixed bug's other failures.

**Found by.** An independent reading of the code.

**Cause.** Only the replays of a bug's main traces asked for a second witness.

**Fix.** These ask too. A hit that no other machine bears out leaves the check inconclusive, and so does one for which there was no time to ask.

**Cost, and what is left.** Up to 33 more replays for each failure that only one machine has reproduced.

**Test.** `test_a_fix_sets_no_failure_apart_on_one_machines_word`.
