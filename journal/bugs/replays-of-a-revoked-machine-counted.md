# A job of replays kept a revoked machine's answers

**How it showed.** A machine was revoked while the job was open. The job ended with "5 of 5", of which two were that machine's.

**Found by.** An independent check of a record of requests at 62aec971.

**Cause.** Only a search forgot the answers of a revoked or outvoted machine.

**Fix.** An open job of replays logs each such answer as lost, and has the replay made again. Its history shows the answer as `voided`, and its list of attempts leaves it out.

**Test.** `test_a_job_of_replays_forgets_the_answers_of_a_revoked_machine`.
