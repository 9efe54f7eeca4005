# A handler for any class of a program's own hid a dead main thread

**How it showed.** `main()` stood under `except ConfigError`, and died of a `KeyError` while another thread lived on. The run passed, and a crash was called fixed.

**Found by.** An independent attempt to break [the earlier fix](exception-missed-gather-uvloop-and-the-main-thread.md).

**Cause.** A handler for a class that is not built in was taken to catch everything.

**Fix.** A built-in error is caught only by a built-in class, or by one of `socket`'s aliases. For any other error whose bases are not known, the handler must name it, or log a traceback and not exit.

**What failed.** An independent attempt to break that fix lost correct loops' verdicts to a named tuple of errors, to a library's namesake of a built-in error, and to a function of their own that logs. Those count as handlers again.

**Cost.** A threaded script gets no verdict if its top level catches a subclass of a library's error, and logs it by a method of its own.

**A second fix.** An error of the program's own or of a library still passed under an unrelated handler that logs and goes on. Winnow now follows `class` and `import` statements from both names down to Python's own classes, and rules the handler out if it is for no base of the error. An independent attempt to break that fix passed under `requests.RequestException`, whose source was not found. A handler's class from such a library now goes by its name, so a correct script gets no verdict if that is another name for a base of its error.

**Still open.** The same death passes if the error's bases have no such source, or if an assignment names the handler's class. Two other signs were rejected on paper. A main thread that waits for ever also waits so in a correct `Queue.get()`. And an audit hook from the preloaded library would see the death for sure, but would run in every Python controller at each audited call.

**Test.** `tests/testbed/judging/test_lineage.py`, and the last ten cases of `test_a_run_does_not_pass_if_another_thread_serves_on_after_the_main_one_has_died`.

**Later.** [A crash is read from its process](../a-crash-is-read-from-its-process.md) has what was done about the rest.
