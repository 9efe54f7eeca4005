# What a router did to its kernel was neither judged nor undone

**How it showed.** Frames crossed a shut interface, and a route by a gateway that nobody has passed. After a reboot, a sound router's boot script crashed on the address that it had added before.

**Found by.** An independent check of images, routers and fixes at 0a0dabb9.

**Cause.** Winnow read and flushed only the interfaces of the main table's routes.

**Fix.** A shut interface drops frames, and takes its neighbour's carrier. A strange gateway, a bridge's port, or a route in the local table or for one type of service gives no verdict, by name. A reboot removes added addresses and devices, and opens the ports. Sysctls and policy rules still outlast it.

**Test.** `tests/testbed/routers/test_kernels.py`.
