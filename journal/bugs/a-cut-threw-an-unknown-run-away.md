# A short network cut threw away a run that had no verdict

**How it showed.** A run passed its memory limit while its worker was cut off for 7 s. It counted as lost, and the night passed.

**Found by.** An independent check of the farm under network cuts at 3cb07e16.

**Cause.** Only violations outlasted their task. Any other answer of a worker that had been given up was ignored.

**Fix.** A worker repeats such a run's complaint in its next 120 answered calls, to whichever coordinator. That notes it in the record of the campaign or night, which is then unjudged, even after its end.

**Cost, and what is left.** The worker keeps this only in memory. If it dies first, the run counts as lost and is made again.

**Test.** `test_a_run_with_no_verdict_counts_though_its_worker_was_given_up_meanwhile`.
