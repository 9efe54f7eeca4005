# An overloaded worker made a sound controller's campaign report a violation, or fail

**How it showed.** With 30 busy loops on one worker's core, campaigns of Kestrel with no bug ended "blackhole was violated" in 4 of 6 tries. Only the traces said that Winnow had been frozen, for 0.3 to 1.6 s. Another campaign ended `failed`: "the controller was starved of CPU".

**Found by.** An independent check of the running farm.

**Cause.** A campaign did not read its trace's doubt. And the worker dropped the word on whose doing a lack of a verdict was.

**Fix.** A failing trace that is in doubt is kept and searched as ever, but its campaign waits for a replay that fails. If the machine was frozen and all replays are clean, the run is made again. Otherwise the campaign reports the violation, with the doubt if no replay has failed.
A single run that its machine kept from a verdict is made again, in a night with `--count` too. The job fails only after six such runs in a row, on three machines if it has as many.

**Test.** `test_a_campaign_is_made_again_if_only_a_pause_of_its_machine_made_it_fail`, and `test_a_single_run_that_its_machine_has_spoilt_is_made_again`.

**Cost.** Such a campaign ends up to an hour later. It reports the violation after that hour, or after a third pause was blamed. The trace of a false alarm stays in the list of bugs, marked as such. A rare hang that came in a stalled run may not come again in the next. What is still open is in [the file on nights](a-paused-worker-failed-a-night.md).
