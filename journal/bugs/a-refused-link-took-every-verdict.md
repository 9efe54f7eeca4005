# A refused link took the verdict from every later failure

**How it showed.** A controller that links a file of its bundle, and else copies it, had an unrelated crash called unconfirmed.

**Found by.** An independent attempt to break the fixes of unflushed lines and of renames.

**Cause.** Any refusal was remembered for the whole run.

**Fix.** It is forgotten once something has taken the new name.

**Test.** `test_a_refused_link_that_the_controller_makes_up_for_costs_no_verdict`.
