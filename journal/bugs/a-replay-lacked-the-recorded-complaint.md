# A replay that never said the recorded complaint was a hit

**How it showed.** A log that ended with "the lease went backwards" and "goodbye" was reproduced by "goodbye" alone. Any two complaints were one if over 8 KiB of other lines followed.

**Found by.** A reading of the documents at 8c64a323.

**Cause.** Only the very last line had to come back, and lines beyond 8 KiB were forgotten.

**Fix.** Unless a stack names the crash, a replay must have said every new line of the recording's end that does not call itself unimportant. Deeper lines are compared by one hash. `winnow verify` holds stored results to the same rule. A certificate that has kept no last words cannot be checked so: its file lacks the recording.

**Cost.** A result can keep an input that only brings a remark. A remark that came by chance can cost the result, until a `crash_name` is declared.

**Test.** `test_a_crash_that_lacks_the_recorded_complaint_is_another` and `test_a_replay_may_add_a_plain_line_to_the_recorded_ones_but_not_lack_one`. The second turns round six cases that had asked for the old answer.
