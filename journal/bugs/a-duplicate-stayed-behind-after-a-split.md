# A duplicate stayed with the old bug when its job was split off

**How it showed.** A duplicate of a job that had been split off was counted under the old bug, and so was hidden if that was muted.

**Found by.** An independent review of `422eb5c`.

**Cause.** A duplicate with no diagnosis of its own was filed by its job's pattern, and not by where that job was.

**Fix.** It goes wherever its job is. One with a diagnosis was right already: it stays unsorted if the results that explain it are of different bugs.

**Test.** `tests/farm/triage/test_states_through_the_api.py::test_a_duplicate_is_counted_under_the_bug_of_the_job_that_it_duplicates`
