# A result that repeats can take very long to certify

**How it showed.** The search for Faucet's crash on an idle timeout, which usually takes under three minutes, took over 19.

**Found by.** The test suite.

**Cause.** It chose two inputs with 58 s of waits, in up to 18 rounds. A certificate's replays run in real time, so while most hit within 24 s, one took 804 s and two took longer. That may also be why the same search once failed on a farm, and why searches have seemed to stand still.

**Fix.** None yet, for lack of time. The choice of a result and of its rounds should weigh the real time of a replay that misses.

**Test.** `test_faucets_crash_on_an_idle_timeout_is_minimized_on_one_machine` shows it now and then.
