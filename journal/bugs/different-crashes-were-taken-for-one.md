# Different crashes were taken for one, and one crash for two

**How it showed.** An independent check recorded an IllegalStateException in Java, and got a certified result that died of a NullPointerException elsewhere.
The same happened under `asyncio.TaskGroup`, in Go and Rust, and with a sanitizer. The other way round, a fatal line with a date could not be replayed after midnight,
an assertion that listed its state kept needless inputs in a result, and so did a harmless earlier line with the word "fault".

**Found by.** An independent review of `422eb5c`.

**Cause.** A crash was known by one masked line among the last twelve of its log. Only Python's plain tracebacks gave a function.

**Fix.** `trace/crashes.py` reads a log as entries, each a line with its stack, and knows a crash by the reports that end the log: the error, and the innermost function that is the program's own.
It has 5,000 lines to read, and a trace keeps the error even above a long stack. Dates and lists are masked. Words from before the last group of inputs need not come back.

An older trace is read anew from the 40 lines that it kept. Its stored words stay as they are, so its certificate still verifies. If those lines begin in the middle of a stack, any crash with the same ending counts, as it did.

Two crashes that print the same error in the same function, or in Rust the same file, are still one. A line's number cannot tell them apart, since it moves from build to build.

**Test.** `tests/minimize/test_same_crash.py`, `tests/minimize/test_deep_stacks.py` and `tests/testbed/processes/test_crash.py`.

**Cost.** A crash in Go, Java or Rust has a longer name than it had, so a farm may list a known one a second time. A witness has a new field, `last_words`.
