# With `--upgrade-from`, a build was blamed or passed without being run

**How it showed.** A result with no upgrade in it failed every later build, reopened its fixed bug, and made `bisect` name a correct commit. `fuzz` passed a build that could not start in 8 of 22 runs.

**Found by.** Independent checks of fixes, nights and the testbed at 8c64a323.

**Cause.** Replicas always began as the old build, and nothing asked whether one was upgraded.

**Fix.** A run's summary says if only the old build ran. Its failure is then booked under that build, and another build is tried in that one's place. Such a run never passes, so the fuzzer ends with an upgrade if it has had none. A replay that fails before its upgrade is inconclusive. Once one replica is upgraded, any failure is the new build's, since it may have provoked it.

**Cost.** A fuzzing run can go on for an upgrade after its events or time are up.

**Test.** The first four in `tests/fixes/test_who_failed.py`.
