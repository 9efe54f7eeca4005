# The pages denied work that was under way

**How it showed.** During another team's night, `/farm` said both that no job wanted a worker and that 11 tasks waited. A night showed nowhere while it replayed the known bugs.

**Found by.** An independent trial of the pages in a browser, at 8c64a323.

**Cause.** The first sentence was drawn from the visitor's own jobs. The first page listed only nights that had begun to fuzz.

**Fix.** The sentence says whose jobs it means, and the first page names each build on which known failures are being replayed.

**Cost.** None.

**Test.** `tests/farm/frontend/web/test_work_under_way.py`.
