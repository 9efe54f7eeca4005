# The check of a fix widened a mute

**How it showed.** A muted bug had got a result by another trigger, which the mute did not cover. On the build that fixed the bug, another bug cut that result short, so it was left open as a bug of its own. That one was muted, and later nights passed builds that had it.

**Found by.** A reading of the code at 9623d6fa. It was reproduced on the real API, with replays that a table answers.

**Cause.** What a fix leaves open is muted like its bug, and a new mute covers all results that there are by then.

**Fix.** It is muted only if the old mute covered every one of its results. `GET /v1/bugs/BUG` names the others in `beyond_mute`.

**Test.** `test_what_a_fix_leaves_open_is_muted_only_if_the_old_mute_covered_it`.
