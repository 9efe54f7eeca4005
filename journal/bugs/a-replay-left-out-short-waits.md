# A replay left out the fuzzer's short waits

**How it showed.** A toy is harmed if a link returns 4 to 16 ms after its failure. Six of its ten fuzzed failures came back in 0 of 3 replays, with status 0.

**Found by.** An independent check of replay at 8211b88c.

**Cause.** A silent wait of under 20 ms was left out, so that an input still falls within a batch that the controller ends sooner next time. A timer that sends nothing looks the same.

**Fix.** `winnow replay`, the check of a fix and an export keep every wait of a whole trace, and the time that a line waited in vain. All ten failures now come back. A search still begins without those waits, since its cuts are then smaller and surer. If the whole trace misses, it plays that as it was written.

**What was not chosen.** To play a whole trace a second time after each miss. That would double the cost of every clean replay.

**Test.** `test_a_whole_replay_keeps_even_the_fuzzers_shortest_waits` in `tests/replay/test_rules.py`.

**What is left.** That toy dies 60 reports after the harm, so its cause has some 30 inputs. Of three searches with 50 s on a shared core, one certified 35 inputs, and two had no result yet.
