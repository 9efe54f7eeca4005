# A fuzzer that learns

**The problem.** On the sample controller with all its bugs on, 483 of 500 campaigns stopped at their first violation, after 278 inputs in the
median. Fuzzing got 3% of the workers' time, two of the ten bugs were never found, and one was minimized 118 times.

The fuzzer was rewritten without reading the planted bugs. Commit 4488833 holds the one that it replaces.
