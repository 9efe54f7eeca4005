# A needless input of a flaky bug was called needed

**How it showed.** Of 200 planted bugs that come every other time, 2 got a result with a needless input and the words "no input can go". In the model of 300 hard bugs, one such result said "its first round needs each input".

**Found by.** The search's models.

**Cause.** Misses without an input were weighed by the rate of the best trace, which was picked for its hits. Seven or eight misses then passed for proof. In the third case the trace was taken to be sure, since none is reported until that has been shown. But it was reported in its form that repeats, and two misses stood as proof.

**Fix.** An unreliable trace needs ten times the odds. The claim of a result that repeats goes by the measured rate, and is otherwise "no input could go in the replays that were tried". The first two searches are now exact, and no result of the 300 makes a false claim.

**Cost.** 9% more replays for a bug that comes every other time and cannot repeat, and 3% in the model. A dependable bug pays nothing.

**Test.** `test_eight_misses_do_not_make_an_input_of_a_flaky_bug_needed`, `test_a_result_that_repeats_calls_no_input_needed_as_if_it_were_sure`.
