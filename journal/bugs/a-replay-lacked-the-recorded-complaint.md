# A replay that never said the recorded complaint was a hit

**How it showed.** A log that ended with "the lease went backwards" and "goodbye" was reproduced by "goodbye" alone. Any two complaints were one if over 8 KiB of other lines followed.

**Found by.** A reading of the documents at 8c64a323.

**Cause.** Only the very last line had to come back, and lines beyond 8 KiB were forgotten.

**Fix.** The line before a plain farewell must come back too. Where two logs end in the same 8 KiB, the deeper lines are compared by one hash. `winnow verify` holds stored results to the same rule, and [refuses those](an-earlier-versions-false-result-was-kept.md) that name their crash too coarsely.

**What failed.** A first fix asked for every new line of the recording's end. An independent attempt to break it showed that one chance remark then lost a sure crash, that a result of one input grew to six, and that `verify` refused a true result.

**A second fix.** A list of farewells is never complete, so the default is now the safe one. Any last line may be a farewell unless it is a report or sounds like trouble, and the line before it must then come back too. Asking for that line always was tried: "a host has moved" before "no route" then made another crash, as did two more of the suite's harmless cases. So a complaint is still overlooked before a common last line that sounds like one itself, or before two farewells of which the first is unusual.

At first, one more line was also asked for behind a known farewell. An independent attempt to break that fix lost a sure crash to it: "heard from a peer", "routing table is corrupt", "shutting down". The line before a known farewell is now the complaint, and more words count as trouble.

**Cost.** A remark just before what may be a farewell must come back, unless a `crash_name` is declared.

**Test.** `test_a_crash_that_lacks_the_recorded_complaint_is_another`. `test_a_crash_that_lacks_the_complaint_before_an_unusual_farewell_is_another`. `test_a_crash_that_lacks_the_first_of_two_complaints_is_another` is expected to fail.
