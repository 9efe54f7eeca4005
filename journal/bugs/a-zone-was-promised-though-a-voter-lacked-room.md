# `winnow stores` promised any zone, though the farm would have refused all work

**How it showed.** With 900 MiB free on one voter, it said that any zone might be lost. After another zone was lost, 72 of 74 traces were refused.

**Found by** an independent check of the stores at 8c64a323.

**Cause.** The command had its own rule for room, which left out the voters' half of the reserve. With a bucket it checked nothing.

**Fix.** The command and the coordinators ask the same function, `lack_of_room`. With a bucket, a store outside the zone must be able to save to it.

**Test.** In `tests/farm/operate/test_zones.py`, `test_a_zones_loss_is_not_survived_if_a_voter_outside_it_is_short_of_room` and the test after it. `test_a_farm_that_has_no_room_for_a_trace_is_not_whole` expected a farm with three quite full voters to be whole, though that refuses every trace. It now expects the opposite, and has two more cases.
