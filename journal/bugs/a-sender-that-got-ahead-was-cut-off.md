# A sender that got 16 MiB ahead of its reader was cut off

**How it showed.** A replica sent a snapshot of 40 MiB to a slower standby, and got an end of file in place of the answer. The crash that followed was reported, with no warning.

**Found by.** An independent check of the clients.

**Cause.** The proxy read the sender at full speed, and ended the connection when 16 MiB were waiting.

**Fix.** It stops reading the sender at that point, so that TCP makes it wait.

**Test.** `test_a_sender_that_is_far_ahead_of_its_reader_only_has_to_wait`, in `tests/testbed/channels/test_plain_tcp.py`.
