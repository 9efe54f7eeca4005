# `hitless` excused hosts that were moved onto an empty switch

**How it showed.** At `switch-up` a controller steered working paths into that switch 3 s before it filled its table, and passed.

**Found by.** An independent check of single runs at 0a0dabb9.

**Cause.** Any frame that ended at a place which an input had touched was excused. That is meant for failures of which the controller has yet to hear.

**Fix.** A switch that has come back is no such place.

**Test.** `test_a_switch_that_comes_back_excuses_no_hosts_that_are_moved_onto_it`.
