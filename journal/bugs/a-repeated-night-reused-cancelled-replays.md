# A repeated night took the replays that it had given up for answers

**How it showed.** The workers were away until the command gave up the known bugs' replays. Once they were back, the same command left the night unjudged again, with "cancelled by admin".

**Found by.** An independent check of the nights at 6ab5cabb.

**Cause.** The jobs' keys are made from the night's, so the second command got the cancelled jobs back. Ctrl-C leaves such jobs too.

**Fix.** A job that is cancelled already when it is asked for is asked for again, under the next key.

**Test.** `test_a_repeated_command_asks_again_for_the_replays_that_it_gave_up`.
