# A later timer passed for a fix of a result that repeats

**How it showed.** One link failure in five started a deadly timer, so the result had 18 rounds. A build that only made the timer 300 s was often called fixed.

**Found by.** An independent check of the verdicts on builds at 3cb07e16.

**Cause.** Neighbours got as many rounds as the certificate's slowest hit had taken, which may be three or four. They were replayed as seldom as the result's rate of nearly 1 allows.

**Fix.** Neighbours play all the rounds. Only the many delays, of which several fall in one window, keep the smaller number.

**Cost.** About ten of the seventy neighbours of such a result take several times as long.

**Test.** `test_only_the_many_delays_among_a_results_neighbours_get_fewer_rounds`.
