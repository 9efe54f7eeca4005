# A night passed with a bug that it had just split off

**How it showed.** A night found a bug fixed, and made a new bug of those of its failures that still failed. Under `--fail-on new` it exited with 0, and so did every later night.

**Found by.** Its author, while reading the code for other cases.

**Cause.** A bug was new only if its first failure or its first result was, and both of these were old.

**Fix.** A bug that the check of a fix has split off has the key `split_unix_s`, and is new in the first night that ends after that.

**Test.** `test_a_bug_that_a_fix_has_split_off_is_new_until_the_baseline_has_it`.
