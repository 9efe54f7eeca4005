# A command could not be called back

**How it showed.** A controller's calls to a port of an invariant's command were refused, and the run failed with no warning.

**Found by.** An independent check of single runs at 8c64a323.

**Cause.** Winnow looked for undeclared ports only in the networks of processes.

**Fix.** It looks in the commands' networks too.

**Test.** `test_a_controller_can_call_a_command_back`.
