# `hitless` missed an outage while a command computed

**How it showed.** A reload script had the tables emptied, computed for 3 s and had them filled. That passed a limit of 1 s, unless the script slept instead.

**Found by.** An independent check of upgrades and invariants at 3cb07e16.

**Cause.** The run was not idle, and only the processes' CPU time counted.

**Fix.** That of the running command counts too.

**Test.** `test_an_outage_counts_while_an_inputs_command_computes`.
