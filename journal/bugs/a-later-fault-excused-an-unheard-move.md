# A fault well after a move let the search move that host while its channel was down

**How it showed.** A host moved in calm, and half a second later its switch's channel went down and up. The result moved the host between those two inputs, and failed the correct build in 5 of 5 replays.

**Found by.** An independent check of the search at 8211b88c.

**Cause.** Any later fault of a move's burst marked it as unheard, unless the controller had changed a table since. A bug that loses a move changes none. One mark on the recording then excused every way of losing that move.

**Fix.** A fault marks a move only within a fifth of `grace`, for which the fuzzer waits too. And [each demand of a replay](../one-rule-for-a-fair-test.md) is compared with the same demand of its recording, so one liberty excuses no other. That is read from the records, and so holds for stored traces too.

**Test.** `test_one_liberty_of_a_recording_excuses_no_other` in `tests/replay/test_demands.py`, and `tests/bench/test_fair_hits.py`.
