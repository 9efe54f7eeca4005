# Default faults that real programs do not survive

**The problem.** OVN's targets switch `disk-full` off, and Faucet's `switch-reorder`. A default fault must be one that a correct controller survives, so either those faults or those programs are wrong.

**ovsdb-server 3.1.0 is at fault.** With `disk-full` at weight 8, 3 of 4 runs ended with no leader, and the fourth spun. One was certified with 4 inputs.
It shows without Winnow. Start a cluster of one with SIGXFSZ ignored, set `prlimit --fsize=0:` on it, write once, and lift the limit. It logs "entering failure mode", and serves nobody until its database is opened again. It neither recovers nor exits, and Winnow would accept either.
Test: `test_the_database_stays_out_of_service_after_its_disks_were_full`.

| Tried | Result |
|---|---|
| The operator opens a failed database again | The minimized failure stayed |
| The start script ends a server that has entered that mode | That failure went. But in 1 of 8 runs of the database, and in the first run of all OVN, the server then refused its own log: "record 26 with index 13 skips past expected index 12" |

So the fault stays off there, where it would hide the other bugs.

**Faucet 1.10.12 is at fault by OpenFlow's rules.** When a switch connects, it deletes all entries and adds its own with no barrier between. `switch-reorder` and one `channel-reset` on `ring:4` leave hosts cut off beyond `grace`, and the reset alone is clean. Open vSwitch keeps the order, and that is the switch which these targets configure.

Kestrel, Osprey, Gannet, Heron and Plover take every default fault.
