# Machines that were wrongly declared erased undid later writes

**Found by** a test of replacements, and listed as a limit at 8211b88c.

**How it showed.** Two old machines started together with two old disks and a store that had missed both changes, and took themselves for the farm. If they started more epochs than the true stores had, their ledger won when those returned.

**Cause.** Epochs were ranked by their numbers alone. And a store ignored the declaration in its own file, if its disk had not heard of the replacement.

**Fix.** An epoch that changes the voters skips a million numbers, so no epoch under the old list outranks it. A store whose file declares a machine erased enters that machine's successor in its record, and tells the others.

**What is left.** Five such machines that all have old files still answer a coordinator that has lost its folder. [No rule can prevent that](../what-four-of-six-cannot-bear.md#old-machines-that-were-declared-erased).

**Tests.** `test_the_epochs_of_machines_that_were_wrongly_declared_erased_undo_no_write` and `test_one_store_whose_file_declares_a_machine_erased_keeps_that_machine_out`.

**Cost.** After a replacement, an epoch's number has seven digits.
