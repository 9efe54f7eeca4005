# A move that an election lost by itself counted as the recorded bug

**How it showed.** [An earlier hunt](../hunting-false-answers.md#a-move-that-nobody-heard) admitted it. If the machine holds a master up just as a host moves, another takes over and never hears of the move. A sound controller then shows the symptom of every bug that forgets a move.

**Found by.** The project's own earlier notes.

**Cause.** A move was marked as unheard only if one of Winnow's own faults had hit the replica that was told.

**Fix.** It is also marked if that replica is no longer the switch's master when the network has settled, and no input can have brought that about.

The two results of that hunt which hit with their bugs off were not kept, so it is still not known whether this was their cause.

**Test.** `test_a_move_that_is_lost_in_an_election_which_no_input_caused_is_marked` in `tests/testbed/test_unheard.py`.
