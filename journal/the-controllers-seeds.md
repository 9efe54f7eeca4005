# The controller's seeds

## The problem

Kestrel's `rollback-order` undoes a set in hash order. `PYTHONHASHSEED` alone decides whether it strikes: eight seeds hit 88 times in 88, and two hit 0 times in 20.
Python draws that seed at each start, so the bug looked random. Its searches were the longest of a night, and their results came back about two times in three.
No ordering can help with that, but the runtime lets anyone set the seed.

## The options

| | For | Against |
|---|---|---|
| One fixed seed for every run | nothing to record | hides every bug that this seed does not show |
| Replay all of the controller's entropy | covers any runtime | gained nothing on Faucet: 23 hits in 56 both ways |
| Draw one seed for a run, shared by its replicas | the failure comes back whichever replica leads next time | hides a bug that needs two replicas to walk a set differently |
| Draw one for each replica, as production does | hides nothing | another replica may lead in the replay, with a seed that does not strike |

The fuzzer does the third in three runs of four, and the fourth in the rest. That share was not tuned. `winnow record` and a certificate always do the fourth, since they
should be true of production. For a trace whose replicas had different seeds, the search tries giving all of them each of those seeds.

A seed is a part of a candidate, and a candidate that does not name it gets a fresh one in every replay. So a result names a seed only if it does worse without. A
subsequence that says nothing of seeds has the identity that it always had, and so old results still verify.

Only Python's seed is built in. The JVM and Go document no such variable. A controller that has its own can list it under `seeds` in its target file.

## Measured

`python -m bench.seeds`, seeds 2001 to 2008, small scripted traces with a seed for each replica. Each search had one core of an 8-core VM, in real time, with the search
as it was before it became one loop. A farm under test shared the VM during both runs, so the counts of replays mean more than times would.

| | Without seeds (efcab87) | With seeds (b252688) |
|---|---|---|
| `rollback-order`: results | 7 of 8 | 8 of 8, each naming a seed |
| its replays for a search | 98 to 255; median 191 | 59 to 263; median 119 |
| back in 20 further replays | 10, 10, 12, 13, 13, 15, 17 | 20 for seven; 15 for the one that kept 16 orderings |
| `lost-update`, which needs no seed: replays | 33 to 42 | 34 to 43; none names a seed |

The same traces were minimized again at `868a1ea`, with the search as one loop and with idle time skipped, on an idle VM. All eight results of `rollback-order` named a seed, after 66 to 287 replays
(median 153), and came back in 17, 18, 19, 19, 20, 20, 20 and 20 of 20. No result of `lost-update` named one.

A search that runs out of time may not have got as far as leaving the seed out. Its result then names a seed that it may not need, as it may keep an input that it does not need.
