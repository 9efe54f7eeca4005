# A controller in Java, on ZooKeeper

Production controllers run on the JVM, beside a store whose timers are tens of seconds long. None of our targets did, so we wrote Gannet.
It is also the blind test for telling bugs apart. **This page therefore says nothing of its planted bugs.** Only its own folder does.

## Choices

| Question | Chosen | Why |
|---|---|---|
| Who builds it? | `install` runs `javac`, and names each source file | A trace then carries the sources, and a changed file brings a new build. `prepare` would compile in every replay, and a `bundle` would be a binary |
| Which timers? | those that ZooKeeper ships with, and a session of 10 s | That is the default of Hadoop's failover controller. By these timers the slowest recovery takes about 35 s, so `grace` is 60 s |
| Curator, or ZooKeeper's own client? | the client | The recipes are short, and every line that can race is then ours to read |
| A framing for the clients' port? | `u32`, reliable | A user would set it, so replay has to cope with it |

It passed `winnow check` at the first try, and settles 2.6 s after its start. At 400 switches it settles in 17 s on three busy cores.

## ZooKeeper's members disagreed

With no bug on, the first 26 runs of the fuzzer were clean: 3.8 hours of the controller's time and 7,955 inputs, on four topologies, most with far more faults of replicas than the
default. Then two runs left switches with no master, and no planted bug had fired in either. In both, a member of Debian's ZooKeeper 3.8.0 logged "Digests are not matching".

1. A follower was paused, caught up, was killed and started again, and was later elected. It lacked nodes that had been committed during its pause, and whose session was alive.
2. A member was told to cut its log back to transaction 1 of an epoch, and was then sent transaction 27. It never got those in between.

We took the first for the controller's fault, and in part it was: it assumed that its node could be missing only in an expired session, and waited for ever. It now gives such a session up, and a test
deletes its nodes to show that. But the second came with that mend in place. No client can be sound on members that disagree. The second member had caught up by differences, and the first
seems to have, so the ensemble now runs with `zookeeper.forceSnapshotSync`. We have not minimized either failure, nor tried a later release.

With that setting, 10 runs were clean: 2.4 hours of the controller's time, with idle time skipped, and 3,315 inputs. The two failures came in about 11 hours in all, so that is too little to show that it is the cure.

## How many whole traces came back

At commit 8c96bd3, in real time, with about two replays on each core of an 8-core VM. Every failure that the fuzzer found was replayed twice.

| Build | Failures | Events | Replays that came back | Traces that came back at least once |
|---|---|---|---|---|
| all bugs on, seeds from 1001 | 13 | 2,942 to 59,047 | 8 of 26, and 1 was inconclusive | 6 |
| one bug on, seeds from 2100 | 6 | 11,409 to 52,587 | 9 of 12 | 6 |

The aim is 95%. Length is not the cause: five of the six shortest traces never came back, and one of those has 3 inputs. Eight runs with all bugs on were stopped before they had failed.
Winnow itself took a fifth to a third of a core while the six JVMs were idle.
