# One machine could put a command of its own into a certified result

**How it showed.** An independent check let one machine give one false answer, on a farm of three honest ones. The farm certified a result that `winnow verify` accepted, and `winnow replay` then ran that machine's command with no sandbox. It worked in three ways: by the study that came with a survey, by swapping the logs while assembling the result, and by the plan in one log of the batch.

**Found by.** An independent review of `422eb5c`.

**Cause.** Each check compared a file with what its maker claimed, or with itself. Nobody compared the study or the outline with the trace, a log's plan with the subsequence, or a result with the logs that had been checked. The logs of passing runs, and the log that is handed over in place of a result, were not checked at all.

**Fix.** Two machines survey each trace, and the search starts from the outline on which they agree (`job_runs/surveys.py`). The study is used only if both made the same bytes. The check of a log derives the plan from the submitted trace, and the check of a result assembles it again from the checked logs (`worker/auditing.py`). Every log that the search asks for is checked before it counts. A result's page is kept only if its checker draws the same.

The study's bytes must not depend on the process, so its sets are sorted. Sorting its dicts too changed the plans of 10 of 13 recorded traces, since one of them is in the order of time.

**Test.** `tests/farm/test_forgeries.py`, on a real farm; `test_no_search_rests_on_what_one_machine_says_of_its_trace` and `test_no_log_that_was_not_checked_goes_into_a_result`.

**Cost.** A second survey of each trace, beside the first. A worker loads the trace to check a log. A result and its page are built twice. A farm of one machine that is not trusted makes no replay, where it used to search and never certify.
