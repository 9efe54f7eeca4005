# One unfit pool's failed starts counted against a correct build

**How it showed.** Beside three fit machines and one pool that lacked a library, jobs of replays of a bug that always comes ended with "3 of 5" and "6 of 10".

**Found by.** An independent check of a record of requests at 62aec971.

**Cause.** A job spares two machines' failed starts, and takes a third as proof against the build. It counted a pool's machines one by one. So did the strikes that fail a job, the limit on stragglers, and the usual limits of a task.

**Fix.** All four count a pool once. A whole pool is also a suspect once three of its machines have been tried and each has failed, since a job would otherwise try every one of them three times.

**Test.** `test_a_build_is_not_blamed_for_one_pool_on_which_it_never_starts`.
