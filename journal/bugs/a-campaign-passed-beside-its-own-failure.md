# A campaign passed though the farm had its failing trace

**How it showed.** A worker was cut off as its run failed, and another made the run again, cleanly. One coordinator acknowledged the first trace while another was ending the campaign. That said `passed` for good.

**Found by.** An independent check of the farm under cuts at 3cb07e16.

**Cause.** The failure's job and the campaign's end were written to different logs, each on an earlier reading of the other, so nothing conflicted.

**Fix.** A finding is noted in its campaign's own record before it is acknowledged. An ending that was decided without it takes it up from there. A late failure that its machine may have caused leaves the campaign unjudged, where it used to fail it.

**Cost.** One more write for each failing campaign.

**Test.** `test_a_trace_that_arrives_while_a_clean_ending_is_on_its_way_keeps_it_from_passing`.
