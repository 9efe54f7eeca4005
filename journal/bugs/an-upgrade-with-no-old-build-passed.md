# A scenario with an upgrade passed though nothing was upgraded

**How it showed.** A build could not read its predecessor's state. The exported scenario passed on it under pytest, and under `record` with no `--upgrade-from`.

**Found by.** An independent check of the verdicts on builds at 3cb07e16.

**Cause.** With no old build, `controller-upgrade` was a restart, in silence.

**Fix.** Such a run has no verdict, and names the option. Under pytest, use the trace, which carries both builds.

**Test.** `test_an_upgrade_with_no_old_build_does_not_pass_for_one`.
