# Three times, four stores in a test did not resume

**This is open.** Three tests of voters that share one process each timed out once, on a loaded machine. All of them lose two stores, and none kept a log.

**Found by.** The test suite.

| Guess | What was tried |
|---|---|
| The whole test process stood still for over 3 s after the two were lost | A pause of 3.5 s at that moment gives the same timeout. All four are then in doubt, and [rightly wait](../../docs/limits.md#stores-that-may-have-gone-back-in-time). This is the likeliest cause, but it is not proved |
| Slow syncs blocked the event loop | Blocks of up to 4 s at random moments broke none of about 300 runs of these tests and their neighbours |

The tests now show the ledger's log when they fail. A pause would appear there as `it stood still`. No limit has changed.
