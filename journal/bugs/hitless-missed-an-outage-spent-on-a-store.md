# `hitless` missed an outage in which the controller talked to its store

**How it showed.** A new master emptied the tables and read from Redis for 3 s. With `outage = 1.5` the run passed.

**Found by.** An independent check of single runs at 0a0dabb9.

**Cause.** Only the busiest machine's CPU time counted.

**Fix.** That stays the measure for blame, since Winnow's relaying makes such a talk slower than it would be. But the time of the other machines and of Winnow is now added up too, while no table changes. If that takes an outage over the limit, the run has no verdict. A wait for the disk is still left out.

**Test.** `test_an_outage_in_which_the_controller_keeps_asking_a_peer_does_not_pass`.
