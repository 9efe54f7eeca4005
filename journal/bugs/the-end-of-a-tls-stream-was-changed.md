# The proxy changed how a stream over TLS ended

**How it showed.** Two sound toys had certified crashes, with no fault. One gave a snapshot up midway and closed with no `close_notify`, and its reader took the half for the whole. The other pushed a note and closed, and its server saw a reset.

**Found by.** An independent check of a fix.

**Cause.** Winnow sent `close_notify` at every end of a stream. And as a server it sent two session tickets, which lay unread in the caller's socket, and so turned its close into a reset.

**Fix.** It sends `close_notify` only if the sender did, and no tickets.

**Test.** `test_a_stream_over_tls_ends_with_close_notify_only_if_its_sender_sent_that` and `test_a_caller_that_never_reads_over_tls_still_closes_with_no_reset` in `tests/testbed/channels/test_plain_tcp.py`.

**Cost.** A caller cannot resume a session of TLS 1.3, and makes a full handshake each time.
