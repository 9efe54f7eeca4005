# Steering changed what a seed means in Go and Java

**Found by** an independent check of one run's verdict at 8211b88c.

**How it showed.** Goroutines that seeded their generators with one shared time got different numbers, in 7 of 7 steered runs. A Java checker got other numbers from a seed than the process that it checked. A JVM with `-XX:ArchiveClassesAtExit` did not start. Each was reported as the controller's failure.

**Cause.** A breakpoint in Go and an agent in the JVM replaced any seed that looked like a time. Other threads passed the breakpoint while one stepped over it, commands were not steered, and some of the JVM's options allow no agent.

**Fix.** Both mechanisms are deleted. No seed that a program chooses is replaced.

**Test.** `test_a_time_that_is_used_as_a_seed_gives_what_it_does_outside_winnow`.

**Cost.** See [the decision](../steering-proves-nothing.md#what-it-costs).
