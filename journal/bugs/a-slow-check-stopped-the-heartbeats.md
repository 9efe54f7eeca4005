# Winnow's own check of the invariants stopped the heartbeats

**How it showed.** With 200 hosts, Kestrel's planted `assumed-master` was missed in 8 of 11 runs, with no warning. With 300 hosts, or an invariant of the user's that took 0.3 s,
every replay was "inconclusive: Winnow was frozen". Beside a controller that rewrote an entry on a timer, one settle never ended.

**Found by.** An independent review of `422eb5c`.

**Cause.** A check ran in one piece, in the thread that passes the replicas' messages on. A second without heartbeats caused an election, which hid the bug, and was counted as a freeze.
The time was also taken off the clock that bounds a settle, so a settle that did nothing but check never got older.

**Fix.** During a check a second thread passes the heartbeats on (`testbed/channels/stand_in.py`). That covers the built-in checks and a user's own, whatever they do, unless one holds Python's lock in C code.
A slow check is neither a freeze nor a lag. After one, the controller gets as long again, up to half of `grace`, before the next. A settle also ends if the loop does nothing but lag.
A clean run in which Winnow really was frozen now says so.

**Test.** `tests/testbed/settling/test_slow_checks.py`.

**Cost.** One more thread in each run, which wakes every 30 ms.
