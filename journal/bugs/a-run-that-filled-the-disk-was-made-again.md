# A run whose controller filled its worker's disk was made again until it passed

**How it showed.** On workers with 1 GB free, which is less than the limit `disk_bytes`, a controller wrote its log without end in one run. Its campaign ended with "no violation", and its nights exited with 0.

**Found by.** An independent check of a fix.

**Cause.** A full disk was always the worker's own trouble, so the task was simply given out again. [The fix for memory](a-greedy-run-was-made-again-until-it-passed.md) had left the disk out.

**Fix.** When the disk is full, the worker measures the job's files. If they take over half of what was free as the run began, and over 16 MiB, the run counts as one that took too much. A disk that was mostly filled by others still blames no job.

That first fix had two flaws. It blamed a sound controller that needed the last 64 MB of a disk which another program was filling. Nothing can tell that from a controller that writes without end, so a worker now fuzzes only with ample room, and blames no child that holds under half of that. And it missed a controller that died of the full disk, whose files were gone before they were measured. So they are now measured as soon as half of the room has gone, and again as the child answers.

A later check found that a fast writer could still fill the disk and be cleared away between two looks. So a worker's child now leaves a run's folder in place while the disk is full, and the worker clears it away once it has measured it. And a disk that is still full a moment after that no longer turns the blame back on the worker (`test_a_controller_stays_blamed_while_its_files_are_still_going`).

**Still open.** With 400 MB free, 32 of 33 nights then blamed a controller that wrote without end in one run. The other passed, and the cause was not found. One gap is known: files that go in the moment between the look at the disk and their measurement are put down to another program. `test_a_controller_whose_files_go_just_as_the_disk_is_found_full_is_blamed_too` is expected to fail.
And a controller that writes without end is not blamed if another program takes over half of the room during its run, so that run is made again. `test_so_is_one_that_writes_without_end_while_another_program_takes_most_of_the_room` is expected to fail.

**Test.** `test_a_run_on_a_worker_leaves_the_files_that_have_filled_its_disk`, `tests/farm/worker/test_limits.py::test_a_controller_that_fills_the_disk_by_itself_may_have_a_bug`, `test_a_controller_that_needs_the_little_room_that_others_have_left_is_not_blamed` and `test_a_child_that_fills_the_disk_may_have_a_bug_however_soon_it_ends`.

**Cost.** A sound controller that needs more room than any worker has now gets no verdict, where it used to wait for room. A worker does not fuzz with less free than an eighth of `disk_bytes`, or a quarter of its disk if that is less, and never asks for more than 256 MiB.
The test suite found that without that cap `winnow fuzz --keep-going`, whose workers have no limit, refused to run on a disk that was three quarters full (`test_a_worker_with_no_limit_needs_no_more_room_than_one_with_the_usual`).
