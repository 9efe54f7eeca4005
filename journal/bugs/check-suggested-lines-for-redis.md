# `check` suggested a framing that tears Redis's messages

**How it showed.** It suggested `lines`, with which a `drop` takes one line out of a command.

**Found by.** An independent check of single runs at 8c64a323.

**Cause.** Each read was text, and ended with a newline.

**Fix.** No framing is suggested for a port that carries Redis's commands.

**Test.** `test_no_framing_is_suggested_that_would_tear_a_command_of_redis`.
