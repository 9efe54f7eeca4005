# A changed plan or certificate crashed `show`, `export` and `report`

**How it showed.** They exited with 70 for a file with right checksums and one wrong index.

**Found by.** An independent check of the search at 8c64a323.

**Cause.** Only the types were checked.

**Fix.** `stored_plan` and `read_certificate` refuse what refers to a missing line, ordering, replica or witness.

**Test.** `test_a_plan_that_refers_to_what_it_lacks_is_refused`, `test_a_certificate_with_an_empty_violation_is_refused`.
