# `fixed` passed the very same build, since its invariant looked in the wrong folder

**How it showed.** An invariant ran `! grep ERROR {here}/ctl.log`. `winnow fixed` and `regress` passed a target that was byte for byte the one that had failed.

**Found by.** An independent check of the clients.

**Cause.** On another build, every `{here}` in a recorded command was turned into a folder of the recorded files, in which the controller writes nothing.

**Fix.** That folder now [also shows what the run has written](a-laxer-limit-in-a-variable-passes-for-a-fix.md).

**Test.** `test_a_recorded_invariant_sees_what_the_new_build_writes_beside_its_files`.
