# The timekeeper's own cost used up `grace`

**How it showed.** Logging that takes 0.75 s alone took 20 s, and the run got a `blackhole` with no doubt.

**Found by.** An independent check of single runs at 8c64a323.

**Cause.** Time in which a thread was stopped for the timekeeper counted as its own, and as idle if two looks fell within one stop.

**Fix.** While the timekeeper takes over a quarter of a core, a busy controller has not had its chance, just as when other programs take the cores. Winnow waits on, and gives no verdict if its patience ends.

**Cost.** An endless loop that reads the clock now gets no verdict, or a hang, where it got the violation of its undone work.

**Test.** `test_a_controller_is_not_blamed_while_the_timekeeper_slows_it_down`.
