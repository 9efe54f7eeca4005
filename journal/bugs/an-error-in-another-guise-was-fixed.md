# An error that had moved into a timer's thread was called fixed

**How it showed.** Three replays of the new build broke `exception` with the recorded crash's `KeyError`, and `fixed` exited with 0.

**Found by.** An independent check of the verdicts on fixes at 8c64a323.

**Cause.** In a variation of the result, only a violation of the recorded invariant was suspect.

**Fix.** Any violation that the old build does not show there makes the check inconclusive. So does one at or after the recorded inputs of the original trace. A passing harm earlier in that long run is still only told of, since the old build's hits keep no record of theirs.

**Cost.** A true fix that uncovers a second bug passes only once that is fixed too. With Kestrel's nine other bugs left on, the fixes of `stuck-handover` and `takeover-gap` passed, and that of `tenth-move` was inconclusive for another bug's loop.

**Test.** `test_an_error_that_has_moved_into_a_timers_thread_is_not_fixed`. `test_another_bug_in_the_neighbourhood_is_told_of_and_not_taken_for_this_one` had expected a pass.
