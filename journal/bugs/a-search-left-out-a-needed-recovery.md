# A search left out the end of a one-way partition

**How it showed.** The result was the partition alone, which failed on the correct build in 5 of 5 replays.

**Found by.** An independent check of the search at 8c64a323.

**Cause.** Only the fuzzer knew that such a partition must end before the network is judged.

**Fix.** A shortened trace that fails under such a partition, or with no majority, is neither a hit nor a finding, unless the recording ended so too. `winnow record` still judges a written scenario under a partial partition, as its author asked.

**Test.** `test_a_cut_counts_no_violation_under_more_than_the_target_or_the_recording_allows` in `tests/trace/scenarios/test_fairness.py`.

**Cost.** A result can keep a recovery that its bug does not need.

**Afterwards.** Of 13 fuzzed failures of Kestrel and Heron (seeds 77001 to 77008, 90 s each on one busy core), 12 were certified. None failed in 3 replays on the correct build. Eleven were of the recorded bug, and one could be put down to no planted bug, like its recording. Eleven came back in 10 of 10 replays with idle time skipped. Kestrel's 77006, whose time had run out, came back in 0 of 2, which was not looked into.
