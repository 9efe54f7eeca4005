# A muted bug failed its night if one of its searches was still open at the end

**How it showed.** A toy controller had one bug, which was muted. On busy cores, both of two nights of 50 s failed for "failures with no result yet". Under a minute later all those were listed under the muted bug. On Kestrel, one open sample was enough, while its look-alikes that were not sampled counted as muted.

**Found by.** Nights on a real farm, and an independent check of the nights at 9623d6fa.

**Cause.** A failure is unsorted while its job is open, and a night ended on time whatever was open.

**Fix.** A night waits up to two minutes for searches whose violation is a muted bug's. After that, an open one that looks like an earlier result leaves the night unjudged. The same command judges it anew.

At first, an open sample that two muted results explain counted as muted. An independent attempt to break that stopped the workers during the search of a new bug, and the night passed. So that part was undone.

**Cost.** Such a night can end 135 s later, and on busy cores it can still end unjudged. A new bug that looks like a muted one, and has no result by then, gives exit status 3 where it gave 1.

**Test.** `test_a_muted_bugs_search_that_is_open_at_the_end_does_not_fail_the_night`.
