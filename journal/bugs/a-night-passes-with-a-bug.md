# A night exited with 0 though its build had a bug

**How it showed.** An independent check found three ways. All of a night's runs crashed, while somebody found the bug fixed in a branch. The night's own replays reproduced an open bug, which its fuzzing then missed. And a second night on a build printed "1 back", and left the bug `fixed`.
Under `--fail-on new`, a bug that got its first result just after its night had ended was never new in any night, and nor was one that got no result and broke the same invariant as an old bug. A known bug whose replays were inconclusive was passed over.

**Found by.** An independent review of `422eb5c`.

**Cause.** The status went by the bug's state on the farm, and not by what is known of tonight's build. The second night's writes had the first one's keys, and were dropped as repeats.

**Fix.** Any unmuted bug that tonight's fuzzing or replays have shown, or that was last seen in this very build, counts. A bug that was still unsorted when the night before ended is new, and a failure with no result counts as known only if some result had its first guess. A replay with no verdict is a complaint.
Each command makes its build the current one afresh, and a verdict's key holds the time of the check before it.

**Test.** `tests/cli/farm/test_night_status.py`, and `test_a_failure_with_no_result_is_known_only_if_some_result_looked_like_it`.

**Cost.** Under `--fail-on any`, every night fails until each open bug is fixed or muted, as the documents always said.
