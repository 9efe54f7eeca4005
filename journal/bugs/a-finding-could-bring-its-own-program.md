# One machine could hand in a failure that ran a program of its own

**How it showed.** By reading, and then in the simulation. A worker's key could offer any trace as a finding, for any campaign or none. A trace carries its controller and its commands. So the other machines would run that program,
certify its crash, and list it under the real controller's name, and `winnow replay` would then run it on a developer's machine with no sandbox.

**Found by.** Its author, while reading the code for other cases. An independent check of the fix then found two more ways: a plan for its replays that was attached to the trace, and a host whose name was a shell command.

**Cause.** [Every step from a trace to its result](one-machine-forges-a-result.md) was checked against the trace. But a trace that fuzzing found is itself one machine's word, and nothing was checked against the campaign.

**Fix.** Unless one machine is trusted, a coordinator takes a finding only if it is a fuzzer's trace of the very build, commands and topology of a campaign that the farm has, with no plan or certificate attached, and with seeds only in the variables that the target names. And no worker surveys a fuzzer's trace
that has a `run` input, or an argument or a host of a declared input, which its target does not offer. Its job fails, and says why.

A trace that has no result has not been through the second check, so to replay one that fuzzing found still trusts the machine that found it.

**Test.** `test_a_machine_gets_no_job_for_a_trace_that_would_run_a_program_of_its_own`, `test_a_fuzzers_trace_is_searched_only_if_its_target_offers_all_its_commands`.

**Cost.** After a restore, a finding of a campaign that the backup does not have is refused. It stays in its worker's outbox as a `.refused` file, which `winnow submit` takes. A coordinator reads the campaign's plan for each finding.
