# A search can hang at its exit after two interrupts

**This bug is open.**

**How it showed.** With one signal aimed at a fork and another soon after, `minimize` hung in 8 of 152 runs. In three more, both signals were lost.

**Found by.** An independent check of [a fix](bug-a-search-ignored-a-signal.md).

**Cause.** The second signal cuts short the wait that ends a half-made process.

**Fix.** None has been tried yet. Such a process should be ended before the wait.

**Test.** `test_even_if_a_second_signal_comes_while_it_waits_for_that_process`, which is expected to fail.
