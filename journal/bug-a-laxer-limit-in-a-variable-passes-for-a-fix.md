# A laxer limit in a variable passes for a fix

**This bug is open.**

**How it showed.** An invariant's script compared with `$LIMIT` from `[env]`. The new target was the same but for a higher limit, and `winnow fixed` said "Fixed".

**Found by.** An independent check of [a fix](bug-a-variable-led-an-invariant-to-the-new-build.md).

**Cause.** A recorded invariant gets only those recorded variables by which its script is found.

**Fix.** None has been tried yet. It could get them all, though some may have to be the new build's, such as an address.

**Test.** `test_a_laxer_limit_in_a_variable_that_an_invariant_reads_fixes_nothing`, which is expected to fail.
