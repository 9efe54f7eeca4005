# Stalled downloads filled a coordinator's memory

**How it showed.** A `read` token asked 80 times for a log whose build has 50 MiB, and read none of the answers. The coordinator grew to 4 GiB, and stayed there.

**Found by.** An independent check of the limits at 8211b88c.

**Cause.** A slim log was made whole in memory. Nothing bounded how many answers waited for their readers, or for how long.

**Fix.** A slim log is streamed. Every large answer to a GET counts against its token and team, whatever its route, and is sent in slices that each have a deadline. See [the design](../bounds-for-each-client.md).

An independent check of that fix had a steady reader of 20 kB/s dropped, since the kernel had taken megabytes ahead of it. The kernel now takes one slice ahead.

**Test.** `tests/farm/frontend/api/test_slow_clients.py`, and `test_a_slim_trace_is_streamed_whole_wherever_its_part_belongs`.

**Cost.** A token's 65th download at one coordinator gets 429, which the client waits out.
