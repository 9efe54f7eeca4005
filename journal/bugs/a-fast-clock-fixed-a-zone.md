# A zone that was set under a fast clock could not be corrected

**How it showed.** It outranked every later `configure --zones` in another copy of the files, until that time had come.

**Found by** an independent attempt to break [the record of the members](../one-record-of-the-members.md).

**Cause.** A zone's revision was the time of the command.

**Fix.** Each command gives its change a random id, and the record keeps the ids that it has had. A store that starts with a new id enters that change after the record's last. So no clock counts, and a restart with an earlier file repeats nothing.

**Cost.** Eleven bytes in the record for each change of a store's zone.

**Test.** `tests/farm/storage/access/test_members.py::test_the_later_command_sets_a_zone_even_in_an_old_copy_of_the_files`.
