# What OVN needed

[The case study](../targets/ovn/case-study.md) has the findings and the figures. The nights ran commit 7e6f8f0 as it was before a rebase, and the four searches on three cores 9303282.
This entry is about what had to change.

## The search did not find a first hit

The fuzzer met the crash of 7f1681b19 within minutes. The search then had no hit in the first 40 replays of one such trace (155 inputs), and no result after 74. Of another failure (258 inputs) it made 15
in 138 s, with none. Its guesses were made for faults. They pick a few recent or lasting inputs, here and there, with all their orderings. OVN's bugs are mostly of another sort:

- The cause is several changes that build on each other: a VM, its network's key, the network's deletion. A few picked here and there do nothing.
- A fault makes `ovn-controller` reconnect and recompute, which mends the damage. So more inputs can mean fewer hits.
- Raft's chatter gives some 25 orderings to each input. A guess of 24 inputs had 608, and took 58 s.

| Option | Result |
|---|---|
| Keep the guesses | the above. A shallow bug still shrank, from 392 inputs to 3 in 151 replays |
| Try the target's own latest 12, 40 and 120 inputs alone, with their orderings | 12 inputs had 261 orderings. No hit in 11 replays on the 155; stopped |
| The same with no orderings | a trace of 429 inputs hit at its second replay, after 10 s, and was certified at 5 inputs in 66 replays and 132 s. The shallow bug, from 188 inputs, took 34 replays |

We chose the last. Besides, an input of the target's now acts on its commonest argument ("net 1") and not on "the replicas", and its name is its kind. We did not measure those two alone.
The rows are different traces, so they show a direction and no ratio. We did not try the 155 again. On fresh seeds, one of five long crashes still had no hit within 300 s.

**What is still poor.** The abort in `ovsdb-cs`, our best finding, came in a replay whose own orderings had held some messages too long. Its log missed 8 times of 8. None of the failures that need Raft's timing was certified. Their replays take minutes, and each had at most 101. Most were understood from the logs in
the trace, which took less time. Winnow does not see who leads a database or which `ovn-northd` is active, so it replays a fault at the recorded number, and not at the role.

## Making freed memory crash

`MALLOC_PERTURB_` is what OVN's own tests use. glibc does not apply it to the small blocks in its thread cache, so the target turns that cache off. The scenario crashed in 19 of 20 runs
with the cache and 20 of 20 without, which is no proof of a difference. A build with AddressSanitizer would be certain, but is not Debian's.

One of those 20 crashes had printed "terminating with signal 11" from another thread, and so passed for another crash. A line that only repeats the signal is now ignored.

The test in CI runs OVN's clock at its real speed. At four times that, on a busy machine, the scenario with the pause crashed in only 8 of 10 runs.

## False alarms

| Alarm | Why | Now |
|---|---|---|
| No change gets through, 3 of the first 13 failures | a partition of one port, which OVN is not designed to get round | `needs = "uncut-majority"` |
| No leader | `leave-and-join` had timed out half-way, and another member was then killed | the check finishes the replacement once all is up, and asks for no leader until then |
| A recompute adds every flow | the check trusted `sync`, which OVN answers wrongly. That became the second report | `sync` also asks for flows |
| A recompute replaces flows, on `main` | the next hops of an ECMP route are numbered in any order | the number is masked. Its scenario failed in 2 of 3 runs before, and 0 of 3 after |

For the first, we could have ended every partition of one port within its burst. But for a controller beside etcd that is a fair and useful fault, and a search could still have cut the
`heal` and slipped to the false alarm. The last two were mended while the nights ran, so the nights still had them.

One job failed with a division by zero in `propose_edges`: its misses had a history, and its hits were too long to keep one.

## An operator who acts at any time

The first target let a member leave only while all three were well, never kicked one out, and asked nothing of a database while a replacement was under way. So a change of members
hardly ever met a fault, and that is where the known bugs of OVSDB's Raft are. Now the only guards are the manual's own two: the cluster has a leader, and one member remains.

The guards had stood in for a missing idea. Winnow counts a majority of the replicas, but a cluster that is down to two members can spare neither. We could have taught Winnow to count
members, but only the target can ask a database who they are. So `cluster.py` writes each change down, and `northd` is judged whenever most members run however those changes turn out.
`leaders` still skips a database that has a member out, because a command cannot see Winnow's partitions. `members` gained a direct check: the leader must count just the servers that there should be.

The first three runs of the fuzzer gave one false alarm, "a member cannot be removed". We had taken the leader to be the one with the latest term of any server. But a server that was kicked out
while it was down comes back unawares, and raises its term with every election that it calls. Candidates' terms are now ignored, and the test of `every-operation.jsonl` fails without that.
The next 14 runs, of 2,528 inputs with one chassis and hardly any cloud, gave no alarm. They found no bug of Raft either, so the new inputs have yet to earn their place.

## The first nights hardly fuzzed

With the default `campaign_share` of 0.1, one hard search took most of a small farm. After 12 minutes, three farms of 34 workers in all had booked 2,368 s of fuzzing, with some runs still under way.
We started them again with 0.7. A night's usual shifts are also too short at first for OVN, which takes 1.5 inputs a second: its runs had 37 inputs on average. `--count` makes whole runs.

## A wrong guess

For the `sync` that returns too early, we read the code, found a shortcut in `ofctrl_put()`, and wrote that up as the cause. With it patched, `sync` still returned in 4 of 10 tries. There was a second cause.
So two of the reports give a fix that was tried, and the third says that its fix was not.
