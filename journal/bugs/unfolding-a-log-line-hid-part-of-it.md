# Another crash was certified, because unfolding a line of JSON hid a part of it

**How it showed.** A KeyError in `withdraw_l2` was taken for one in `renew_l3`, if a line of JSON quoted the stack, and the result of the wrong one was certified.
So was any other error, if an older trace had a farewell after that line.
A comparison with the earlier rules, over 45,000 pairs of logs, then found 759 pairs that they had told apart and the new ones did not, such as `event="exit" why=cannot_renew` and `event="exit" why=cannot_withdraw`.
It also found older traces that no longer matched their own crash.

**Found by.** An independent check of a fix.

**Cause.** [The fix for logs of JSON](crashes-in-json-or-padded-logs-were-all-one.md) joined a quoted function to the message before that was masked and shortened, and a word with a digit is masked.
It also knew a line by its message alone, where the earlier rules had compared the whole of it. Of an older trace it read only the reports anew, and guessed which of them were stale.
Two other fixes let more lines pass for harmless: one with several paths, and a last line marked INFO if any new line stood far above it.

**Fix.** A quoted stack is named as it would be in a plain log, and that name is added after the masking. Two crashes must agree both as they are unfolded and as the earlier rules read them, unless a line is padded in only one of them.
An older trace's new lines are unfolded too, and of its reports only those count that are fresh by every possible guess. The two rules for harmless lines are as narrow as they were.

**What is left.** None of those pairs is taken for one now, if both crashes are read by these rules. One is if the earlier rules recorded the first: its complaints differ in one word, speak of no error, and are [followed by other lines](a-complaint-was-hidden-by-the-lines-round-it.md).

**Test.** `test_no_mask_hides_a_quoted_stack` and those after it, in `tests/testbed/processes/test_crash.py`.

**Cost.** A random name of letters alone, in an unquoted field of a line of key=value pairs, can make one crash two, as it did by the earlier rules.
