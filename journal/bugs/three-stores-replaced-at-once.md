# Replacing three stores lost traces

**How it showed.** Of 100 traces, 4 or 5 were lost with no fault when three stores that held only blobs were replaced, and 11 by the documented way for three voters. Their only copies lay on the old machines.

**Found by** an independent check of the stores at 8c64a323.

**Cause.** A change of the stores protected only the ledger. A replaced machine stopped its blob server as soon as it heard of its successor, so nothing was fetched from it.

**Fix.** A replaced machine uploads each copy of which the present stores have fewer than three (`blobs/handover.py`), also if it is started again later. Until it has finished, its successor is not whole, and answers "unavailable" where it would say "no copy". One `configure` replaces two stores at most, unless their machines are declared erased, and it then says what is lost. The manual no longer advises erasing three.

We first meant the present stores to fetch from the old machines. They would then have to remember old addresses for ever, and send the farm's password to whoever gets such an address next. An upload needs neither.

Since one command now refuses three, the case was run again with three commands and no wait between them. All 100 traces came back, for stores that hold only blobs and for voters. So did all 160 when the old machines were killed first, and one was started again afterwards.

**Cost.** A store that has ever been replaced is whole 5 s after its start at the earliest, since it waits for word from its old machine.

**Test.** `tests/farm/storage/ledger/test_changes_of_stores.py::test_three_replaced_machines_hand_over_the_only_copies_of_a_trace`, and `tests/farm/operate/test_slips.py` for the refusal.
