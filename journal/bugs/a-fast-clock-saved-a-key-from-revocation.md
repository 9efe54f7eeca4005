# A fast clock saved a key from its host's revocation

**How it showed.** `winnow workers --revoke w1` left an unused key of w1 working, if the machine that had run `winnow configure` was ahead of the farm's time.

**Found by** an independent reading of the documents at 8c64a323.

**Cause.** A revocation covered the keys that were dated before it. `configure` makes keys without the farm, so a wrongly dated key has the same bytes as one that is made later to take the host back.

**Fix.** No date counts for such keys. A revocation bans them all, and `winnow workers --take-back` lifts that very ban for one identity. Revocations that a ledger already has keep their meaning, so no machine that was taken back is shut out.

To have `configure` ask the stores for the time would have left the keys that exist as they are, and it often runs where no store can be reached.

**Cost.** One more command to take a host back. The stores name it when they refuse the key.

**Test.** `tests/farm/records/test_revoking.py::test_a_hosts_name_revokes_an_unused_key_that_a_fast_clock_has_dated`, and the test before it.
