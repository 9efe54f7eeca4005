# A search that was carried on kept an unfair network

**How it showed.** 8211b88c began a search for a forbidden line, and cut the network down. The next release carried it on, and certified a result that failed the correct build.

**Found by.** An independent check of [the rule for a fair test](../one-rule-for-a-fair-test.md).

**Cause.** Only the pass that cuts the network knew that a user's invariant needs all of it.

**Fix.** That is a demand like the others, so no replay on a smaller network counts, whoever planned it. Such a search ends with no result, and its reason wrongly speaks of chance, since the earlier hits still stand in its ledger.

**Test.** `test_a_users_invariant_counts_only_on_the_whole_network`.
