# A longer ending outlasted the entries of a true fix

**How it showed.** A fix kept the tables through a stop, with entries that last five minutes and are renewed each minute. `fixed` kept it stopped for two hours, and called their expiry the same outage.

**Found by.** An independent check of the verdicts on builds at 3cb07e16.

**Cause.** A result's neighbours have longer waits, also while the controller is down. No controller has promised to bear those.

**Fix.** In a neighbour, `hitless` excuses entries that expire while no majority runs. The result and its original are judged as before.

**Test.** `test_entries_need_not_outlast_a_stop_that_a_results_neighbour_has_made_longer`.
