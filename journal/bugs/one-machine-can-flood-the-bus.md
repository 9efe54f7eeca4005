# One machine's key can flood the coordinators with messages

**How it showed.** The documents admit it. Every message that a workers' machine sends reaches its coordinator, however many there are, and other machines' calls wait behind them.

**Found by.** The project's own earlier notes.

**Cause.** NATS can limit the size of a user's messages, but not their rate. A coordinator must read a message before it can tell whose it is.

**Fix.** None yet. A limit in the coordinator would come after the reading, which is most of the cost. A store could poll NATS's counters and disconnect a machine that sends too much, but a sender that reconnects between two polls escapes that, and under `winnow up` all workers are one machine. A mend needs a proxy in front of NATS. Revoking the machine disconnects it within seconds, and nothing is lost.

**Test.** `tests/farm/storage/access/test_bus.py::test_one_machine_cannot_flood_a_coordinator`, which is expected to fail.
