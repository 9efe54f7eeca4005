# The last master was forgotten while no switch had one

**How it showed.** A sure result of Kestrel reboots its only switch, and drops the leader's request for its role. Its export called that replica "backup", and failed the buggy build in 5 of 15 runs. A scenario that said "master" there meant replica 0.

**Found by.** An independent check of exports on fresh seeds. 8211b88c has it too.

**Cause.** The export and the player both noted the master only at lines that name a replica, and `switch-down` names none.

**Fix.** Both note it at every line.

**Test.** `test_the_last_master_is_known_though_no_line_had_named_it`.
