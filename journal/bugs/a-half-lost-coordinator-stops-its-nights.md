# A coordinator that had lost only the blobs stopped its nights

**How it showed.** In the simulation such a night started no campaign for 500 s, and gave no reason. A coordinator that had lost only the ledger trapped 11 of 12 workers, which was mended when coordinators learned to resign.

**Found by.** An independent review of `422eb5c`.

**Cause.** A night's coordinator was picked from those that were present, and presence depends only on the ledger and the bus.

**Fix.** A coordinator whose looks at a night have failed or hung for 10 s says so in its bulletins, and another takes the night (`coordinator/night_homes.py`).

**Test.** `tests/farm/simulation/test_half_alive.py`.
