# Connection 2,001 was closed, and the controller was blamed

**How it showed.** Three replicas with a connection to each peer for each of 400 switches got a `crash`.

**Found by.** An independent review of the design at 8c64a323.

**Cause.** The proxy had a fixed limit, of which the verdict knew nothing.

**Fix.** The limit follows from the descriptors that Winnow may have. Once it has turned a call away, no violation counts.

**Test.** `test_a_controller_may_keep_thousands_of_connections_to_its_peers`.
