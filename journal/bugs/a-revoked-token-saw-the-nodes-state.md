# A revoked token still saw the nodes' state

**How it showed.** A coordinator that had been paused or cut off showed `/farm`, `/v1/farm`, `/v1/workers` and `/metrics` to a token that was revoked meanwhile, for as long as the cut lasted. That broke promise X2.

**Found by** an independent reading of the documents at 9623d6fa.

**Cause.** For the sake of outages, those routes went by a list of tokens of any age, whether or not there was an outage.

**Fix.** An old list serves only while so many voters answer that they are out of service that the rest can make no quorum. Nothing can be revoked then. Stores that are silent prove nothing. An independent attempt to break the fix found that it hid the state once the stores had gone back in time, so that counts as an outage too (`test_stores_that_went_back_in_time_are_an_outage_and_silent_ones_are_not`).

**Cost.** With four or more of six stores gone, those routes answer 503, which names the absent stores. So they may for some seconds of an election. `winnow stores` works as before.

**Still open.** If the quorum is lost before a coordinator has read a revocation, that token sees the state there during the outage. Coordinators read every 1.5 s. To refuse then too would blind the pages and Prometheus in every outage.

**Tests.** `test_the_nodes_state_is_shown_in_an_outage_but_not_to_a_token_revoked_behind_a_cut` on real processes, and `test_a_coordinator_that_missed_a_revocation_shows_that_token_no_state`, whose second case is expected to fail. In three tests of the state during an outage, the stand-in for the stores now says that it has no quorum.
