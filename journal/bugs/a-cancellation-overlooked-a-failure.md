# A cancellation overlooked a failure that the farm had

**How it showed.** A campaign whose status named a `found_job` was cancelled. It was `unjudged` for good, and `winnow fetch` gave nothing.

**Found by.** An independent record of requests under faults at 8211b88c.

**Cause.** An open campaign only notes its failure, and leaves the verdict to its ending. The cancellation was the one ending that did not read that note.

**Fix.** It reads it.

**Test.** `tests/farm/simulation/test_seen_violations.py::test_a_campaign_that_is_cancelled_after_its_failure_came_in_has_failed`.
