# Faults of real switches and machines

## The problem

Of the public bug reports that we read, five need a half-open connection, four need reordered flow-mods, three a silent link and two a full disk.
A toy with the first flaw passed 1,933 inputs, and one with the second 1,101. The hard part of each fault is to blame no correct controller.

## The designs

| Fault | Chosen | Not chosen, and why |
|---|---|---|
| Half-open connection | Keep the socket, discard what comes, and reset it when a write or TCP's keepalive would reach the rebooted switch | A silent close with `TCP_REPAIR` needs rights over the network, and the kernel's timers do not skip idle time |
| Its fairness | `grace` begins once the connection has ended, or after `startup` | Plain `grace` would blame every echo interval above it. A reset at a fixed time would cure the toy that never finds out |
| Reordering | Carry a batch out backwards, which swaps every pair and needs no seed | A random order would have to be recorded, and a search that changes the batch would lose it |
| Full disk | Set the limit on file size to 0. The timekeeper sees SIGXFSZ first, holds it back, and turns EFBIG into ENOSPC | The bare limit kills programs in C, and gives an error that a correct handler need not know. A small tmpfs would hide state folders from Winnow, which reads them from outside the run's mounts |
| Its fairness | An exit after a refused write is no crash, and the process is restarted | Excusing every exit would hide the crashes of a process that wrote nothing |
| Clock jump | An offset in the stand-in vDSO. The fuzzer's jumps are at most a quarter of `grace` | Larger ones would blame leases that assume a bounded skew |
| Silent or moved link | Only with a weight | A controller that trusts its ports cannot know |

None of the options on the right was built.

The new kinds are added to a finished plan from a random stream of their own, so the mix of the older kinds is unchanged.
Each is a variety of an older kind, and is off wherever a target has switched that kind off or spared a process from it.

## What went wrong

- A controller that turns a switch away as a duplicate closes its connection 20 times a second. Winnow took that for switches that could not stay connected, and gave no verdict. Such a switch now counts as connected until the replica writes to it again.
- Our first flawed toy passed on a ring. It rerouted round the dead switch, wrote on the dead connection, and so got its reset. Only a replica that has nothing to write stays fooled.

## Results

Single runs on `tree:3` with `switch-down = 30`, on a busy machine:

| Toy | Flawed | Minimized to | Correct twin |
|---|---|---|---|
| turns a duplicate away | blackhole after 110 inputs | 2 inputs, 5 of 5 | 2,036 inputs, clean |
| sends no barrier | blackhole after 1,076 inputs | 3 inputs, 5 of 5 | 2,454 inputs, clean |

Each sample was fuzzed for 25 s with seed 31001 and a weight of 3 for every new default fault.
Kestrel (942 inputs), Heron (902), Plover (998), Osprey (75) and Gannet (40) were clean, so no sample was changed. So were Kestrel (1,897), Osprey (395) and Gannet (255) in 70 s with seed 31002.
A cluster of ovsdb-server had no leader after 51 inputs, among which were full disks and members that left. A full disk made by hand had had that effect before, so its targets switch `disk-full` off. That run was not minimized.
Faucet's targets switch `switch-reorder` off as a precaution, since they declare Open vSwitch, which keeps the order.

The correct controller of the fuzzer's own tests turned out not to be. It emptied a table and wrote to it with no barrier between, and took its generation ids from the time of day. It now sends barriers, and uses the monotonic clock.

An independent check then failed Plover with no bug on, in one run of three. It orders moves by the time of day, and a stamp from a clock that was 0.39 s ahead beat a later move.
Heron orders its facts in the same way. Neither was fixed: stamps that never go backwards would still misorder moves that different replicas have heard. Both targets switch `clock-jump` off, and say that their clocks must agree.
