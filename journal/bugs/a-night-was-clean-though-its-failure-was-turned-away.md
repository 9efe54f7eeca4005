# A night was clean though the stores had no room for its failure

**How it showed.** The stores fell below their reserve during a night, and one run crashed. The night said "41 clean, 0 failing", and exited with 0. Once there was room, `winnow bugs` listed the crash.

**Found by.** An independent check of [a fix](a-finding-holds-its-worker-on-full-stores.md).

**Cause.** Open jobs may use the reserve, so clean shifts went on reporting, but a failing trace is new work, and had to wait. Its shift was cancelled at the night's end, and its counts were never added.

**Fix.** A coordinator that cannot take a failing trace notes that in the record of its shift. So does one whose worker says, after a minute, that it could not hand a trace in. So does one whose worker [tells it of an upload that is held up](a-clean-run-hid-a-trace-that-was-turned-away.md). The night's report counts each such shift as a trace that the farm lacks, until that has arrived, and the command then exits with 3.

**Test.** `tests/farm/simulation/test_night_accounts.py::test_a_night_is_not_clean_if_the_stores_had_no_room_for_its_failure`.

**Cost.** A job's record has a new field, `has_turned_away`, and such a shift takes one more write to the ledger.
