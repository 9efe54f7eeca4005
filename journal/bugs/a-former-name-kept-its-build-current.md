# A check of an old release closed a bug of the latest night's build

**How it showed.** Nights ran on "ctl-1.9" and then on "ctl-1.10", which failed. A clean check of the first listed that bug as `fixed`, and further failures did not reopen it.

**Found by.** An independent check of a fix.

**Cause.** [An earlier fix](a-fix-in-the-current-build-was-not-recorded.md) kept the current build by the target's exact name. So the last night's build under each former name stayed current for good, and for every bug.

**Fix.** A build is no longer current once another is fuzzed under a kindred name. Nor is it current for a bug, if a build that has shown that bug has been fuzzed since, under any name.

**Test.** `test_the_last_night_under_a_former_name_does_not_keep_its_build_current`.

**Cost.** Of two branches with kindred names, only the one that was fuzzed last has a current build. A clean check of the other closes a younger build's bug only at its own next night.
