# A night passed though its whole farm stood still

**Found by** an independent check of nights at 8c64a323. Every node was paused for 60 of 144 s, and the night counted at most 6 s as idle.

**Cause.** A shift counted as work from its start to its end.

**Fix.** A coordinator notes each time that it stood still for over 5 s. Neither its shifts nor any search count as work then.

**Test.** `test_a_night_does_not_pass_if_its_whole_farm_stood_still_for_long`.
