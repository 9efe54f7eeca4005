# Another crash was certified, if harmless lines stood before or after its complaint

**How it showed.** A toy was recorded as it ended with "no route to the gateway". The certified result died of "the lease went backwards", with no doubt stated.
It took only a harmless "link fault" or a caught exception before the complaint, or "shutting down" after it.

**Found by.** An independent check of a fix.

**Cause.** [A plain complaint](bug-two-plain-complaints-were-one-crash.md) counted only if it was the very last line, and no fresh report came before it.

**Fix.** Winnow no longer tries to pick the complaint out. If a process exits or aborts, it keeps those of its last twelve different lines that follow the latest inputs and the last stack, and were said only once.
Two crashes are different if each has such a line that the other never said. Noise in only one of them changes nothing. Nor do lines marked INFO or DEBUG, or harmless ones that differ in one word, unless they are the last. Both rules were [mended later](bug-a-random-name-made-one-crash-many.md).
The word "fault" is common in a network's logs, so it now counts as "error" does: only in the last line.

**What it cannot tell.** Two crashes are still one if either says nothing new, or if their complaints stand above one and the same stack. So are two whose complaints differ in one word, speak of no error and are followed by a farewell.
A trace from before these rules has no such lines, so only its reports and its status count.

**Test.** `test_another_complaint_is_another_crash_whatever_stands_round_it` and `test_harmless_lines_round_a_complaint_make_no_other_crash` in `tests/testbed/processes/test_crash.py`. `test_a_silent_exit_is_another_crash_than_one_with_a_complaint` is expected to fail.

**Cost.** `last_words` have the new fields `new_lines` and `said`. One crash is taken for two if both logs end with a harmless line of their own, which each says only once, and a result may then keep a needless input.
So it may if a caught exception with a stack comes just before the complaint, since that may as well be the cause.
