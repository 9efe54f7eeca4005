# A violation counted though Winnow had guessed how a connection ended

**How it showed.** A slow reader that wrote to a killed peer lost data, and a slow death showed a close in place of a reset. A later violation counted, with a warning.

**Found by.** An independent reading of the documents at 8c64a323.

**Cause.** Those guesses were not among the network's reasons for doubt.

**Fix.** They are now, so the violation is kept in its trace and gets no verdict.

**Test.** `test_a_violation_says_so_if_a_slow_reader_has_lost_a_killed_peers_data_by_writing`, `test_the_peer_of_a_process_that_is_slow_to_die_sees_the_true_end_or_the_run_says_so`.
