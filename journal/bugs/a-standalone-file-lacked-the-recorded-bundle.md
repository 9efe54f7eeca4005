# A standalone file lacked the bundle of its invariants

**How it showed.** A replay on another build was saved with `--logs`, and exported as `standalone`. On another machine it could not be replayed: "this machine does not have the build's bundle".

**Found by.** Its author, while reading the code for other cases.

**Cause.** Such a trace needs two bundles, the new build's and the one with the recorded invariants. The export, `submit` and `fetch` knew only of the first.

**Fix.** They take every bundle that a run needs. In a standalone file the archives follow each other.

**Test.** `test_a_replay_on_another_build_keeps_its_first_judge_when_it_is_saved_and_sent_on`.

**Cost.** An earlier version calls a standalone file with two archives damaged, unless it has the first bundle already.
