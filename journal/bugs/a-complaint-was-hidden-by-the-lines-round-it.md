# Another crash was certified, if harmless lines stood before or after its complaint

**How it showed.** A toy was recorded as it ended with "no route to the gateway". The certified result died of "the lease went backwards", with no doubt stated.
It took only a harmless "link fault" or a caught exception before the complaint, or "shutting down" after it.

**Found by.** An independent check of a fix.

**Cause.** [A plain complaint](two-plain-complaints-were-one-crash.md) counted only if it was the very last line, and no fresh report came before it.

**Fix.** Winnow no longer tries to pick the complaint out. If a process exits or aborts, it keeps those of its last twelve different lines that follow the latest inputs and the last stack, and were said only once.
Two crashes are different if each has such a line that the other never said. Noise in only one of them changes nothing. Nor do lines marked INFO or DEBUG, or harmless ones that differ in one word, unless they are the last. Both rules were [mended later](a-random-name-made-one-crash-many.md).
The word "fault" is common in a network's logs, so it now counts as "error" does: only in the last line.

A silent exit then still passed for one with a complaint. Now, if no fresh report names the recorded crash and its very last line is new and not marked INFO or DEBUG, a replay must have said that line somewhere near its end.

**What it cannot tell.** This part **is still open.** Two crashes are one if the *recording* says nothing new, since a short replay says most of its lines for the first time. So they are if only one of them complains and both say farewell, or if their complaints stand above one and the same stack.
So are two whose complaints differ in one word, speak of no error and are followed by a farewell, and two whose paths differ [as those of temporary files do](another-path-in-a-complaint-is-taken-for-noise.md).
A trace from before these rules has no such lines, so only its reports and its status count.

**Test.** `test_another_complaint_is_another_crash_whatever_stands_round_it` and `test_harmless_lines_round_a_complaint_make_no_other_crash` in `tests/testbed/processes/test_crash.py`. `test_a_silent_exit_is_another_crash_than_one_with_a_complaint` is there too. `test_a_complaint_that_looks_like_noise_still_makes_another_crash` and `test_or_under_fewer_lines_in_the_trace_of_an_earlier_version` are expected to fail.

**Cost.** `last_words` have the new fields `new_lines` and `said`. One crash is taken for two if both logs end with a harmless line of their own, which each says only once, and a result may then keep a needless input.
So it may if a caught exception with a stack comes just before the complaint, since that may as well be the cause.
And a silent exit that was recorded just after a new, unmarked line now comes back only in replays that say that line.

**Since then.** What was left is [a limit](../../docs/limits.md#crashes-whose-logs-do-not-say-which-they-are), which `crash_name` settles. Its tests are in `tests/trace/test_crash_names.py`.
