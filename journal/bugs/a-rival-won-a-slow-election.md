# A rival won a replayed election that had been slow in the recording (open)

**How it showed.** `test_a_replay_has_each_election_won_as_it_was_and_exports_that` failed now and then: in 6 of 150 runs on an idle core, and in 11 of 48 with six runs on each core. One of its eight elections went to the other replica.

**Found by.** The test suite.

**Cause.** Winnow, and not the test. For 0.8 of the time that the recorded election took, all clocks run at two thirds, and only then is the winner favoured. Kestrel draws its timeout from 0.25 to 0.45 s, and counts it from a heartbeat up to 0.05 s before the fault.
If both replicas had drawn long timeouts in the recording, and the rival now drew a short one, its timer fired during that wait.

**Fix.** The wait for an election that was slower than the recording's median is shortened to the median's, but by a quarter at most. On an idle core the test then passed 150 times in 150. To shorten every wait, or to slow the rivals more, would delay the quick elections, since a rival gives no vote until its own clock allows it.

**Still open.** If most of a recording's elections were slow, nothing shows how short a timeout can be. An overloaded machine makes them so, since the votes take long, and it also makes Winnow late in favouring the winner. With six runs on each core the test still failed 6 times in 48.
And the first election goes to a rival if its winner listens and then sleeps for over eight times as long as the rival does. To hold the rivals meanwhile [was tried](the-first-election-lapsed-before-the-replicas-were-up.md), and kept a winner from the vote that it needed. Either lowers the rate at which a bug comes back, and blames no controller.

**Test.** `test_a_slow_election_is_won_as_it_was_though_a_rival_now_draws_the_shortest_timeout` in `tests/replay/test_elections.py`. Its second case is expected to fail, and so is `test_a_scenario_names_a_first_winner_that_sleeps_for_long_once_it_listens`.

**Cost.** A slow election may come up to a quarter sooner in a replay. A stored result keeps its own waits.
