# An upgraded farm refused the nights of an earlier client

**How it showed.** The request for a night that `422eb5c` sends was refused for its key `runs_per_core`.

**Found by.** Its author, while reading the code for other cases.

**Cause.** That option was taken out, and a request may have no unknown key.

**Fix.** The key is accepted and ignored. This release does not send it.

**Test.** `test_the_night_of_an_earlier_client_is_not_refused` in `tests/farm/records/test_encodings.py`.
