# An invariant that was checked only before the first input was not called idle

**How it showed.** A target's only invariant besides `crash` had `needs = "all"`, and a scenario began by crashing one of three replicas. `idle_invariants` was empty, and the scenario passed under pytest on a broken build.

**Found by.** An independent check of a fix.

**Cause.** One flag said for all invariants whether an input had been judged, and the command's run at the start counted as a check.

**Fix.** Each invariant is idle unless it was itself checked after an input. The scenario then fails. If another invariant did judge it, pytest only warns, since no scenario that leaves a replica down could otherwise pass on such a target.

**Test.** `tests/fixes/test_blinded.py::test_nor_one_whose_faults_rule_out_its_only_invariant`.

**Cost.** A night complains of such an invariant if no run checked it after an input.
