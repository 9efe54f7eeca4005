# A search that certifies nothing may hand over no trace, though it had a hit

**This bug is open.**

**How it showed.** In the simulation, a job ended as `not-certified` with a logged hit in its history, and no uncertified trace. That was so for 3 of 168 jobs that had a hit, and for none of 179 at `68a4e71`, which is too few to show that it is new.

**Found by.** An independent check of a changed test. The test had rested on one seed's luck, and its replacement passed over this case.

**Cause.** Only a candidate that the search still believes in is handed over.

**Fix.** None yet. To take any logged hit would be easy, but must leave out the candidates that were given up as unsound or as another bug's.

**Test.** `test_a_job_that_certifies_nothing_hands_over_its_best_trace_but_not_as_its_result`, whose second case is expected to fail.
