# A finding could bring its own program, as the old build of an upgrade

**Found by** an independent check of nights at 8c64a323. One machine handed in a trace with a foreign old build. The farm certified it, and its replay ran that program.

**Cause.** The farm compared the builds' digests, which leave the old build out.

**Fix.** The check of a finding, alone or in a pack, compares the old builds' digests too. Stored digests stay as they are.

**Test.** `test_a_machine_gets_no_job_for_a_trace_that_would_run_a_program_of_its_own`.

**Cost, and what is left.** A coordinator keeps the old build's files in memory while it takes such a trace in.
