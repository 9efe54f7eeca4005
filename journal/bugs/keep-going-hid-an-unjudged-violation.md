# `fuzz --keep-going` hid the trace of a violation that got no verdict

**How it showed.** A worker's lay unnamed in `blobs/`, and the first run's was deleted. `winnow show` of one ran two sentences together, and blamed the machine.

**Found by.** An independent attempt to break the keeping of failing traces.

**Cause.** Only judged failures were linked, and the first run wrote to a temporary folder.

**Fix.** They are listed, and lie in `unjudged/`. `show` gives the violation, and then why it has no verdict.

**Test.** `test_the_first_runs_violation_keeps_its_trace_though_it_gets_no_verdict`, `test_a_violation_with_no_verdict_keeps_its_trace_and_its_doubt`.
