# "Older failures" never ended

**How it showed.** On the page of a bug with packs, the link led to an empty list, and from there to itself.

**Found by.** An independent attempt to break the fixes of the pages.

**Cause.** The rows were compared with a count that includes packed failures, which have none.

**Fix.** The link is shown if there are more rows.

**Test.** `test_a_bug_with_packed_failures_offers_no_empty_page_of_older_ones`.
