# A retention turned "still there" into "fixed", and stopped `regress`

**How it showed.** A half-mended build failed only a bug's original trace. Once the retention had deleted that, `winnow fixed` and a night closed the bug. One fixed bug whose only trace was gone made
`regress` exit with 2, for every controller. And on a machine that lacked the old build's bundle, `regress` could never pass.

**Found by.** An independent review of `422eb5c`.

**Cause.** The sweep spared only the traces of open jobs, and the check went on without a trace that it could not fetch. `regress` fetched all bugs' traces before asking whose they were, and fetched no bundle.

**Fix.** The sweep spares the original of each listed bug. If a trace is gone all the same, the check can find the bug with the others, but is otherwise inconclusive. That is the answer for that bug alone.
`fixed`, `regress` and `bisect` fetch the bundles of what they replay on the user's machine.

**Test.** The last three tests of `tests/cli/farm/test_stored_builds.py`.

**Cost.** One trace is kept for each bug. A bug whose original was deleted earlier is closed only once that is submitted again, or by `winnow fixed --original` with another trace of it.
