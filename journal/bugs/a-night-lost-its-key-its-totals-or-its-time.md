# A night lost its key, its totals, or the time for its known bugs

**Found by.** Independent checks of the nights and of a record of requests at 8211b88c, and a review of the design.

**How it showed.** The key of a night whose build never started began another night. A report that was asked of a paused coordinator had no runs. A night of three hours gave up on 35 known bugs after 20 minutes.

**Cause.** Only judged runs kept a key. A request held a record whose totals had been replaced since, and took that for a loss. Each check had 20 minutes from the moment when it was queued.

**Fix.** Any run that was begun keeps the key, whatever became of it. Totals that are missing are looked for under the latest record. The replays of known bugs have as long as the night.

**Test.** `test_a_night_that_has_judged_no_run_keeps_its_key`, `test_a_report_that_has_an_outdated_record_does_not_lose_its_nights_totals` and `test_a_known_bugs_replays_have_as_long_as_the_night`.

**Cost.** A night with `--count` waits for a slow check for up to its `--hours`. A night that had no worker, or was cancelled before its first run, still gives up its key, so that the same command can try again.
