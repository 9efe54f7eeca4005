# `winnow bisect BUG` blamed an innocent build, and recorded that on the farm

**How it showed.** After a campaign on an old release between two nights, it named the build of the second night. And if the bug was first seen under a later label of the same content, it searched on past a fix, and named a return.

**Found by.** An independent review of `422eb5c`.

**Cause.** The builds were taken in the order in which they were stored, repeats included, and the first bad one was looked for by its label too.

**Fix.** Each content is listed once, where it first came, and is found by its digest. The search stops before the build that fixed the bug. An old release may also be stored for the first time
by a late campaign, so the five builds before the good one are replayed too, and the search goes on among them if one fails. If the oldest stored build has the bug, the command exits with 4.

**Test.** The first tests of `tests/cli/farm/test_stored_builds.py`.

**Cost.** Up to 25 more replays for each bisection.
