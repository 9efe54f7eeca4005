# A worker's notes said that a replay was for a certificate whenever its log was kept

**How it showed.** `in_batch` in `replays.jsonl` was true for spot checks too, so whoever counted a batch's replays from the workers' own notes found more than five.

**Found by.** An independent review of `422eb5c`.

**Cause.** A worker was told only whether to keep the log, and wrote that down in its place.

**Fix.** The task says whether the replay is one of a batch.

**Test.** `test_a_workers_notes_say_of_just_the_replays_of_a_batch_that_they_are`.
