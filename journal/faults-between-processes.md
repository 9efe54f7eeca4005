# Faults between processes

## One table

A kind of input used to be named in a dozen places: the scenario's keys, two sets of words, the fuzzer's weights, and sets in the testbed and in
replay that said which kinds upset an election. Missing one gave no error, only a fault that never shrank. Now `trace/scenarios/kinds.py` has a row for each,
and a failure is paired with its recovery by `subject_of`, which is worked out from the row.

## Fields, not more kinds

One-way and pair partitions, and faults of one process, could each have been a kind. That would be some thirty kinds, and a search could not
know that one is the plain form of another. They are optional fields instead, and fewer fields are simpler. So a field that is left in a result is
one that the bug needs: "process store of replica 1 is killed" says that killing the whole replica does not do it.

A wipe is a kind of its own, with no recovery. As a flag on `controller-start`, the search could have cut the crash and left a flag that does nothing.

## What is fair

A false alarm costs more than a fault that is left out, so three things are held back by default:

| | Why | To have it |
|---|---|---|
| judging while a partition is one-way or between one pair | Raft without PreVote and CheckQuorum may have no working leader under one | `lasting_partial_partitions` |
| wiping | a member that forgets its votes breaks Raft's assumptions; etcd wants it removed and added again | a weight, with `spared` for the store |
| judging while a channel is slow | the number of round trips in a repair is unknown, so no `grace` is fair | not offered |

Such faults still go in, last long enough for a timeout to fire, and whatever they leave broken is judged. The first is a precaution and not a
measured need: the sample controller raised no alarm in 50 s (904 inputs) with lasting partial partitions at 15 times their weight.

With the new faults at 3 to 10 times their weights and no bugs switched on, five runs of 75 s raised no alarm: one on Kestrel (1,938 inputs), two
on Heron (2,001) and two on Osprey (557). Nor did any process exit in 70 s on etcd (670 inputs), or in 45 s on a three-member OVSDB cluster with
two clients (191), whose members listen on the address that they advertise.

## What it costs

More kinds dilute the fuzzer's feedback. On the lock in `tests/fuzz/test_fuzzer.py`, which opens only to six inputs in a row, 6,000 bursts were enough
on 8 of 8 seeds before, and on 2 of 8 with the new kinds and shapes. That test now fixes its alphabet. The cost on real bugs was not measured.

## What went wrong

- A scenario's next line holds back what replicas send for a few milliseconds. A message sent in the last moments of a partition was therefore
  delivered after the heal, in 4 of 12 runs. Whether a message crosses a partition is now decided when it is sent, and again when it is let go.
- Labels held etcd's member ids, which differ in each run, so a replay would have waited for a call that cannot come. Ids are masked.
- `"peer": "backup"` on a `heal` was looked up afresh, and could name another replica than the partition had cut.
