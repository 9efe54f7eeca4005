# The searches of several nights starved their fuzzing

**How it showed.** With four nights at once, searches kept half of the workers for up to four times as long as with one.

**Found by.** An independent check of the scheduler.

**Cause.** Each night's allowance for searches was a part of the whole farm's time.

**Fix.** It is a part of that night's share of the workers.

**Test.** `test_searches_of_several_nights_have_no_larger_allowance_than_those_of_one`.
