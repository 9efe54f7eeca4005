# Faults of the farm spoilt two kinds of night

**Found by** an independent check of nights at 8c64a323, which saw the first and suspected the second.

**Cause.** A night of `--count 1` whose lost run had been made again was unjudged, since "half of its runs" had no verdict. And failures that a pause had caused lost that doubt once they came in packs, so they failed the night.

**Fix.** A night with a count already needs a verdict for every one of its runs, so the rule about half of them is for timed nights. A class of packed failures keeps its doubt.

**Test.** `test_a_lost_run_that_was_made_again_is_no_complaint_in_a_night_of_one_run`, `test_failures_that_a_pause_has_caused_are_blamed_on_it_in_packs_too`.
