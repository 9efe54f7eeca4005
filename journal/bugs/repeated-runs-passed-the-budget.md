# `--max-replays` was exceeded threefold if a crash had a random word

**How it showed.** `--max-replays 20` started the controller 60 times, and reported 16 replays.

**Found by.** An independent check of the search at 8c64a323.

**Cause.** One replay can make 16 runs to prove a word random, and the budget counted it once.

**Fix.** Every run of a local search takes its number from one counter that the replays' processes share. A search that is carried on counts each replay of the earlier command once.

**Test.** `test_the_runs_that_prove_a_word_random_count_towards_the_budget`.
