# The end of a cut could unseat a sound leader

**How it showed.** Its test found a second epoch in 6 of 42 runs.

**Found by.** The test suite.

**Cause.** When a cut ends, the stores answer each other before their next greetings have come. A store that looked just then saw a quorum with no leader, and started an epoch at once.

**Fix.** While a leader still answers, a store waits 1.5 s longer. All of 42 further runs passed.

**Cost.** A leader that answers, but has lost its followers, is replaced 1.5 s later.

**Test.** `test_a_store_returns_once_four_others_commit_and_no_sooner`.
