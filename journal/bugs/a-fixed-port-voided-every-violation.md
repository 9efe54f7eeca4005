# A declared fixed port voided every violation

**How it showed.** Three replicas listened at 0.0.0.0 on a declared fixed port, and called each other while one was starting. Their crash got status 4 in 12 of 12 runs, with the advice to declare that port.

**Found by.** An independent check of single runs at 8c64a323.

**Cause.** Winnow's own call to the starting replica loses its mark as it crosses into that replica's network. There it was taken for a refused call of that replica, to a port on which others listened.

**Fix.** A call that comes from another machine's address is not the process's own.

**Test.** `test_a_call_to_a_starting_replicas_fixed_port_voids_no_violation` in `tests/testbed/test_failing_traces.py`.
