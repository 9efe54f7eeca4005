# A test of late violations needed an idle machine

**How it showed.** On busy cores, `test_a_build_that_only_puts_the_violation_off_has_not_fixed_it` found the replay of the mended build inconclusive, and not missed.

**Found by.** The test suite.

**Cause.** The test, and not Winnow. When the machine is overloaded, a replay with no violation rightly says nothing about the build.

**Fix.** The test rules the machine's trouble out, as [two others](two-tests-of-deadlocks-needed-an-idle-machine.md) do. It demands what it did before.

**Test.** The same.
