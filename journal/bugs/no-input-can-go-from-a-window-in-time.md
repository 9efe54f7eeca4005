# "No input can go" was false for a bug with a window in time

**How it showed.** A toy crashed if one link failed two to three seconds after another. The result kept a `link-up` of a live link, and failed 3 times of 3 without it.

**Found by.** An independent review of `422eb5c`.

**Cause.** If the best trace had waits, each input was left out only with more time in its place, which overshot the window.

**Fix.** Each such cut is also replayed with just the waits that the best trace has.

**Test.** `test_no_single_input_can_go_from_the_result_of_a_window_in_time` in `tests/minimize/test_search_endings.py`.

**Cost.** Two more replays for each input of a trace that has waits.
