# The journal

Why things are as they are. Each entry has a problem and how we knew of it, the options with their numbers, and what failed.
Its figures are those of its day; [docs/performance.md](../docs/performance.md) has the current ones.

The commits between `422eb5c` and `68a4e71` were folded into the latter. Some entries and figures name one of those, which the history therefore does not have.

Where an entry speaks of an independent check or of a reader, that is the project's own, and no outside party. It is independent in that it had no hand in the code that it judged. A reader of pages or sentences was also kept from the source and from the answers.

## Replay

- [One causal graph](one-causal-graph.md)
- [Late messages](late-messages.md)
- [Replaying beside a store, and what each rule is worth](replaying-beside-a-store.md)
- [The controller's seeds](the-controllers-seeds.md)
- [Steering timers](steering-timers.md)
- [Deciding elections, and which rules of replay earn their place](deciding-elections.md)
- [Skipping idle time](skipping-idle-time.md)
- [A clock that races only when the controller is idle](racing-only-when-idle.md), which that replaced
- [Winnow's own CPU time in a replay](winnows-own-cpu.md)
- [Knowing when a black box has finished](knowing-when-it-is-done.md)
- [When "no violation" means nothing](runs-with-no-verdict.md)
- [Following one cause](following-one-cause.md)
- [What a starved replay may prove](starved-replays.md)
- [Long turns on one core](long-turns.md)
- [What one replay costs a one-core worker](cost-of-a-replay.md)

## The search, and its results

- [Dependable first](dependable-first.md)
- [One simplest form](one-simplest-form.md)
- [The rounds of a search](rounds-of-a-search.md)
- [The search as one loop](one-loop.md)
- [The tail of the search](the-tail-of-the-search.md)
- [Starting controllers ahead](starting-ahead.md)
- [Two bugs, one witness](two-bugs-one-witness.md)
- [A bug is its mistake](a-bug-is-its-mistake.md)
- [One entry for each bug, and the night for the fuzzer](one-entry-for-each-bug.md)
- [Hunting for false answers](hunting-false-answers.md)
- [Checking a fix](checking-a-fix.md)
- [Builds, and what reopens a bug](builds-and-reopening.md)
- [The page that says why it fails](why-it-fails.md)
- [The pages of a bug](bug-pages.md)

## Fuzzing and nights

- [A fuzzer that learns](a-fuzzer-that-learns.md)
- [A night that goes on](a-night-that-goes-on.md)
- [Feedback did not pay](feedback.md)
- [Giving the night back to the fuzzer](the-fuzzers-night.md)
- [A rare bug behind 1,000 duplicates](floods.md)

## The testbed

- [A switch that is cheap, and that behaves like a real one](switch-emulation.md)
- [One process for all switches, or one each](switch-processes.md)
- [Checking the invariants without following every frame again](incremental-checking.md)
- [Sitting between processes that all have the same addresses](sitting-between-processes.md)
- [Faults between processes](faults-between-processes.md)
- [Saying what a network is asked to do](stating-a-policy.md)
- [A host that nobody could have heard](late-ports.md)
- [The trace file: large blocks, and limits that are checked first](trace-file.md)
- [A trace carries the recipe for its controller, not the software](software-that-travels.md)
- [Large builds](large-builds.md)
- [Less code in the switch, the users' files and the testbed](less-code-in-the-core.md)
- [Plain words](plain-words.md)
- [Tickets and pull requests](tickets-and-pull-requests.md)

## Controllers to test on

- [A controller that mends everything, and still has bugs](sample-controller.md)
- [Races that timing alone does not bring back](planted-races.md)
- [Noise that looks like the cause and is not one](corpus-noise.md)
- [What a second controller showed](second-controller.md)
- [What real controllers needed that the sample did not](real-controllers.md)
- [What OVN needed](ovn.md)
- [Fuzzing a real Raft, and the figures on real software](fuzzing-raft.md)
- [A controller in Java, on ZooKeeper](a-controller-in-java.md)

## Storage

- [Blobs without consensus](blobs-without-consensus.md)
- [A ledger that waits when it cannot know](a-ledger-that-waits.md)
- [What the check found on the second storage](checking-the-second-storage.md)
- [Stores that are stuck, and stores that go back in time](stuck-and-reverted-stores.md)

## The farm

- [Sharing workers among jobs](sharing-workers.md)
- [How a replay is kept from starting after its verdict](fencing-replays.md)
- [Not taking a worker at its word](not-trusting-workers.md)
- [An identity for each machine](an-identity-for-each-machine.md)
- [One time for the farm](one-time-for-the-farm.md)
- [What one controller may take of a worker](limits-of-a-job.md)
- [Breaking the farm](breaking-the-farm.md)
- [What the check found among clocks, keys and limits](checking-clocks-keys-and-limits.md)
- [Where recovery went slow](where-recovery-went-slow.md)
- [The baseline](baseline.md)
- [The figures of the first version](figures-of-the-first-version.md)
- [Following the bottleneck](following-the-bottleneck.md)
- [What an attempt costs a coordinator](what-an-attempt-costs.md)
- [Gaps between a worker's tasks](gaps-between-tasks.md)
- [Lending idle cores to a replay](lending-cores.md)
- [Tokens, names and secrets on a running farm](operating.md)
- [Less code in the farm](less-code-in-the-farm.md)

## The repository

- [One word, one meaning](one-word-one-meaning.md)
- [First tries, from the documents alone](first-tries.md)

## Designs that have been replaced

Their code is in commit 4488833.

- [Gated replay](gated-replay.md)
- [Searching with a noisy, dear test](searching-with-a-noisy-test.md)
- [Making many slots count](wide-rounds.md)
- [Telling bugs apart](grouping.md)
- [One bug, many shapes](variants.md)
- [Aiming the fuzzer](aiming-the-fuzzer.md)
- [When a store that returns may vote](returning-stores.md)
- [Reads that are never stale, and workers that cannot delete](reading-the-stores.md)
- [One flipped bit erased blobs on all five stores](damage-in-the-stores.md)
- [Writes that were overruled, and NATS's slow way of undoing them](overruled-writes.md)
- [A power cut in the middle of catching up](unfinished-catch-ups.md)
- [The stores under load, and under faults](storage-under-load.md)
- [The stores on separate machines](storage-on-separate-machines.md)
- [What the check found on the first storage](checking-the-first-storage.md)

## Bugs

One file for each bug: how it showed, what caused it, how it was fixed, and which test shows it.
