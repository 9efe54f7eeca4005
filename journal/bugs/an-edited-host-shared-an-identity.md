# A host that was edited by hand shared an identity

**How it showed.** A new machine started under an old store's identity if the operator had only changed `host` in the files. Nodes with the old files would then count the old machine's copies, which nobody else looks for.

**Found by** reading the code, after the stores had got [one record of the members](../one-record-of-the-members.md).

**Cause.** Nothing tied an identity to a host, since two nodes may reach one machine by different addresses.

**Fix.** The record has a checksum of the host that was given each identity. `configure` writes it, or else the store does at its next start. A machine on another host refuses to start without that store's disk, and names `--replace-store`.

A machine that brings the disk along is let in, since a farm must outlive new addresses. A copy of a disk cannot be told from that.

**Test.** `tests/farm/storage/ledger/test_changes_of_stores.py::test_a_host_that_is_edited_by_hand_gives_no_second_machine_its_identity`.
