# A recorded invariant in Python missed the files that the run wrote

**How it showed.** A function read a log beside its own file, which the controller wrote in its working folder. `winnow fixed` called a build fixed that differed only in a comment.

**Found by.** An independent check of a fix.

**Cause.** A recorded function is loaded from a folder with the recording's files. What the run had written was brought into that folder only for commands.

**Fix.** It is brought in before each call of a recorded function too.

**Still open.** A file that the module opens while it is imported is the recording's copy, which the run never writes. A fix would import the module only after `prepare`, and has not been tried yet.

**Test.** `tests/fixes/test_recorded_judges.py::test_a_recorded_function_sees_what_the_controller_writes_beside_it`, whose last case is expected to fail.

**Cost.** In a replay on another build, each such call first lists the controller's working folder.
