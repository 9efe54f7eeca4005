# A handler for any class of a program's own hid a dead main thread

**How it showed.** `main()` stood under `except ConfigError`, and died of a `KeyError` while another thread lived on. The run passed, and a crash was called fixed.

**Found by.** An independent attempt to break [the earlier fix](exception-missed-gather-uvloop-and-the-main-thread.md).

**Cause.** A handler for a class that is not built in was taken to catch everything.

**Fix.** A built-in error is caught only by a built-in class, or by one of `socket`'s aliases. For any other error whose bases are not known, the handler must name it, or log a traceback and not exit.

**Cost.** A threaded script gets no verdict if its top level logs a built-in error under a tuple that it has given a name, as in `except ERRORS`.

**Test.** The last five cases of `test_a_run_does_not_pass_if_another_thread_serves_on_after_the_main_one_has_died`.
