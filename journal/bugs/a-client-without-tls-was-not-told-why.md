# A client without TLS was not told why it got no answer

**Found by** running the cases of an independent check of the stores again at 9623d6fa.

**How it showed.** With an `http://` address for a farm that has TLS, every command said only that the server had disconnected. That slip became likely when TLS became the default.

**Cause.** A coordinator with TLS hangs up on a plain request, and the client passed on its library's words.

**Fix.** If a coordinator hangs up on a plain request, the error suggests `https://`. The client cannot be sure, since a coordinator that dies hangs up too.

**Test.** `test_a_client_that_leaves_out_tls_is_told_to_write_https`. The cases that showed it expect a farm without TLS, so their copies now pass `--no-tls` to `winnow configure`, and are otherwise unchanged.
