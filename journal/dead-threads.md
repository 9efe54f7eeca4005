# A thread dies, and its process lives

**The problem.** A toy's polling thread died of a `TypeError`, and the run passed.

**Which lines count.** To take every stack for a death would blame controllers for the exceptions that they catch and log after each fault. So only a runtime's own announcement counts.
The logs of 22 small programs that die, and of five that only log an exception, are the test data. Making them corrected three guesses: eventlet announces nothing, and is known by its hub's frame; os-ken has two wordings; and Rust puts a thread's number after its name.

An independent check then showed that the words do not suffice: `logging.exception("Exception in thread %s:", name)` in a handler was blamed. To ask for them at the start of a line would still blame a `print`.
But a Python traceback begins at the frame that caught it. So the words of `threading` and `multiprocessing` count only once a traceback begins in that runtime.
The same check had `never` pass a coloured word, a last line with no newline, and a log that had been renamed. A terminal for the output would also make C flush each line. That was not tried, since it changes what many programs print.

**Naming a death.** The first plan was to read it as a crash is read. But eight Python threads that die at once write over each other, even within a line. A frame still first appears after its caller, so the name is the error's type and the last new frame of the program's own.
The message is added only if one thread died, and a name without it matches one with it.

**Crash or exception.** The JVM prints the same words when its main thread ends the process. That must stay a `crash`, under its old name. So Winnow lets the controller rest for half a second before it reports an `exception` or a forbidden line. That is skipped time, except in a certificate's replays.

**Cost.** `python -m bench.real_frames` gave 2.7 to 4.7 µs for each line of the log in four runs, with one pattern under `never`.

**Not seen.** A death that nothing logs, as of an asyncio task to which the program still holds a reference. Nor that of a Python thread whose traceback `sys.tracebacklimit` has cut.
