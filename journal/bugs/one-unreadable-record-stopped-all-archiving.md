# One record that could not be read kept every later job's history in the ledger

**How it showed.** By reading, and then in a test. A farm with such a record starts and names it, but from then on moved no ended job's history into a blob. Histories are most of what a ledger ever holds, so it grew without end.

**Found by.** Its author, while reading the code for other cases.

**Cause.** The archive decoded the jobs' records by itself, and each history's last entry too. An error in either ended the pass, and the next pass began at the same place.

**Fix.** The archive makes the best of a record as the catalog does. A history whose last entry cannot be read stays where it is, and the log says so.

**Test.** `test_one_unreadable_record_keeps_no_other_history_in_the_ledger`.
