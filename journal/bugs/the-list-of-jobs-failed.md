# The page of jobs failed if it had a search

**How it showed.** `/jobs` answered with 500. No release had it.

**Found by.** The full test suite, in `test_every_page_agrees_with_a_nights_exit_status`.

**Cause.** A job's standing became a list of sentences, and one of its two templates still took it for a string. Nothing checks a template's types.

**Fix.** The page shows the first sentence.
