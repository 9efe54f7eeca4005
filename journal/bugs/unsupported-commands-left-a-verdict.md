# A run had a verdict though the switch could not do as it was told

**How it showed.** A controller that forwards by `NORMAL` was blamed for a black hole, and one that added such an entry beside sound ones passed.

**Found by.** An independent check of routers and the switch at 8c64a323.

**Cause.** The switch refused mistakes and what it lacks in the same way, with a warning.

**Fix.** What a real switch may forward by raises `UnsupportedError`, and the run has no verdict from then on. A question about an extension still gets only an error, since controllers go on without it, and so does a request for statistics. An independent attempt to break that fix showed that a crash after the refusal was still blamed, which is mended too.

**Test.** `tests/fabric/test_unsupported.py`.
