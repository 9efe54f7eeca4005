# Stopped replays added up over a takeover

**Found by** an independent check of a farm under faults, at 6ab5cabb.

**How it showed.** Four replays of one certificate were frozen, and the job's coordinator was killed between them. A bug that hit in five of five judged replays was called flaky, and its result was given 18 rounds that it did not need.

**Cause.** A stopped replay counts against its certificate, so at most three are stopped. The verdict counted them from the job's log, but that limit and the sick machines were only in one coordinator's memory. The next began afresh.

**Fix.** Both are also noted from the log, as each entry is applied.

**Test.** `test_the_next_coordinator_gives_no_replay_to_a_machine_on_which_one_was_stopped` in `tests/farm/simulation/test_stuck_tasks.py`. Two of its four seeds fail without the fix.
