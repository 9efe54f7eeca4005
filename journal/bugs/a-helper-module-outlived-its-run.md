# A target was judged with an earlier target's helper module

**How it showed.** One Python process ran two targets, whose invariants each imported a module from beside them. The second got the first one's verdict.

**Found by.** An independent check of the clients.

**Cause.** An invariant runs in the caller's process, where the imported module stayed after the run.

**Fix.** What an invariant imports from its build's folder, and its additions to `sys.path` there, are known only while an invariant of that build is loaded or called.

**Test.** `test_no_target_is_judged_with_the_helper_module_of_an_earlier_run`.
