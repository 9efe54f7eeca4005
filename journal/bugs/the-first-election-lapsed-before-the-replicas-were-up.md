# The ordering of the first election lapsed before the replicas were up

**How it showed.** On busy cores, `test_a_scenario_names_the_winner_of_each_election` had the wrong first winner. With six busy loops on each core, the named replica won 5 times in 15, as by chance.

**Found by.** The test suite.

**Cause.** Winnow, and not the test. An ordering lapses after about three times its limit even if the controller is never idle. For the first election that was 0.8 s from the start of the run, and replicas can take longer than that to start.

**Fix.** While a process is still starting up, only idle time counts towards that limit. That left 1 election in 20 to a rival that was up before the winner.
So until the winner's controller has spoken to a switch, its rivals' clocks run at a fiftieth. The named replica then won all of 159 elections, 52 of them with four busy loops on each core.

**A third cause.** The test's toy still had the wrong winner in 42 of 55 runs, when four ran at once on three cores. It calls `stat` in a loop, and the timekeeper stops a thread at each such call.
Once the controller had not slept for a quarter of `grace`, Winnow looked at its threads in `/proc`, and took a stopped one for idle. That false idle time used up the ordering's limit.
A thread that the timekeeper has stopped now counts as busy, if its processes have used any CPU since the last look. In the same setting the named replica then won 74 times in 74.

**The rivals were held for too long.** An independent check of the fix found that a winner which needs a rival's vote before it speaks then lost 1 election in 6. The rivals are no longer held while the winner listens and the controller is idle.

**Test.** `test_a_scenario_names_a_first_winner_that_needs_a_rivals_vote_before_it_speaks`, and `tests/replay/test_elections.py::test_a_scenario_names_the_first_winner_though_the_replicas_take_long_to_start`.
