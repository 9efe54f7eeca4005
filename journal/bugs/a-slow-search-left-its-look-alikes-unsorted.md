# After a slow search, the failures that looked like it belonged to no bug

**How it showed.** `test_a_night_ends_with_its_bugs_listed_drawn_and_announced` failed once, on workers that were short of CPU. The first search took 63 s. A failure that had waited for it then ended as its duplicate, and was listed as `unsorted`, beside the bug. Any night does that if its failures come within a short time and a search takes over a minute.

**Found by.** The test suite.

**Cause.** Two rules disagreed. The list of bugs counts a duplicate under a bug only once two results explain it, and the second was to come from the sample. But a failure could join the sample only within 60 s of its submission, and its wait for the first result used those up. A second search that did begin was given up at three times the cost of the first, with the same effect.

**Fix.** The queue now asks what the list asks, `Explanations.are_enough`. While a result explains a failure but is not enough, the newest such failure keeps waiting for its place in the sample, and its search gets 400 replays before it can be given up. The sample is no larger than it was meant to be. A duplicate can still stay `unsorted`, as documented, if further searches give no result or one of another bug.

**Test.** `tests/farm/simulation/test_night.py::test_look_alikes_are_counted_under_their_bug_though_a_search_is_slow`, and three in `tests/farm/coordinator/test_backlog.py` for the bounds. Two tests there had taken a bug with one result for a known one, and now give it two.

**Cost.** The searches that were wrongly left out. A night with `--count` waits for them.
