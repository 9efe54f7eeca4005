# A coordinator that could not read the ledger called a new token wrong

**How it showed.** A good token got 401, which clients take as final.

**Found by.** An independent check of a record of clients' requests at 8c64a323.

**Cause.** A failed reading of the tokens was ignored if the token was unknown.

**Fix.** A token is wrong only if it is known as revoked, or is missing from a list that was read after the request came. Otherwise the answer is 503.

**Cost.** A mistyped token gets 503 too while the ledger cannot be read.

**Test.** `tests/farm/frontend/api/test_true_answers.py::test_a_coordinator_that_cannot_read_the_ledger_calls_no_new_token_wrong`.
