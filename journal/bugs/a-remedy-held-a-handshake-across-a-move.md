# A remedy held a handshake back across a move, and the result failed the correct build

**How it showed.** A toy loses a move in every second life after a restart. To make that dependable, the search held the FEATURES_REQUEST until after the move. The result had 17 hits in 17 replays, and failed the correct build in 5 of 5.

**Found by.** An independent check of the search at 8211b88c.

**Cause.** A move counted as heard if a packet-in went onto an open connection. The wait before the move was kept, but the hold undid it.

**Fix.** [Every replay is measured as it was played](../one-rule-for-a-fair-test.md). The calm before a move does not count the time in which a message of its switch was held, and begins anew when that switch connects. That also covers a move that is aimed at a handshake.

**Test.** `test_an_unfair_replay_is_refused_unless_its_recording_was_as_unfair` in `tests/replay/test_demands.py`.

**Cost.** Such a bug's result repeats, as it should.
