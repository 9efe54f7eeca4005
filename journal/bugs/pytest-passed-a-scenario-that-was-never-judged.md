# pytest passed a scenario in which no input was ever judged

**How it showed.** A scenario left one `channel-down` in force, and broke an invariant. Its test passed in silence.

**Found by.** An independent check of the clients.

**Cause.** No invariant but `crash` is checked while a channel is down, or without a majority. The run only warned of that, and pytest shows no warning of a test that passes.

**Fix.** If no settle after an input was judged, the run lists all those invariants under `idle_invariants`, for which the test fails. A scenario that ends in such a fault after a settle that was judged still passes.

**Test.** `test_pytest_fails_a_scenario_in_which_no_input_was_ever_judged`.
