# "No input can go" was false for a bug with a window in time

**How it showed.** A toy crashed if one link failed two to three seconds after another. The result kept a `link-up` of a live link, and failed 3 times of 3 without it.

**Found by.** An independent review of `422eb5c`.

**Cause.** If the best trace had waits, each input was left out only with more time in its place, which overshot the window.

**Fix.** Each such cut is also replayed with just the waits that the best trace has.

**Test.** `test_no_single_input_can_go_from_the_result_of_a_window_in_time` in `tests/minimize/test_search_endings.py`.

**Cost.** Two more replays for each input of a trace that has waits.

## At the window's edge

**How it showed.** That test failed in 2 of 9 runs when six copies shared one core. Both results had a wait of 1.6 s and four needless inputs, each followed by a settle of 0.1 s.

**Cause.** The sum lay just inside the window. Without an input the trace lost a settle and was too short, and with ample time in its place it was too long. The load had only made the search come upon such a trace.

**Fix.** The last check also puts a wait of just that input's time in its place: its own wait, or else its settle. That is done only for a trace that comes back dependably, so one that comes by chance may still keep such an input.

**Test.** `test_inputs_that_only_fill_up_a_window_in_time_give_way_to_a_wait`.

**Cost.** Two more replays for each inner input of a trace that has waits.
