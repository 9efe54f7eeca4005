# After a loss, jobs with large shares kept the others waiting for over 30 s

**How it showed.** In the simulation two of five machines were lost, with 36 searches under way. The six workers that were left could have given each a replay in 12 s. Yet the last of them started one only after 37 s,
while five others had five replays or more each. The guarantees excused any such wait on a farm with more jobs than workers.

**Found by.** Its author, while reading the code for other cases.

**Cause.** After a loss, jobs that have waited long go first. But a job that is owed much of its share counts as starving, which ranks higher still. The standstill itself had put every job with a large share in debt.

**Fix.** No job counts as starving while another is overdue after a loss. In the same case the last job now resumes after 25 s. The guarantees excuse only a farm whose workers cannot give each job one replay in the time that is left.

Two other allowances stay, since they excuse no standstill. A search that is set aside waits in the queue like one that has not begun. And in a `--light` run of the check, workers may rest between two rounds, since they are meant to rest
on a machine that is short of CPU. At the end of such a run none may.

**Test.** `test_jobs_with_small_shares_resume_within_30_s_on_a_crowded_farm`.

**Cost.** For up to a minute after a loss, a crowded farm serves its jobs in turn, whatever their shares. The debts are made up afterwards.
