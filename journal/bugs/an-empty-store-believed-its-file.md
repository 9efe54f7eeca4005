# An empty store believed its file

**How it showed.** `configure` had replaced store1, whose new machine had not started. After a power cut, store3 came up first, with an empty disk and the new file. That shut the healthy store1 out.

**Found by** reading the code, after the stores had got [one record of the members](../one-record-of-the-members.md).

**Cause.** A store that had no record and reached no voter took itself for a machine that the change brings in.

**Fix.** It enters nothing until a voter knows of it, or four have answered. Meanwhile it tells whoever asks that it has no record, so the stores of a new farm find each other.

At first a caller could get that answer for ever, over a connection whose TLS handshake had outlasted the wait. A rerun of an earlier check showed a new farm that never looked whole. Each such answer now closes its connection.

**Cost.** A new machine takes no handover before four voters run. No upload counts until then anyway.

**Test.** `tests/farm/storage/ledger/test_changes_of_stores.py::test_an_empty_store_that_reaches_no_voter_enters_no_change_from_its_file`, and the test after it.
