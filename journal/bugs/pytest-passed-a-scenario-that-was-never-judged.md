# pytest passed a scenario in which no input was ever judged

**How it showed.** A scenario left one `channel-down` in force, and broke an invariant. Its test passed in silence.

**Found by.** An independent check of the clients.

**Cause.** No invariant but `crash` is checked while a channel is down, or without a majority. The run only warned of that, and pytest shows no warning of a test that passes.

**Fix.** If no settle after an input was judged, the run lists all those invariants under `idle_invariants`, for which the test fails. Nor has a scenario a verdict if its last change of the network was not judged, though an earlier settle was. One that ends in nothing but such a fault passes, since no invariant applies to that.

**Test.** `test_pytest_fails_a_scenario_in_which_no_input_was_ever_judged`, `test_a_scenario_does_not_pass_if_its_last_change_of_the_network_was_never_judged`.
