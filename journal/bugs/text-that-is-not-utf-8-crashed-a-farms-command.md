# Text that is not UTF-8 ended a farm's command with status 70

**How it showed.** `bugs --search`, `submit --key` and `rename` crashed on a word in Latin-1.

**Found by.** An independent check of the clients and teams at 8c64a323.

**Cause.** The client let the encoders' errors through.

**Fix.** The client refuses such a query or body as bad input, and sends nothing.

**Cost.** None.

**Test.** `tests/farm/frontend/api/test_true_answers.py::test_text_that_is_not_utf_8_is_bad_input`.
