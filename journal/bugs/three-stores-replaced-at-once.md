# Replacing three stores at once lost traces

**Found by** an independent check at 8c64a323.

**How it showed.** Of 100 traces, 4 or 5 were lost with no fault, and 11 by the documented way for three voters.

**Cause.** Only the ledger was protected, and a replaced machine gives out no copies.

**Fix.** Partial: one command may shut out two machines at most, unless they are declared erased, and the manual no longer advises erasing three. Separate commands with no wait between them still lose traces.

**Test.** In `tests/farm/operate/test_slips.py`.
