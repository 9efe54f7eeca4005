# A search that certified nothing handed over no trace, though it had the log of a hit

**How it showed.** In the simulation, a job ended as `not-certified` with a logged hit in its history, and no uncertified trace. That was so for 3 of 168 jobs that had a hit.
On one machine, a search whose first hit was its only one deleted that hit's log, and then had nothing to hand over.

**Found by.** An independent check of a changed test. The test had rested on one seed's luck, and its replacement passed over this case.

**Cause.** A search asks for a candidate's logs only after its first hit, and knew of no other logs. But a farm also keeps some in order to check its workers, and on one machine every replay writes one.
We first thought that the search had given those candidates up. It had not.

**Fix.** The executor tells the search of its spare logs, and one of them is handed over if there is nothing else. It must be of a hit that still counts, so not of another bug or of a faulty worker.
On a farm it must also have passed another machine's check, since a log brings a program with it. A coordinator that takes a job over does not know which logs had passed, and hands over none of those.

**Test.** `test_a_job_that_certifies_nothing_hands_over_its_best_trace_but_not_as_its_result`, and `test_the_only_hit_that_a_search_ever_had_is_handed_over` in `tests/minimize/test_driver.py`.

**Cost.** `winnow minimize` keeps and syncs one more log in its work folder.
