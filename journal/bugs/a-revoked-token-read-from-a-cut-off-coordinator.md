# A revoked token could download for as long as its coordinator was cut off

**How it showed.** The documents admitted it: a coordinator that could not read the ledger let every token that it knew go on reading.

**Found by.** The project's own earlier notes.

**Cause.** An operator must see the farm's state during an outage, and that exception was made for all reading.

**Fix.** The exception now holds only for the routes that show the state of the nodes. Any other needs the list of tokens to have been read within 30 s, as machines' keys do. The rest cannot be mended: a coordinator that is cut off cannot tell that from an outage of the whole ledger, during which it must show its state.

**Test.** `tests/farm/frontend/api/test_intruders.py::test_a_coordinator_that_is_cut_off_soon_hands_out_no_trace_but_still_shows_the_outage`

**Cost.** An outage of the ledger that lasts over 30 s stops downloads too.
