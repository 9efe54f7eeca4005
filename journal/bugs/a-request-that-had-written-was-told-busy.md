# A request that had written was told that the farm was busy

**How it showed.** A team's weight was set at a coordinator that was paused for 3.5 s. The answer was 429, which promises that nothing changed, and the team had the new weight.

**Found by.** An independent record of requests under faults at 8211b88c.

**Cause.** The guard that all routes share turned a 503 after a write into 504, but not a 429.

**Fix.** It turns both.

**Test.** `tests/farm/frontend/api/test_slow_clients.py::test_a_request_that_has_written_is_never_told_that_the_farm_was_busy`.
