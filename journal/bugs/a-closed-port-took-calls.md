# A port that a running process kept closed took calls, which then hung

**How it showed.** Of two stores, only the active one opened its port, and the controller tried each until one did not refuse it. Its call to the standby was accepted and never answered. The sound controller got a certified `blackhole`.

**Found by.** An independent check of the clients.

**Cause.** The proxy listens for a process all through its life, and made a caller wait until the process listened. That was meant only for a process that is starting.

**Fix.** Every port is marked when the start-up ends. For a marked port the caller's reaper asks the kernel whether anyone listens, and refuses the call if not, as plain TCP would. A restarted process loses its marks until it has started again, unless a port of that name has been seen to stay closed.
A call that was taken while its callee was starting can only be reset. During the start-up that is done after twice `grace` of idle time, and the start-up waits for it. Later it is done after `startup`, and until then a violation gives no verdict.

Two independent checks broke the first forms of this fix. Those reset a waiting call too soon, so that a sound caller of a slow listener got a certified crash, and one of them missed a port that closed in mid-run.

**Test.** `test_a_port_that_a_started_process_keeps_closed_refuses_calls_until_it_opens` and the six tests after it, in `tests/testbed/channels/test_plain_tcp.py`.

**Cost.** A run starts twice `grace` later if a process calls a closed port during the start-up. Such a caller sees one reset where plain TCP would refuse it. A restarted process with no `ready` condition refuses calls until it listens, where they used to wait. Where connections cannot be diverted, no call is refused, so a controller that depends on refusals gets no verdict.
