# A revoked token read at a coordinator that was cut off

**How it showed.** Such a coordinator handed traces to a revoked token for 30 s, though a token is promised to end within 3 s.

**Found by** an independent reading of the documents at 8c64a323.

**Cause.** To ride out an election, a read went by a list of tokens that was up to 30 s old.

**Fix.** A read needs as fresh a list as a change does. Only the state of the nodes is still shown with a list of any age, since a coordinator cannot tell a cut from the outage in which its operator needs that.

**Cost.** No trace can be fetched once the ledger has been out of reach for 3 s, where it was 30 s.

The fault check had used those 30 s to read through a coordinator from the last store alive. It now asks that store itself, for the same traces and with the same patience.

**Test.** `tests/farm/frontend/api/test_intruders.py::test_a_coordinator_that_is_cut_off_soon_hands_out_no_trace_but_still_shows_the_outage`.
