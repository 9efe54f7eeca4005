# A coordinator that was told to stop answered its open requests with 500

**How it showed.** Six restarts by SIGTERM gave 72 answers of 500, which the API does not document. Four of those requests had made a job, although any failure but `unknown` must have changed nothing. Winnow's own client was not misled.

**Found by.** An independent check of the running farm.

**Cause.** The requests' tasks were cancelled while their connections were still open, and uvicorn answers any exception with 500.

**Fix.** The server hangs up on every connection as it stops, so a client sees just what it does after SIGKILL.

**Test.** `tests/farm/frontend/api/test_stopping.py::test_a_request_that_is_under_way_gets_no_status_that_would_call_it_failed`
