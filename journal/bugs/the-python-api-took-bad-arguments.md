# `winnow.api` hung, or gave 0 hits, for bad arguments

**How it showed.** `replay(jobs=-1)` never returned, `replay(times=0).reproduced` was 0, and `fuzz(seed="x")` wrote a corrupt trace.

**Found by.** An independent check of the clients and teams at 8c64a323.

**Cause.** Only the commands checked these values.

**Fix.** The functions check them too, and raise `BadInputError` with the argument's name.

**Cost.** None.

**Test.** `tests/test_api.py::test_a_bad_argument_is_refused_by_its_name`.
