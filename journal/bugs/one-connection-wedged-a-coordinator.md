# One connection with no token wedged a coordinator

**How it showed.** An endless chunked body in chunks of one byte, sent to `/login`, kept a user's trace out for more than 20 s.

**Found by.** An independent review of `422eb5c`.

**Cause.** The HTTP server parses each chunk in Python, on the coordinator's only event loop, and goes on doing so after the request has been refused.

**Fix.** The coordinator hangs up on a body whose chunks, after the first 200, have less than 1 KiB on average. To close the connection only after a refusal would not have been enough, since a sender can repeat bodies that are just within the limit.

**Test.** `tests/farm/frontend/api/test_intruders.py::test_one_endless_body_without_a_token_keeps_no_trace_out`, and `test_a_body_in_chunks_of_an_ordinary_size_is_taken`.

**Cost.** A client that sends a file line by line must use larger chunks, or give the length.
