# One machine's key could flood the coordinators with messages

**How it showed.** The documents admitted it. Every message that a workers' machine sent reached its coordinator, however many there were, and other machines' calls waited behind them.

**Found by.** The project's own earlier notes.

**Cause.** NATS can limit the size of a user's messages, but not their rate.

**Fix.** A coordinator hears 1,000 messages a second from each machine, or 10,000 in a burst. It drops the rest, but only after reading them, which is most of the cost. So it also names the machine to all stores, which disconnect it and refuse its logins for a minute. Its uploads go on.

A store could have polled NATS's counters instead, but a sender that reconnects between two polls escapes that.

**Cost.** A machine that passes the limit loses its tasks. The limit is for each key, so a pool's token can buy more: revoke the token then.

**Test.** `tests/farm/storage/access/test_bus.py::test_one_machine_cannot_flood_a_coordinator`, and the test after it.
