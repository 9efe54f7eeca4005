# A forged settle could hide a command

**How it showed.** A trace whose record of a settle held a `run` line was read like any other, and the line could reach the scenario that `winnow export` prints.

**Found by.** Its author, while reading the code for other cases.

**Cause.** [The check for forged commands](a-finding-could-bring-its-own-program.md) looks at inputs, and nothing said that a settle's line must be a settle.

**Fix.** No such trace can be read.

**Test.** `test_a_settle_cannot_hide_a_command`.
