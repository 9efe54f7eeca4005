# With `tls`, Winnow lent a certificate, and dropped the caller's name and protocol

**How it showed.** A controller that loads no client certificate passed. A correct one was blamed if its store needed ALPN or the server's name.

**Found by.** An independent check against the specifications and their peers at 8c64a323.

**Cause.** Winnow's two handshakes knew nothing of each other.

**Fix.** It finishes the caller's first, and then calls with that name, that protocol, and a certificate only if the caller showed it. A caller with any other certificate is turned away, and no violation counts after that. Among several protocols, Winnow chooses by the framing, since the callee can be asked only once the certificate is known.

**Cost.** The two handshakes no longer overlap.

**Test.** `test_a_callee_over_tls_sees_the_callers_name_protocol_and_certificate`.

**What failed.** An independent attempt to break that fix found that Winnow turned away the named certificate if that was only for servers. It now asks only whether it is that one: `test_only_the_callee_judges_whether_a_callers_certificate_is_valid`.
