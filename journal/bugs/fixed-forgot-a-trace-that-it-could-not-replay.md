# `fixed` forgot a trace that it could not replay

**Found by.** A review of the design at 8211b88c.

**How it showed.** A bug had a result from a rolling upgrade, and another that did not fit the new build. The check passed with no word of the second.

**Cause.** The traces were read through three copies of one iterator, and the error at their end reached only the first. The comparison with needless upgrades undone used another.

**Fix.** Every reader gets that error.

**Test.** `test_a_trace_that_cannot_be_replayed_counts_though_an_upgrade_is_undone`.

**Cost.** None.
