# A control run that is stopped for another job costs the verdict

**Found by** an independent check of a farm under load, at 6ab5cabb.

**How it showed.** A build passed its limit of memory in every run, and its campaign failed as it should. If an urgent job came just after such a run, the campaign ended unjudged, 3 times of 3. It never passed.

**Cause.** A run that cannot be judged counts as unknown until its control run has ended, and stays so if its worker is stopped. The youngest task is stopped first, and that is often this one.

**Fix.** In part: among the tasks that may give way, one with such a run now goes last. It still goes if there is no other, which is so in the script that showed the bug.

| Idea | Why not |
|---|---|
| Never stop such a task | In a broken build's night every worker has one, and a control can take several times `startup`. Urgent jobs would wait that long |
| Make the run again | A hang that comes only now and then would then pass |

Neither was built.

**The fix, later.** The second idea was wrong only because the new run was to take the old one's place. Now the unknown run stays counted, so the job can never pass, and a further run is made that can still blame the build. That happens twice at most. Before that, a worker that is told to stop gives its control 3 s to end, which is enough for the minimal controller. So a hang that comes only now and then usually keeps its verdict too, in a night's shift as well.

What is left is no wrong answer: if a build seldom starts, and its long control is cut short, and its next run is clean, the campaign says that it cannot tell.

**Tests.** `test_no_run_is_stopped_for_another_job_while_its_control_is_made`, `test_a_run_whose_control_was_cut_short_is_made_again_and_never_passes`, `test_a_worker_that_is_stopped_during_a_quick_control_finishes_that_first`.
