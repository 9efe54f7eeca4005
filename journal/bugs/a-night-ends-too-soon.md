# A night ended before its work was in, or stood still for one blob

**How it showed.** In simulation, 11 of 200 nights of one clean run ended as `failed`. Three quick unjudged runs of one sick worker ended a night of 30 workers after 7 s. A coordinator that could not fetch a shift's report started no more shifts.
A campaign said "no violation" though the farm held a failure that its first worker had handed in before it died.

**Found by.** An independent review of `422eb5c`.

**Cause.** The night saw its coordinator's own writes at once, but booked only what it had read back. It gave up at three failures, whatever was still under way. An error in booking ended the look before shifts were started.
A campaign went by its last worker's answer alone.

**Fix.** A night goes by what has been read from the ledger, in that order. When it looks futile it starts no more shifts, but waits for those under way, and goes on if one succeeds. Shifts are started whether or not booking worked,
and a report that is still out of reach at the night's end is left out. A campaign looks for failures that were handed in under its name.

**Test.** `tests/farm/simulation/test_night_accounts.py`.

**Cost.** A night whose controller cannot start at all lasts until each of its first shifts has failed.
