# A repeated revocation said that it had failed

**How it showed.** After a lost answer, `winnow token revoke` exited with 2, though the token was revoked.

**Found by.** An independent check of the clients and teams at 8c64a323.

**Cause.** The route ignored the request's key.

**Fix.** The revocation's entry holds a hash of the key and the name. A repeat gets 200, and spares a new token of that name.

**Cost.** None.

**Test.** `tests/farm/frontend/api/test_true_answers.py::test_a_repeated_revocation_succeeds_and_spares_a_new_token_of_that_name`.
