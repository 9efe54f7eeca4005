# Framings withheld bytes, and the controller was blamed

**How it showed.** Under `http1`, each event of a Jetty stream waited for the next. Under `u32`, ZooKeeper's `ruok` waited for ever, and so did all that followed one malformed message under `json`. Each run got a `blackhole`.

**Found by.** An independent check against the specifications and their peers at 8c64a323.

**Cause.** A chunk was whole only with its last CRLF. An impossible length and a syntax error were taken for unfinished messages. Winnow knew that it held bytes, and only warned.

**Fix.** A chunk goes at once, and its CRLF shares its fate. Bytes that can never make a message end the framing. While any have been withheld for a second, no violation counts.

**Test.** The last three tests in `tests/testbed/framing/test_splitters.py`.
