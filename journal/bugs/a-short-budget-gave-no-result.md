# `--max-seconds` ended with no result for a bug that came every time

**How it showed.** With 40 s, and replays of 1.1 s, the search reached the right four inputs and certified nothing.

**Found by.** An independent review of `422eb5c`.

**Cause.** The time that was set aside was capped at half of the budget, whatever a certificate took. The last resort also demanded a trace with more than five replays, which had been dropped before this was looked into.

**Fix.** While there is no result, the search sets aside one and a half times what a batch takes, even if that is more than half of the budget.

**Test.** `test_a_budget_of_many_certificates_gives_a_result` in `tests/minimize/test_search_endings.py`. The case that showed the bug had a budget of real seconds, which a loaded machine can miss. The test has six budgets in simulated time.
