# Lending idle cores to a replay

## The problem

Once idle time is skipped, what is left of a replay is CPU. For Osprey that is mostly the start of three Python programs and three members of etcd,
which could run side by side. But `winnow worker --each-core` pins each worker to one core, so that no replay can starve another. A job's last
replays then run on one core each, while the rest of the machine does nothing.

## The options

| | Why not |
|---|---|
| Do not pin the workers | One controller that spins takes the cores of all, and a starved replay proves nothing |
| The coordinator gives a task several workers of one machine | The scheduler would have to know which replays are bound by CPU, and hold workers back until enough are free |
| **The workers of a machine lend each other their idle cores** | Nothing needs to be known about the replay, and a busy farm behaves just as before |

Only the last was built. A core is lent after a second without a task, to one borrower, and is given back within a quarter of a second. A search on one machine
pins nothing, so its replays had every idle core already.

## Measured

`python -m bench.farm.lending`, on an 8-core VM that also ran the stores and coordinators, at 2446222. The trace was Osprey's `late-watch`, as its trigger records it.
Each search ended with 2 inputs after 43 to 45 replays.

| | Three runs, in turn |
|---|---|
| with lending | 58, 58 and 61 s |
| without | 67, 74 and 85 s |

A second trace, `inherited-key`, was run only once each way, and showed no gain: 302 replays in 439 s with lending, and 177 in 243 s without. Its searches differ too much in
length to compare, and a search that keeps every worker busy has no core to borrow.
