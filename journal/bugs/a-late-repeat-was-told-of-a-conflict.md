# A late repeat of an append was told of a conflict, though it had landed

**How it showed.** It was never seen on a farm. It takes a lost answer, and a pause in which the append is superseded and 20,000 more are made.

**Found by.** An independent reading of the documents at 8c64a323.

**Cause.** A store knows a repeat by the append that follows its version, and that had been compacted away.

**Fix.** A writer that has lost an answer believes a conflict only if it can read the append that won. Otherwise the outcome is unknown.

**Cost.** One more read for a conflict that follows a lost answer.

**Test.** `tests/farm/storage/access/test_late_repeats.py`.
