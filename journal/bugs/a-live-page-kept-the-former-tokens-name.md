# A live page showed one team's data under another's name

**How it showed.** After a sign-in with another token in a second tab, the first tab showed that token's data under the first name.

**Found by.** An independent trial of the pages in a browser, at 8c64a323.

**Cause.** Only `<main>` was refreshed, and the name is outside it.

**Fix.** The name is replaced together with the content.

**Cost.** None.

**Test.** `tests/farm/frontend/web/test_edits.py::test_a_live_page_names_the_token_whose_content_it_shows`.
