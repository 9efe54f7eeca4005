# A port that a running process kept closed took calls, which then hung

**How it showed.** Of two stores, only the active one opened its port, and the controller tried each until one did not refuse it. Its call to the standby was accepted and never answered. The sound controller got a certified `blackhole`.

**Found by.** An independent check of the clients.

**Cause.** The proxy listens for a process all through its life, and made a caller wait until the process listened. That was meant only for a process that is starting.

**Fix.** Once a process is ready, and its caller has waited for an eighth of `grace` of idle time, the caller is reset, as if the listener had closed with the call in its queue. The port is then marked.
For a marked port the caller's reaper asks the kernel whether anyone listens, and refuses the call if not. So no call is refused after the port has opened.

**Test.** `test_a_port_that_a_started_process_keeps_closed_refuses_calls_until_it_opens`, in `tests/testbed/channels/test_plain_tcp.py`.

**Cost.** A caller that never tries again now fails if its peer counts as ready and then sleeps before it listens, as it would without Winnow. Where connections cannot be diverted, every such call is reset and none is refused.
