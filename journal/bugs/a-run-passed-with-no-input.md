# A fuzzing run passed although it had had no input

**How it showed.** `winnow fuzz --events 500` on 80 switches said "No violation", with 0 inputs, and exited with 0. So did `--seconds` with a controller that was slow to start, and a campaign passed in the same way.

**Found by.** An independent check.

**Cause.** The start-up counts against both limits, and they were looked at before the first group of faults. Only a night made sure of one, and only for its limit on time.

**Fix.** Every fuzzing run makes one group of faults however much its start-up has taken, unless it was asked for 0 events or 0 seconds. If `winnow fuzz` still has no input, as when the start-up has filled the trace, it has no verdict.

**Test.** The first three tests in `tests/cli/local/test_runs_without_inputs.py`.

**Cost.** Such a run lasts longer by one group of faults, and can now find a violation.
