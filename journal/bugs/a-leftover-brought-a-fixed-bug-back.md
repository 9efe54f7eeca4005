# A fixed bug came back by the leftover that its own check had split off

**Found by** an independent check of nights at 8c64a323. `regress` failed on the very build that had fixed it.

**Cause.** The split named the duplicate's job. The search of its trace was another job, and was filed by its pattern.

**Fix.** The split names such traces too. Their results follow them, and so do later results by the same inputs, unless the old bug had those.

**Test.** `test_the_results_of_a_leftover_do_not_bring_the_fixed_bug_back`.
