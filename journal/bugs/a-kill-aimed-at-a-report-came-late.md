# A kill that was aimed at a switch's report came too late in every replay

**How it showed.** A toy was killed `after` a PORT_STATUS, before it had saved that report. Every recording failed. `replay` missed 5 of 5 with status 0, and `minimize` gave up.

**Found by.** An independent check of replay at 8211b88c.

**Cause.** A plan left out an aim at a report, since that comes at once in every run, and put a moment's wait in its place. But a line with a wait first lets the controller finish its work. Only an aimed fault that cuts a replica off goes in at once.

**Fix.** Such a fault keeps its aim, whichever report it is at.

**Test.** `test_a_kill_that_was_aimed_at_a_report_comes_before_the_controller_has_saved_it` in `tests/replay/test_as_recorded.py`.

**Cost.** One more ordering, which a search leaves out if it is needless.
