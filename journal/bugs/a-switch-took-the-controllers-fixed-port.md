# Winnow's own switch took the controller's fixed port

**How it showed.** A controller with port 57400 died of EADDRINUSE about once in 20 starts, on 400 switches.

**Found by.** An independent check of single runs at 8c64a323.

**Cause.** Winnow's calls took ephemeral source ports in the process's network.

**Fix.** The fixed ports are reserved there, by `ip_local_reserved_ports`.

**Test.** `test_no_call_takes_a_fixed_port_of_the_target_as_its_source`.
