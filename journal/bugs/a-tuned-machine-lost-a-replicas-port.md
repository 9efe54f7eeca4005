# On a machine with a tuned range of ports, a correct replica could not listen

**How it showed.** One of about 20 recordings on 400 switches ended with `Address already in use`, on a machine whose `ip_local_port_range` was 16384 to 32767. At a restart, the same would have been called a crash.

**Cause.** Winnow chose replicas' ports outside the machine's range for outgoing connections. But each process has its own network namespace, and a new one always has the kernel's default range.
The port was 45116, which is in that range, so a switch's connection could take it.

**Fix.** Ports are chosen outside both ranges, or outside the default one if the two leave none. The search for undeclared UDP servers had used the wrong range too. Workers were not affected, since a sandbox has the default range.

**Found by.** A benchmark on 400 switches.

**Test.** `tests/testbed/channels/test_ports.py`.
