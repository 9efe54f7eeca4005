# A violation that the machine may have caused was blamed on the build

**How it showed.** `record` and `fuzz` exited with 1 after a freeze or an overload, and only printed `In doubt`.

**Found by.** An independent reading of the documents at 8c64a323.

**Cause.** `Summary.outcome` excused three kinds of trouble, and not the others.

**Fix.** Any trouble takes the verdict. That alone would make a busy machine lose real bugs, so `record`, `fuzz` and the Python API give the same inputs again, up to three times. If the same violation comes with no trouble, it counts. The first trace is kept either way. A farm leaves that to its search, as before.

**Cost.** A failing run in doubt takes up to four times as long, and a rare race that is in doubt gets status 4.

**Test.** `test_a_violation_in_doubt_counts_only_if_its_inputs_bring_it_back`.
