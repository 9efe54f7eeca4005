# A bug that came one time in three was certified as "5 of 5"

**How it showed.** A toy crashed in one replay of three, and dropped its switches in the others. Those were inconclusive and were replaced, so five hits in fifteen made a certificate of 5 of 5, with a rate of 12 of 12.

**Found by.** An independent review of `422eb5c`.

**Cause.** A hit always counted, while a replay with no violation counted only if it had been judged. That is fair when the machine is to blame, and not when the controller is.

**Fix.** A replay that the controller kept from a verdict is a miss, in a batch and in the rate of every trace that has hit. A farm shares that code. A replay that flooded has no log, so it is replaced, but three in five must
have hit with it counted, and the story tells of it. An unprovoked election on a crowded machine voided only misses, and now keeps a hit out of a batch too.

**Test.** `test_a_bug_that_comes_one_time_in_three_is_not_certified_as_five_of_five` in `tests/minimize/test_certified_rate.py`, and the test of floods in `test_outages.py`.

**Cost.** A bug whose controller often spins, or holds elections by itself, is certified less often.
