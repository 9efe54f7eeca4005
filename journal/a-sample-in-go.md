# A sample in Go that nothing is tuned on

**The problem.** The search's rules were fitted to the samples. On three controllers that it had never met, 6 of 12 searches gave a good result. No sample was in Go, which most new control software is, and none used gRPC.

**What was built.** [Tern](../targets/tern/README.md) uses etcd's own client, and has a gRPC service between its replicas. Its six races are each of another kind: two goroutines and one channel, two connections of one switch, a write whose outcome is unknown, a handover, a lost wake-up, and two calls that overtake each other. Its author had read the user's guides and the farm's scheduler, and not the replayer, the search or the fuzzer.

| Choice | Why |
|---|---|
| Debian's Go and its libraries | The build downloads nothing, and CI has the same versions |
| JSON in gRPC's messages | Nothing is generated, so `protoc` is not needed |
| Every part polls and repairs itself | A correct build then survives any fault, and a planted bug must defeat a repair to last |
| No notes of which bug fired | A failure is labelled by replaying it on builds with one bug on |

**What has been run,** on two cores of a busy machine. Each bug's trigger failed with only that bug on. The correct build passed all six triggers in a row, and four fuzzing runs with 546 inputs. No failure of Tern has been searched, so its first try is still to come.

**A wrong guess.** `lost-wakeup` first came with no input at all, since a new planner's first plan races with every master's first report. A new planner now plans again after 4 s.

**What it already shows.** Little time is skipped on it: those runs took 84 to 93% of the controller's own seconds.
