# A newline that was written after its JSON message was kept back

**How it showed.** With the framing `json`, a sender wrote each object and its newline separately. A receiver that read lines saw a message only when the next one came, and the sound controller was blamed.

**Found by.** An independent check of the clients.

**Cause.** White space counted as the start of the next message.

**Fix.** Such a newline shares the fate of its message: it is delivered, delayed or lost with it, and is not recorded. Any other white space that comes alone is a message of its own.

**Test.** `test_a_newline_that_follows_its_json_message_shares_its_fate`, in `tests/testbed/channels/test_plain_tcp.py`.
