# An invariant whose script lay in the bundle came from the new build

**How it showed.** An invariant ran `{bundle}/check.sh`. A build with the same bug and an emptied script replayed cleanly, which `fixed`, `regress` and `bisect` take for a pass.

**Found by.** An independent check of the clients.

**Cause.** The recorded invariants were given the recorded build's `{here}`, but the new build's `{bundle}`.

**Fix.** In the command of a recorded invariant, `{bundle}` is now the recorded bundle, which is unpacked beside the new one. A target with no bundle is refused.

**Test.** `test_a_laxer_invariant_in_the_new_builds_bundle_fixes_nothing`.

**Cost.** Such a replay needs both bundles on its machine. A target in a trace has the new key `recorded_bundle`, which changes no build's digest.

**Later.** `{installed}` was still the new build's. [A more general fix](a-laxer-limit-in-a-variable-passes-for-a-fix.md) has mended that, and replaced this one: `test_a_laxer_invariant_in_what_the_new_build_installs_fixes_nothing`.
