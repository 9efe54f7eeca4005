# A bug that hangs on a race between timers seldom comes back (open)

**How it showed.** Of three-replica Faucet's whole traces, 38% came back on one set of seeds, and [4 of 18](../fuzzing-raft.md#the-figures) on a later one. Of a sample of each, 2 of 8 and 2 of 10 were certified.
On etcd, one of six results had 26 inputs and 101 orderings, and came back 7 times in 20.

**Found by.** The project's own earlier notes.

**Cause.** A replay orders messages, and can make one process's timers fire before another's. It cannot see a timer that sends nothing, nor order two timers of one process, whose delays are drawn afresh in each run.

**Fix.** None. [A clock for each replica](../steering-timers.md) was tried twice on Faucet, and gained nothing. [Deciding elections](../deciding-elections.md) helps where the winner announces itself.
The answer is not false: the search says that nothing was certified, or states the rate that it measured, and the trace is kept.

**Test.** `test_a_race_between_two_timers_of_one_process_comes_back` in `tests/replay/test_hidden_timers.py`, which is expected to fail.
