# A store that was moved as the manual said could not be reached under TLS

**How it showed.** It ran at its new host, and stayed `unreachable`, with no reason given.

**Found by.** An independent check of the operator's tools at 8211b88c.

**Cause.** The stores' certificate named only the former hosts. Nothing checked that, and the manual lacked the step.

**Fix.** A store refuses to enter a move that its certificate does not cover, and names the command, which the manual now has too. To stop checking hosts' names would have spared that step, but any certificate of a company's authority could then pass for a store.

**Test.** `tests/farm/storage/ledger/test_changes_of_stores.py::test_a_disk_does_not_move_to_a_host_that_its_certificate_lacks`.

**Cost.** A move under TLS takes one `winnow configure`.
