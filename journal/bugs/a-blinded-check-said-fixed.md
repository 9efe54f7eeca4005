# A bug that Winnow could no longer see was called fixed

**How it showed.** The bug was untouched, and the verdict was "fixed", when the log line that an invariant rests on was reworded, when the new target file had a narrower pattern or pinned
`PYTHONHASHSEED`, and when a `drop` caught nothing while six other awaited messages came. The pytest plugin passed a scenario whose invariant had judged nothing,
`assert not api.replay(...).reproduced` passed a build that could not start, and `regress` passed over a linked folder of results.

**Found by.** An independent review of `422eb5c`.

**Cause.** Each took the absence of a violation for a pass, without asking whether one could have been seen. Awaited messages were only counted, and not compared one by one.

**Fix.** A replay in which the bug's invariant judged nothing is inconclusive, for `fixed`, `replay` and the API, and the plugin fails such a scenario. The new build's log is
also read with the recorded patterns, and it gets every seed that the old one got. Each `drop` and `hold` that caught a message in all the old build's failures must catch one on
the new build, and each ordering of a result must meet its message. `api.replay` raises an error if no replay ran, and so does `reproduced` if none was judged. `regress` follows links, and refuses one that leads nowhere.

**Test.** `tests/fixes/test_blinded.py`, `test_each_ordering_of_a_result_must_meet_its_message` and `test_regress_does_not_pass_over_a_linked_folder_of_results`.

**Cost.** A scenario that never makes the controller log the state of one of its invariants now fails under pytest.
