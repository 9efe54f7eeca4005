# A handler for any class of a program's own hid a dead main thread

**How it showed.** `main()` stood under `except ConfigError`, and died of a `KeyError` while another thread lived on. The run passed, and a crash was called fixed.

**Found by.** An independent attempt to break [the earlier fix](exception-missed-gather-uvloop-and-the-main-thread.md).

**Cause.** A handler for a class that is not built in was taken to catch everything.

**Fix.** A built-in error is caught only by a built-in class, or by one of `socket`'s aliases. For any other error whose bases are not known, the handler must name it, or log a traceback and not exit.

**What failed.** An independent attempt to break that fix lost correct loops' verdicts to a named tuple of errors, to a library's namesake of a built-in error, and to a function of their own that logs. Those count as handlers again.

**Cost.** A threaded script gets no verdict if its top level catches a subclass of a library's error, and logs it by a method of its own. And an error of its own still passes under an unrelated handler that logs and goes on, which reads just like a handler for its base.

**Test.** The last nine cases of `test_a_run_does_not_pass_if_another_thread_serves_on_after_the_main_one_has_died`.
