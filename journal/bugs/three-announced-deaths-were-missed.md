# Three deaths that runtimes announce were missed

**How it showed.** A JVM's thread with a full heap, a Python thread over 1,000 frames deep, and a worker process with a dot in its name each died in a run that passed.

**Found by.** An independent check of single runs at 8c64a323.

**Cause.** No pattern had the first or the last. The second lacks the frame of the runtime, since Python keeps only the last 1,000.

**Fix.** Two patterns, and a traceback of exactly 1,000 frames after the words of a death counts as one.

**Test.** `test_a_death_is_seen_though_its_runtime_words_it_unusually`.
