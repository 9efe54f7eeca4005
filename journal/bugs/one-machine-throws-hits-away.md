# One machine could make a bug look fixed by rejecting the logs of hits

**How it showed.** A machine that called under 60 names got most of the checks, and rejected every hit. A bug that came back in a quarter of all replays was called fixed in 21 of 40 checks. It could take the misses out of a batch in the same way.

**Found by.** An independent review of `422eb5c`.

**Cause.** One objection was enough to throw a replay away. Only campaigns asked for a second opinion.

**Fix.** Any file that is rejected goes to a third machine, whose word decides (`Audits.appeal`). Whoever is outvoted gets no more of the job's tasks.

**Test.** `test_a_machine_that_rejects_the_logs_of_hits_cannot_make_a_bug_look_fixed`, `test_a_machine_that_rejects_the_logs_of_misses_removes_none_from_a_batch`.

**Cost.** A bad file is checked twice, and waits for a third machine.
