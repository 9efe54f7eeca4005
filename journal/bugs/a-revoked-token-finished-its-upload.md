# A revoked token finished an upload, and got a job

**How it showed.** 13 s after its revocation, a token's slow upload ended and made a job. An upload may last 45 minutes.

**Found by.** An independent review of `422eb5c`.

**Cause.** The token was checked only before the body.

**Fix.** The one function that receives bodies repeats the check of the token at their end, for the API and for the pages' forms.

**Test.** `tests/farm/frontend/api/test_intruders.py::test_a_revoked_token_cannot_finish_an_upload_that_it_had_begun`
