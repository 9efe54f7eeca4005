# One store with a full or damaged disk held up four sound ones

**How it showed.** At a cold start, one store could not open its ledger. All five said "a new epoch is being started", without end. `winnow stores --go-on` failed too, and on a farm that was working with four stores it left all of them fenced.

**Found by.** An independent review of `422eb5c`.

**Cause.** A new epoch failed if any store failed any step.

**Fix.** Such a store says that it is unfit, and why, and is left out of the steps that it cannot take, so long as three remain. It is still fenced and asked, since that proves that it has not voted meanwhile.

A full disk may hold the last writes, so it does not count as a bad one. The store reads its ledger in a way that needs no room, and the farm waits for it only if it alone has the most advanced copy, or cannot be read at all.
A file whose inode is damaged counts as a bad disk. An operator's word takes an unfit store for an absent one.

**Test.** `tests/farm/storage/ledger/test_unfit_stores.py`, on real ext4. The model loses a write if a store is left out without being asked.
