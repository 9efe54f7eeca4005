# A port that a running process kept closed took calls, which then hung

**How it showed.** Of two stores, only the active one opened its port, and the controller tried each until one did not refuse it. Its call to the standby was accepted and never answered. The sound controller got a certified `blackhole`.

**Found by.** An independent check of the clients.

**Cause.** The proxy listens for a process all through its life, and made a caller wait until the process listened. That was meant only for a process that is starting.

**Fix.** If a port is closed when the start-up ends, all the ports of that name are marked for the rest of the run. For a marked port the caller's reaper asks the kernel whether anyone listens, and refuses the call if not, as plain TCP would.
A call that was taken before that can only be reset. That is done once its callee is ready and has been idle for twice `grace`, and the start-up waits for it.

The first form of this fix reset a waiting call after an eighth of `grace`, and forgot the mark at each restart. An independent check found that a sound caller, which tried again only when it was refused, then got a certified crash if its peer was slow to listen.

**Test.** `test_a_port_that_a_started_process_keeps_closed_refuses_calls_until_it_opens` and the three tests after it, in `tests/testbed/channels/test_plain_tcp.py`.

**Cost.** A run starts twice `grace` later if a process calls a closed port during the start-up. Such a caller sees one reset where plain TCP would refuse it. Where connections cannot be diverted, every call to a marked port that is closed is reset, and none is refused.
