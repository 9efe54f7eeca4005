# A crash is read from its process

**The problem.** A crash was known by its log. Each handler prints a stack in its own form, and many print none. So two segfaults were one crash under glog, libunwind and FRR, FRR's list of its memory split one assertion into many, and the death of a supervisor's child went unseen. Each cure was one more parser.

## Who sees the death

| Design | Why it lost or won |
|---|---|
| Core files | `core_pattern` belongs to the machine, and takes root to change. Not built |
| A handler in the preloaded library | It misses static programs, must hide from programs that ask for their handlers, and has no stack to run on after an overflow. Not built |
| The timekeeper in real time too | Its filter needs a tracer for ever, so `gdb` and `strace` could not run at all. Not built |
| **The timekeeper where it traces anyway, and a watcher elsewhere** | Both run `deaths.c`. The watcher has no filter, and lets go of debuggers and sanitized programs |

The tracer holds the dying thread, and starts `unwinder.py`, which calls libdw through ctypes. So the timekeeper stays a static program, and a machine without libdw still runs, and says that it cannot tell.

**What failed on the way.**

- The unwinder died at once in skipped time. It had inherited the timekeeper's trap on the processor's counter.
- At first the tracer waited for the unwinder. That stops all traced processes, and Winnow with them. Now only the dying process is held, and Winnow gives no input until it has gone.
- A handler that ends with `kill(getpid(), …)` gives the signal to another thread, as glog's does. So the registers of the caught fault are kept.

**Cost.** A debugger can no longer attach from outside to a run in real time, unless `WINNOW_UNWATCHED=1` is set. The kernel wakes a traced thread even for a signal that it ignores, so a socket's timeout ended with EINTR, and a test of a correct controller failed. Such a call is now begun again once, with the ignored signals blocked, so it can end late by up to its timeout.

That would make the timers of an event loop late, so a timed `epoll_wait` needs to know when it began. The watcher could learn that only by stopping every call, or by a filter, which it must not have. So the preloaded library notes the time, and waits for the rest when the watcher tells it that the signal was an ignored one.
The caller of `epoll_pwait` counts on seeing each handled signal, so that call was left alone at first. Now the watcher gives the EINTR back if a handled signal comes with the ignored one, in either order. The library does not wrap `epoll_pwait2`, and cannot reach a static program. Both keep their EINTR, as after a pause.

## What names a crash

Three functions, as in ClusterFuzz. One function was the rule before, but a stripped program's first named frame is often its dispatcher. Within one build the instruction counts too, since `-O2` puts many functions into one. An abort also needs its assertion or its last lines, because an interpreter aborts from one place for every complaint. The function that `faulthandler` prints is still read for the same reason.

The signal tells of an overflow, by its address beside the stack pointer. That ended the guess from a printed stack, which took a deep walk for one. A `StackOverflowError` is an exception, so its recursion is still read from its log.

## A deliberate exit

The aim was to know it by its status and last message, and to delete the runs that find remarks. On the 34 logs that `bench/crash_corpus.py` had:

| | False hits | False misses |
|---|---|---|
| 984b4db8 | 6 | 1 |
| The last line alone (`by_last_line`) | 12 | 5 |
| **The last message, with the runs** | 4 | 0 |

The last line is often a farewell, so the runs stay. What changed is the rule for a line that is absent. It is excused if the crash keeps a message of the recording's that is no farewell and was never survived, though some crashes still have the line. Those runs are now made on the recorded build, and `winnow verify` applies the rule to results of 8c64a323 without runs.

A farewell is known by a short list of words, and the corpus says "bye", so the two hits that were mended flatter that list. The cure has a twin, which 984b4db8 had right and which is now the corpus's 35th case: one trace brings two bugs by chance, and both end with a farewell that is not on the list.

We then tried to excuse a line only if few of the eight crashes of the whole trace have it. Each cell has the false hits for the twin, and the false misses for a chance remark, of 200 draws each:

| At most so many have the line | It comes in 10% of the crashes | In 50% | Wrong in the corpus |
|---|---|---|---|
| **any number** | 200 and 0 | 169 and 31 | 5 |
| 2 | 192 and 8 | 35 and 165 | 4 |
| 1 | 170 and 30 | 5 and 195 | 4 |
| 0, as at 984b4db8 | 91 and 109 | 0 and 200 | 5 |

Each pair adds up to 200, since the two differ only in their words. A limit of 1 or 2 would suit the corpus, whose twin comes every other time and whose remark once in eight, but it only moves the error. So none was kept.

Four more rules were tried on the corpus, which now has 36 cases:

| | False hits | False misses |
|---|---|---|
| **As it is** | 5 | 0 |
| A hit must also be one by `by_experiment_alone` | 1 | 6 |
| A line that is marked INFO counts like any other | 4 | 2 |
| So does a line from before the last inputs | 4 | 1 |
| Two crashes differ if each has a line that the other lacks and no run has survived | 4 | 2 |

The third seemed to be free, with no false miss in 35 cases. But the corpus lacked its twin: a controller that says only "bye", after whatever earlier inputs had it say. That is the 36th. So each rule only moves the error, and none was kept. The stack at the exit would tell a compiled program's exits apart, but not an interpreter's, and was not built.

## A supervised exit

A controller that exited with a status, and was restarted by its wrapper, passed. Helpers fail all the time, so something must say which child is the controller.

| The child counts if | Why it lost or won |
|---|---|
| the same command is then run in its place | A loop that polls with a failing helper looks the same. Not built |
| it holds the port at its exit | Python closes its sockets on its way out, and a forked helper holds them all. Not built |
| a port closes when it ends | A standby that stops listening while a helper fails looks the same. Not built |
| **it was the oldest holder of a named port, or of all the switches' connections, when the run last came to rest** | It passes helpers, forks and a worker for each connection, and catches a controller behind a launcher that keeps its port open |

The tracer holds such a child at its exit until Winnow has read its output. Otherwise the wrapper's "restarting" would race with Winnow's kill, and the crash would have other last words each time. At first the child was never let go, so a wrapper that prints the stack and exits lost its say, and two crashes became one. It now has 1.2 s of rest to exit, and its words and status then count as before. It knows the child by a mark in `RLIMIT_LOCKS`, which Linux ignores, since Winnow has no channel to a watcher.
An exit with 0 is a recycling, and so is one that may have been asked for. At first only a delivered SIGTERM counted as asking, and an independent check had three correct controllers blamed: one reloaded on SIGHUP, one on SIGUSR2, and one took SIGTERM by `sigwait`. Now any such signal counts, and so does a status that names one, and any input's command for a `grace`. A controller that exits with 1 on purpose when it loses its lease is now blamed under a supervisor, as it always was without one.

That was a false blame which 984b4db8 did not have, and it is gone. An exit for a restart can have any status and any message: Kubernetes' controllers log a fatal error and exit with 1 when they lose their lease. So no list of statuses or of words tells it from a failure.

| The exit of a server whose supervisor lives on | Why it lost or won |
|---|---|
| is a crash unless its status is 0 | It blames a correct controller |
| is a crash if its status is 1, or its last line is marked as an error | It still blames the lost lease. Not built |
| never counts, as at 984b4db8 | It passes a controller that fails at every input |
| **is a crash after an uncaught exception or a `crash_name`, and otherwise leaves no verdict** | It gives no wrong answer. The supervisor restarts the child, so the other invariants can still fail the build |

The price is that a plain `exit(1)` under a supervisor is no longer a failure to minimize, until its last words are declared as a `crash_name`. A correct controller passes once its status is among `restart_statuses`, and an uncaught exception counts even then. A replay counts any exit that is like the recorded one, so stored traces come back. The tests that ended with `sys.exit` now raise an exception, and eight new cases have the exits.
An exit with 0 is now seen too. It is a crash with a `crash_name`, leaves no verdict after a traceback, and is otherwise warned of. To give it no verdict would cost every recycled worker its pass.

Still unseen: a daemon with no named port, such as `ospfd` under `watchfrr`; and an exit before Winnow has looked, as in the first start, where a wrapper may rightly try again. A controller that exits at every first connection gives a crash, a failed start or no verdict by its timing. It passed in none of 12 cases, with and without a supervisor (`tests/testbed/processes/test_servers.py`).

## The check of a fix

A crash on the new build is shown to be another by its process, status, `crash_name`, stack or uncaught exception. Only the rest needs [the count](bugs/a-crash-with-other-remarks-was-called-fixed.md), which is now made in every trace that has such a crash. That costs a true fix its verdict if another exit with the same last line comes only where the bug itself does not.

## Python's main thread

An audit hook in the preloaded library hears of each uncaught exception, and leaves a named mapping for Winnow to find. That replaced 170 lines that read `except` clauses and classes from the source, and it also sees a death whose `sys.excepthook` prints no traceback. Without the hook, a traceback from the main program leaves the run with no verdict while other threads live.

## A silent log

A log that is only for errors and one that has moved look alike. So if a log has had no line, the other text files that the run has written in its folder are searched too. A forbidden line there costs the verdict. All that an image writes lies in that folder, so its shipped log now counts. 
The timekeeper stops at each `open` and `connect` anyway, so it now lists what each process of the target writes or calls. Outside files among those are searched too. A process that has called syslog or journald, and has never opened its silent log, has no verdict.
To give the run a `/dev/log` of its own would let Winnow read those lines, but an ordinary user cannot make that name where the machine lacks it. A call to one of eleven usual ports of log servers now counts as one to syslog does. To count any port would cost the verdict of a correct controller that has looked a name up. A run that is not traced, another port, and a datagram that is sent with no `connect` are still unseen.

## What an independent attempt found

| Find at 4395c038 | What was done |
|---|---|
| An unfixed build was called fixed if its child's handler exited with 0, and a child's fault passed if its handler raised SIGKILL, or if it was Go's | Each now counts |
| So was a build that had only put its deliberate exit under a supervisor | On another build, a child's failing exit counts if it has the recorded message |
| Two bugs were one if C++'s templates, or a stripped static C library, filled the top three frames | The first are skipped. Of the second, eight more frames count |
| Two segfaults by ctypes are one without `faulthandler` | See [below](#pythons-own-frames) |
| A helper that dies of SIGILL on purpose keeps a controller from starting | See [below](#feature-tests) |
| A fault during `controller-stop` passes with a warning | Left, as an exit then has never counted |

## Python's own frames

Two segfaults by ctypes have the same stack in C.

| Option | Why it lost or won |
|---|---|
| Set `PYTHONFAULTHANDLER=1` | Each abort's log would end with a stack, and no longer with the complaint by which a stored trace knows it. Not built |
| Read the interpreter's frames from its memory | That takes a table of offsets for each version before 3.13. Not built |
| Enable `faulthandler` on a file that is kept open | Forks would share it, and a daemon closes it. Not built |
| **Enable it on the highest descriptor, and put a file in memory there once the fault has come** | The log and the descriptors stay as they were. The unwinder reads the file |

The preloaded library does that as Python begins to run its program, and only if no handler of faults is set, since a JVM's or a sanitizer's must stay. A static or an embedded Python is not reached.

## Feature tests

984b4db8 passed a controller that tries an instruction in a child, and the watch on children's deaths made its start fail.

| Option | Why |
|---|---|
| Excuse every fault of a start | It would excuse the commonest crash of a restart |
| Excuse SIGILL and SIGSYS | Rust's and the compilers' traps are SIGILL, and some tests end with SIGSEGV |
| Excuse a stack, at any time, once the first start has shown it | A helper that crashes at each call would never count |
| **Excuse it only before the process has come up, if the first start had it too, and if no younger process then runs the same command** | The last condition catches a supervisor's child whose first try fails by chance |

A real test dies because the machine lacks an instruction or forbids a call. That is SIGSYS, or SIGILL anywhere but at `ud2` or `ud1`, which are the compilers' traps. Such a death in a child is now never blamed. In the first start it is excused though forked workers follow. Later it leaves no verdict, since a helper that was built for another processor dies alike.
A later test that ends with another fault still counts, since nothing tells it from a helper's crash. So does one in a fork if forked workers follow, since they have its command. A process with no `ready` and no switches has come up at once.

## Random words

The proof that a word is random began anew after six misses, so a rare crash never finished it. Its sightings now add up over the replays of a trace. It takes as many as before.

## What was not measured

`bench.false_fixes` was not run through, because the machine was overloaded. One fresh result of `tenth-move` was checked at 7231f626, and its true fix was called fixed. So the cause of [its inconclusive checks](what-the-fixes-cost.md) is still unknown. They named a loop, which is no crash, so none of the changes here bears on them.

**Tests.** `tests/trace/test_stacks.py`, `tests/fixes/test_similar_crashes.py`, `tests/replay/test_crash_remarks.py`.
