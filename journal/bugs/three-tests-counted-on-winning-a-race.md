# Three tests counted on winning a race of 5 ms

**How it showed.** On a machine with a load of 250, the trigger of Kestrel's `half-handshake` missed four times in a row, and a replay of it missed. Another replay was inconclusive where a test wanted a miss.

**Found by.** The test suite.

**Cause.** The tests, and not Winnow. The trigger gives the master 5 ms to read a FEATURES_REPLY, and a starved master is late. Kestrel's own notes showed that the bug had not fired, so the clean run was a true answer. The trigger fired in 57 of 60 recordings, and in 56 of 60 at `68a4e71`. On a core that was shared with three busy loops, both fired in 17 of 30.

**Fix.** The tests hold the master's request for the ports, and fail the link only once it has been sent. That fired in 20 of 20 recordings beside four busy loops, so the trigger's test has one try where it had four. The two tests of long replays replace a replay that the machine has spoilt, as a search does.

**Test.** `tests/targets/test_kestrel_bugs.py::test_a_trigger_breaks_its_invariant_and_is_noted`, and the two tests of long replays in `tests/replay/test_driver.py`. The first of those two needs a miss, so it still fails on one core beside two busy loops, where every miss is rightly inconclusive.

An independent check found the new tests somewhat weaker. So only a replay that was short of CPU is now replaced, and `test_a_long_replay_wins_a_race_of_a_few_milliseconds` still replays the bare race.

**Later.** At a load of 130 on 32 cores, `test_a_search_that_is_stopped_twice_still_ends_at_the_cause` missed the same race in all three replays of its result. That result came back in 10 of 10 replays on free cores, and in 48 of 60 on crowded ones. Some misses came after the master had read the FEATURES_REPLY, so the 5 ms are not their only cause: a master that gets its core late probably reads its two switches' connections in the other order. The bug did not fire, so those misses are true. The test is as it was, and can still fail on such a machine.
