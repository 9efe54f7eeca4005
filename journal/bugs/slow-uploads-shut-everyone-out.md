# Two slow uploads shut every other request out of a coordinator

**How it showed.** One token sent 256 and 64 MiB at 120 kB/s. No other team could submit, and the operator could not revoke that token.

**Found by.** An independent check of the limits at 8211b88c.

**Cause.** An upload took its whole declared size from one room for all tokens, for as long as its sender liked. The two places for bundles, and the room for the sign-in form, were shared in the same way.

**Fix.** A body that is arriving counts only against its own token and team. The shared room is taken once the body has all come. See [the design](../bounds-for-each-client.md).

**Test.** `tests/farm/frontend/api/test_slow_clients.py`.

**Cost.** An upload goes through a temporary file if it is larger than half of the 128 MiB that are kept for arriving bodies, or than half of what is left of those.
