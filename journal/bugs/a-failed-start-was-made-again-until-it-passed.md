# A run whose controller did not start was made again until it passed

**How it showed.** A controller exited in some of its starts. Its campaigns ended with "no violation", and a night with `--count` exited with 0. A timed night overlooked the first start of each shift.

**Found by.** An independent check of a fix.

**Cause.** A failed start was a failed task, and a failed task is given out again, since a broken worker gives the same answer.
A first fix had the coordinator hold such a run and retry its machine. One broken worker beside a sound one then failed sound campaigns, which breaks promise R14, so that was undone.

**Fix.** The worker itself starts the build again at once, up to three times, each in a new sandbox and with no input. If one of those comes to a verdict, the worker is sound, and the run that failed has no verdict. A timed night counts it like the failed starts of a shift's later runs, and so still excuses a sick machine.
If none does, the task fails as before, and no failed start of that target and topology counts on that worker until the target has started there. So a sick worker blames no build as it recovers. A start that load, a stall or a taken port explains is made again as before.

A check of this fix found that the starts were not alike. The first was made in a sandbox that had waited since the worker's last task, and still showed a folder that an operator had replaced. So a sound build failed once on every worker. Fuzzing now begins only in a sandbox that is at most 3 s old.
It also found that a worker which had long been sick blamed a new build as it recovered. So before it blames one, a worker tries the last build that did not start on it, if nothing has started since. If that starts too, the worker was sick.
And a port that another program took during the start was held against the build, so a start that fails now looks at its ports again. It does so only once the run's own processes have ended, since one that is dying looks like another program (`test_but_its_own_dying_process_is_no_other_program`).

On a farm of two workers, a controller that exited in a quarter of its starts left 5 of 20 campaigns without a verdict. A sound one passed 12 campaigns and two nights while one worker was sick, and 20 campaigns during which it recovered.

**Still open.** A build that fails by chance four times in a row looks just like a sick worker. That is one run in 256 if a quarter of its starts fail, and the campaigns beside it then fail. And a failed start is forgotten if its task is stopped or lost before the worker has started the build again.
The other way round, on a worker with no network of its own, a program that binds the controller's port during its start, and neither listens nor connects, costs a sound build's run its verdict. The kernel's tables do not list such a socket. So does a program that has freed the port again by the time Winnow looks. Only the controller's log then tells of it, and to believe "address already in use" would excuse a build whose own processes race for a port. If that program listens in time for the switches to connect to it, the start seems to have gone well, and the controller's exit is reported as a crash.

**Test.** `tests/farm/worker/test_failed_starts.py`. There `test_four_failed_starts_in_a_row_count_against_a_build_too`, `test_a_failed_start_counts_though_its_task_is_cut_off_before_the_next_start`, `test_nor_is_it_a_crash_if_that_program_listens_in_time_for_the_switches`, `test_nor_if_that_program_has_freed_the_port_again_when_winnow_looks` and the last case of `test_nor_does_a_start_count_during_which_another_program_takes_the_port` are expected to fail.

**Cost.** A worker that has been idle takes 0.3 s longer to begin fuzzing. A controller that never starts is tried three more times on each worker, once for each topology. A worker whose trouble lasts for fewer than four starts of one build cannot be told from such a build, and costs a sound campaign its verdict.
