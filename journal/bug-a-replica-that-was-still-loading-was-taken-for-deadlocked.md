# A restarted replica that was still loading was taken for deadlocked (partly open)

**How it showed.** A sound toy listened at once, loaded for 12 s, and only then served its switches. With `grace` 2 and `startup` 30, it had no verdict after any restart, and so in no run of `fuzz`.

**Found by.** An independent check of a fix.

**Cause.** [The probe for a deadlock](bug-a-restart-wiped-out-a-deadlock.md) gave every replica four times `grace` to read, even one that had only just been started.

**Fix.** The probe also waits for what is left of `startup` since the latest restart of a process.

**Test.** `tests/testbed/test_deadlocks.py::test_a_restarted_replica_that_listens_before_it_has_loaded_gets_all_of_startup`.

**Cost.** A controller that deadlocks, or never finishes its work, soon after a restart is waited for by up to `startup` longer, once in a run.

**One case is still open.** The invariants are checked `grace` after a restarted replica listens. So with an invariant such as `one-master`, the same toy is reported for a violation. No fix has been tried.
`test_no_invariant_is_held_against_a_restarted_replica_that_is_still_loading` shows it, and is expected to fail.
