# The Action put a new crash down to a similar one of the base

**How it showed.** The base crashed at an earlier input, or in a timer an hour later, and the change's own silent crash passed.

**Found by.** An independent check of `bisect` and the Action.

**Cause.** Any hit on the base excused a failure, even in a variation with a long ending.

**Fix.** A replay of the trace itself must fail on the base, and no earlier than the change ever does.

**Cost.** A base that lacks the target file's path excuses nothing.

**Test.** `test_a_like_crash_of_the_base_at_another_time_excuses_nothing`.
