# An image's host names led nowhere, and its IPC was shared

**How it showed.** With no fixed port, a process in an image could not look up its own host name, and the other processes' names were unreachable. It also shared System V IPC and message queues with the computer.

**Found by.** An independent check of single runs at 0a0dabb9.

**Cause.** Its `/etc/hosts` had addresses that the machines get only with a fixed port. It had no IPC namespace.

**Fix.** Without such addresses the names lead to loopback, where each process finds all the run's ports. An IPC namespace for each start [was undone](images-lost-the-shared-clock.md), and [came back later](images-shared-system-v-ipc.md).

**Test.** `test_a_process_in_an_image_finds_its_host_names`.
