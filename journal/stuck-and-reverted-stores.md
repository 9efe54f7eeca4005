# Stores that are stuck, and stores that go back in time

An independent check of efcab87 found two faults in [the ledger](a-ledger-that-waits.md). Both are now plots of `chaos/`, and the protocol has a model.

## The hang

Five healthy stores waited for ever for an epoch. `python -m chaos --light --seed 303 --rounds restart-three-beside-two-slow` showed it at efcab87 at the second restart.

A fence stops a store's server by cancelling its tasks, and one task went on. nats-py catches `CancelledError` in its flush, and the `asyncio.wait_for` of Python 3.11 loses a cancellation that comes
together with the answer, which on a slow machine is often. We knew the first, and `stop` therefore cancelled again and again. **That was the wrong guess:** a task group passes a cancellation on to its children only once, so the repeats never reached the task that had missed it.
A timeout is a cancellation too, so the same fault could have left a commit waiting for ever.

The root is mended in our subclass of the NATS client, which raises a lost cancellation again. `wait_for` is gone from the source, and the linter keeps it out. But a hang may have any cause, so a store that gets no step further must end:

| Option | |
|---|---|
| A timeout round each step | It is one more cancellation, and needs an event loop that runs |
| A thread that calls `exec` | It needs the interpreter's lock, and leaves the old servers to be reaped by a program that does not know them |
| `faulthandler`'s timer, or systemd's watchdog | They go by the clock, so a machine that was only paused would lose its vote. And nothing would restart a store of `winnow up --detach` |
| **A parent process that counts the launcher's pulses** | chosen. It works whatever the launcher does, under any supervisor or none, and the node keeps its pid |

A pulse from a timer would have proved nothing, since the event loop of the hung store ran well. Pulses come from the loops that do the work, and all of a run's tasks are in one group, so that whatever fails stops them.
The limit is 30 s because a restart is not free: with two other stores away, the farm then waits for all five.

Reading the code for other endless waits gave two more. A store that lost power during a step, and was back within seconds, left the step waiting for an hour on a connection that nobody had closed. And a blob server that hung was never restarted.

**It was also the cause of the copy that was not mended**, which had been listed as a defect and blamed on the pace of the scrub. Flipping bits under two stores at a time, beside three busy readers, left the fourth copy unmended at efcab87: its store had stopped committing, and never left.
At 2851bd2, 62 of 62 were mended, and the watchdog never had to act.

## The revert

The choice below was [later changed](bugs/a-reverted-store-could-vote.md), in favour of safety.

A VM that is reverted with its memory is a voter that has forgotten. `--seed 302 --rounds revert-a-store` lost 9 accepted jobs at efcab87, and broke six checks. The plot needs no hypervisor: the frozen store is the snapshot, and a twin with its address lives through the time that is undone.

| Sign | |
|---|---|
| The VM generation id | Linux keeps it to itself. Its uevent was taken out again in 6.9, and VMClock's counter needs 7.0 and a hypervisor that has it |
| The wall clock against the monotonic | It comes only when something sets the wall clock, which may be after the vote. And one step of all five clocks would end the quorum |
| Any gap in a store's own liveness | Safe, but a pause of one store while two are down would stop the farm until all five are back |
| Losing the quorum, as a reason to leave | Safe, but it gives up the 30 s when a partition heals and two others are lost |
| **What the peers remember, their clocks, and a gap that no peer can explain** | chosen: `launcher/witnesses.py` |

The peers' clocks do what the wall clock would, and at the right moment: the two laggards that a reverted store needs for a quorum are the ones that show it the jump. Noticing must come before voting, so a peer counts only once it has answered a fresh greeting, and a store
without two such peers applies nothing. NATS cannot be told to wait, and may order a few writes with the reverted server's vote. So the reverted store says a last word, and those that had no other quorum leave with it. Without that, the model finds a fork that outranks the good ledgers.

Some reverts are exactly like a pause to all three stores. The store's monotonic clock must have kept real time, and two lagging stores must have lost touch with it within a second of the snapshot.
Or it went back by less than 3 s, or by less than a hundredth of the time that those two had been away. Or the snapshot was taken in the second in which it returned, or both have restarted since without meeting it.
For those there is a second rule. A copy that is no beginning of the one that replaces it used to be kept only after an operator's word, and is now always kept.
The store goes on, and says so. With the witnesses taken out, `revert-a-store` ended with both good ledgers set aside. Refusing to go on would leave the farm one or two stores short, and would not bring the writes back.

No real VM has been reverted. The first sign is tested on real stores, and the other two only on the pure core, with simulated clocks.

## The model

`tests/farm/storage/ledger/epochs.pml` has five stores, unlimited crashes, bad disks, reverts, hangs, failed starts and the operator's word. Spin checks that no answer lacks an acknowledged write, that no such write is overwritten, and that all five come to run once the faults end.
Each of twelve rules is taken out in turn, and Spin must then find a loss or a standstill.

The first version did not finish even for one write. It became small by sorting the stores after each step, since they are alike; by keeping one bit for a NATS log; and by letting an old disk differ from an empty one only at a fence.

The test suite's eight checks have up to 3 million states each. Wider bounds were checked once, and `python -m tests.farm.storage.ledger.test_model BOUNDS` repeats that:

| Bounds | States | Seconds |
|---|---|---|
| `WRITES=1 BAD_DISKS=2 TRIES=2` | 9.6 million | 155 |
| `WRITES=1 BAD_DISKS=1 TRIES=3` | 39 million | 760 |
| `WRITES=1 BAD_DISKS=1 TRIES=2 WORDS=1` | 32 million | 513 |
| `WRITES=2 BAD_DISKS=2 TRIES=1` | 4.1 million | 95 |
| `WRITES=1 BAD_DISKS=2 TRIES=1 WORDS=1 REVERTS=1 PROGRESS` | 38 million | 529 |

It found nothing wrong in the mended protocol. Four of its twelve rules did not exist at efcab87, and two more only in part. One of them came from thinking the model through: a source could be reverted between its fresh write and its snapshot, and hand a returning store an older copy than it had.

The model takes Raft on trust, has no clock, and leaves out blobs, compaction, the growth of the stream, and that a new NATS cluster must meet all its founders. It has one convener at a time. No bound that we tried shows that the decree is needed, so that rests on `test_epochs.py`.

## Left as it is

Stores that are lost between the start of an epoch and its first election still make the farm wait. That moment is under a second, at the end of a cold start that needs all five anyway, and closing it would take a second way of founding a cluster. That way [was added later](bugs/three-stores-waited-after-a-loss-as-an-epoch-began.md).
