# A recorded word was taken for random because another bug's was

**How it showed.** "cannot open config" was certified by replays that each said "cannot open" and nine random letters.

**Found by.** A reading of the documents at 8c64a323.

**Cause.** Nothing asked whether the recorded word was like the eight new ones.

**Fix.** It is refused if it alone has another length, or alone is in the build's files. To refuse every word that never comes back was rejected: no crash with a random name would get a result. A fixed word of the same length that comes from a bundle or a library is still taken for random, and the verdict quotes it.

**Cost.** By calculation, a random word of varying length is refused in at most 4% of proofs.

**Test.** `test_a_recorded_word_that_alone_has_another_length_is_not_random`, `test_a_recorded_word_that_alone_is_in_the_builds_files_is_not_random`.
