# A recorded invariant in Python missed the files that the run wrote

**How it showed.** A function read a log beside its own file, which the controller wrote in its working folder. `winnow fixed` called a build fixed that differed only in a comment.

**Found by.** An independent check of a fix.

**Cause.** A recorded function is loaded from a folder with the recording's files. What the run had written was brought into that folder only for commands.

**Fix.** It is brought in before each call of a recorded function too.

A file that the module opened while it was imported was still the recording's copy. So the two folders now share their files during the import, which comes before `prepare` as it did in the recording.
Afterwards the recorded folder gets copies, so that the open file is the run's own and has only one link. If the two builds carry that file with different contents, the module is imported again once the run has written to it.

A function that asked the controller for a dump did not see that either. So if a file comes or goes during a call, the function is called again, [as a command is](a-recorded-invariant-missed-a-fresh-dump.md). Its folder's path then leads to the controller's.
Each changed file that it names is the recorded one from the start, since it may keep what it reads. An exception in that call is ignored if the first call passed and missed nothing.

A function that waited for its dump with no limit hung in the first call, since nothing can stop a function. So while a call lasts, a thread brings in the run's files every 0.1 s, and passes on those that the function makes.

**Test.** `tests/fixes/test_recorded_judges.py::test_a_recorded_function_sees_what_the_controller_writes_beside_it`, the one after it, `test_a_function_may_wait_for_its_dump_with_no_limit` and `test_a_slow_function_finds_no_file_again_that_it_has_removed`.

**Cost.** In a replay on another build, each such call lists both folders before and after, and the files are copied once more for each function. A function that waits for a dump gets it up to 0.1 s late.
