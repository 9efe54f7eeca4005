# A failing trace could hold a command that its machine had put in

**Found by** a reading of SECURITY.md, which admitted it. Whoever fetched and replayed such a trace ran that command.

**Cause.** A trace's inputs were held against its target only when its search began. A duplicate is never searched.

**Fix.** The coordinator checks the inputs before a trace gets a job, and so does the machine that checks a pack. Of what a build's digest leaves out, the old build and the fuzzer's commands are compared too. The label, the weights and `unfrozen` run nothing.

**Cost.** A coordinator decodes each trace that gets a job, one block at a time.

**Test.** `test_a_machine_gets_no_job_for_a_trace_that_would_run_a_program_of_its_own`.
