# `members` lost all but its last 40 lines

**How it showed.** With 41 clusters, the network was judged though the first had no majority.

**Found by.** An independent check of single runs at 8c64a323.

**Cause.** Only the tail of the command's output was read. A line with commas was skipped too.

**Fix.** The last 5,000 lines are read, and commas separate as spaces do.

**Test.** `test_every_line_of_members_counts` in `tests/testbed/test_fair_verdicts.py`.
