# Duplicates that two bugs explained were filed under the commoner

**How it showed.** If nine in ten of twenty results agreed, a duplicate was counted under their bug, and muted with it, though a result of another bug explained it too. The pages promised that it would be unsorted.

**Found by.** A reading of the documents at 8c64a323.

**Cause.** [The rule](../entries-by-experiment.md) was made so that one rare result would not turn a flood unsorted.

**Fix.** The rule is gone. Nobody knows whose those duplicates are, which is what `unsorted` means.

**Cost.** One such result makes all its look-alikes unsorted, and those fail a night though both bugs are muted. `winnow merge` files them again if the two are one bug.

**Test.** `test_a_duplicate_is_unsorted_if_even_one_result_of_another_bug_explains_it`, in place of the test that asked for the rule.
