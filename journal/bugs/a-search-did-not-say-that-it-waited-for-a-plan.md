# A search that waited for its coordinator did not say so

**How it showed.** In a simulation, two plans that each took 45 s held three searches still, and none gave a reason.

**Found by.** A reading of the dispatcher for waits that have no reason.

**Cause.** A job that is planning, or waits for its turn to, wants no worker. And its status was not saved while it planned.

**Fix.** After 30 s its status says that it waits for its coordinator to choose its next replays.

**Test.** `test_searches_say_that_they_wait_for_a_slow_plan_whether_it_is_theirs_or_not`.
