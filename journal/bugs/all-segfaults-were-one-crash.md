# All segfaults were one crash, though their logs named different functions

**Found by** an independent check of the core at 9623d6fa. 8c64a323 has it too.

**How it showed.** A controller died in `reroute` after two inputs, and in `expire` after only the second. The search dropped the first input, and certified the crash in `expire`. That was so for Python's `faulthandler`, and for a handler in C that calls `backtrace`.

**Cause.** For a signal other than an abort, only the log's last reports counted, and none of these stacks was read as one.

**Fix.** A crash by a signal notes the function that was interrupted (`trace/signal_dumps.py`), and two crashes differ if both have noted one and those differ. It is a field of its own, so no stored name changes, and an older trace comes back as before. glog's form is read from its usual layout, and was not tried on a real program.

The first form did so for every signal. An independent attempt to break it found that a hang which a watchdog aborts then got no result, since it is interrupted anywhere. Only the four signals that an instruction raises count now. It also found an unfixed build called fixed: the compiler had inlined the function, and the old build had at times crashed in its caller too. So the check of a fix excuses no segfault that differs only in its function, and is inconclusive.

That keeps a true fix from passing beside an unrelated segfault. To drop the rule, and [count both together](a-crash-with-other-remarks-was-called-fixed.md), cured that. It was undone, since an independent attempt to break it passed a build whose inlined segfault had also moved to other seeds. A [stack overflow](a-stack-overflow-got-no-result.md) was another cost, and is mended.

**Cost, and what is left.** Damaged memory that crashes in another function each time now comes back less often, unless the target has a `crash_name`. Segfaults that log no names, and aborts with only `faulthandler`'s stack, still count as one, and the list of bugs still gives two such crashes one entry.

**Test.** `tests/trace/test_signal_dumps.py`. `test_the_true_fix_of_a_segfault_passes_beside_one_in_another_function` is expected to fail.

**Later.** [A crash is read from its process](../a-crash-is-read-from-its-process.md) has what was done about the rest.
