# `exception` missed deaths under `gather`, under uvloop and of the main thread

**How it showed.** Each was in the log, and the run passed.

**Found by.** An independent check of upgrades and invariants at 3cb07e16.

**Cause.** The first two have words of their own. Python's main thread has none, and its process lives on while another thread does.

**Fix.** The two are added. A bare traceback takes the verdict if it begins in the script of a process that lives on with several threads, outside any `try` that may catch this error. Only Python's own exceptions can be ruled out there. It is no violation, since a forked child prints the same.

**Test.** `test_a_death_is_named_by_its_error_whatever_else_is_logged`, `test_a_run_does_not_pass_if_another_thread_serves_on_after_the_main_one_has_died`.
