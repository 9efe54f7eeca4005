# A coordinator that was paused served a revoked token

**How it showed.** 15 s after its revocation, a token got a trace that had just been submitted.

**Found by.** An independent record of clients' requests at 8c64a323.

**Cause.** A read accepted a list of tokens that was 30 s old, and did not try for a newer one.

**Fix.** A list that is older than 3 s is read again. The old one is used only if that fails, or for the state of the nodes.

**Test.** `tests/farm/frontend/api/test_teams.py::test_a_coordinator_that_was_paused_reads_the_revocations_before_it_answers`.

**Cost.** While the stores do not answer, a read waits up to 3 s longer.
