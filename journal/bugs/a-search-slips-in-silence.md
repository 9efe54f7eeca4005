# A search can slip to another bug without saying so

This bug is mended in part, and the rest is [a limit](../../docs/limits.md#two-bugs-that-look-like-one).

**How it showed.** Of 273 results of failures that the fuzzer had found, four were of another bug by the controller's own notes, and three of those stated no doubt.

**Found by.** The project's own earlier notes.

**Cause.** There are two. A trace whose batch had begun was reported even if replays of the recording's last changes had since contradicted it, and its doubt looked only at the recording's own diagnosis.
And two bugs may have one witness and one diagnosis, so that nothing which Winnow sees of a run tells them apart.

**Fix.** For the first, a result states its doubt whenever those replays contradict it. For the second we have none. We considered doubting a result whose last input comes before the recording's last burst, since the
recording was still sound there. But a slip to a bug with the same witness ends with the very input that made the witness, so the rule would not see it. `winnow fixed` replays the original trace too, which is where such a bug shows again.

No search can mend it. Say that a timer's bug needs five flaps, a race needs the last three of them, and both have one witness and one diagnosis. Take a second controller that has only the race.
Every candidate with the five flaps has the three, so each replay of the two controllers has the same outcome and the same diagnosis. A search sees nothing else, and must say the same of both.
To doubt the first result is therefore to doubt the second, which is sound, and with it every result from which an input was cut.

**Test.** `test_a_result_that_its_scene_contradicts_states_its_doubt` in `tests/minimize/test_slipping.py`, and `test_a_result_claims_no_more_than_its_violation_since_two_bugs_can_look_like_one`.
