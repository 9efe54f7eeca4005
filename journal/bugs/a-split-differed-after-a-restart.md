# After a split with roads, coordinators gave different lists of bugs

**Found by** an independent record of clients' requests at 8c64a323. One listed two bugs, and another one.

**Cause.** Each looked the jobs' roads up when it read the decision, and a road changes when its job gets a result.

**Fix.** The decision stores the roads. One that is stored without them means those of the results that had ended by then.

**Test.** `test_a_split_with_roads_means_the_same_after_a_restart`, `test_a_stored_split_may_name_packed_failures_that_are_read_after_it`.
