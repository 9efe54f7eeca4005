# A revoked token still saw the nodes' state

**How it showed.** A coordinator that had been paused or cut off showed `/farm`, `/v1/farm`, `/v1/workers` and `/metrics` to a token that was revoked meanwhile, for as long as the cut lasted. That broke promise X2.

**Found by** an independent reading of the documents at 9623d6fa.

**Cause.** For the sake of outages, those routes went by a list of tokens of any age, whether or not there was an outage.

**Tried, and undone.** An old list served only while so many voters answered that they were out of service that the rest could make no quorum. That is kept as `bench/alternatives/no-state-when-cut-off.patch`. An independent attempt to break it found that the pages, the metrics and `winnow workers` then gave 503 with four stores gone, and that four tests had become less strict. The released documents promise that a coordinator which is cut off still shows the nodes' state. The token also still saw that state if the quorum was lost just after its revocation.

**Fix.** A coordinator that reaches no store cannot tell a revoked token from a good one, so it shows the state to neither, and [operators see the outage without a token](../only-the-present-ledger-confirms.md).

**Test.** `test_a_coordinator_that_missed_a_revocation_shows_that_token_no_state`.
