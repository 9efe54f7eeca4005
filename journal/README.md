# The journal

Why things are as they are. Each entry has a problem and how we knew of it, the options with their numbers, and what failed.
Its figures are those of its day; [docs/performance.md](../docs/performance.md) has the current ones.

The commits between `422eb5c` and `68a4e71` were folded into the latter. Some entries and figures name one of those, which the history therefore does not have.

Where an entry speaks of an independent check or of a reader, that is the project's own, and no outside party. It is independent in that it had no hand in the code that it judged. A reader of pages or sentences was also kept from the source and from the answers.

## Replay

- [One causal graph](one-causal-graph.md)
- [Late messages](late-messages.md)
- [Replaying beside a store, and what each rule is worth](replaying-beside-a-store.md)
- [The author's own words, and rounds](own-words-and-rounds.md)
- [The controller's seeds](the-controllers-seeds.md)
- [Steered runs: a seed for deliveries, starts and random numbers](steered-runs.md)
- [Steering timers](steering-timers.md)
- [Deciding elections, and which rules of replay earn their place](deciding-elections.md)
- [Skipping idle time](skipping-idle-time.md)
- [A cheaper timekeeper](a-cheaper-timekeeper.md)
- [Fewer looks and stops](fewer-looks-and-stops.md)
- [A clock that races only when the controller is idle](racing-only-when-idle.md), which that replaced
- [Winnow's own CPU time in a replay](winnows-own-cpu.md)
- [A leaner Python in replays and fuzzing](leaner-python.md)
- [A quicker replay of a whole long trace](overlapping-bursts.md)
- [What a replay costs at 400 switches](what-a-replay-costs-at-400-switches.md)
- [The last costs of a replay](the-last-costs-of-a-replay.md)
- [Knowing when a black box has finished](knowing-when-it-is-done.md)
- [When "no violation" means nothing](runs-with-no-verdict.md)
- [One outcome for every run](one-outcome.md)
- [Following one cause](following-one-cause.md)
- [What a starved replay may prove](starved-replays.md)
- [Long turns on one core](long-turns.md)
- [Evidence at the failure](evidence-at-the-failure.md)
- [Tests on a slow machine](tests-on-a-slow-machine.md)
- [Sound replays that were thrown away as frozen](a-session-shares-one-core.md)
- [What one replay costs a one-core worker](cost-of-a-replay.md)
- [Steering proves nothing](steering-proves-nothing.md)

## The search, and its results

- [Dependable first](dependable-first.md)
- [One simplest form](one-simplest-form.md)
- [The rounds of a search](rounds-of-a-search.md)
- [The search as one loop](one-loop.md)
- [Cutting when the guesses are wrong](cutting-when-the-guesses-are-wrong.md)
- [A backward slice](a-backward-slice.md)
- [The tail of the search](the-tail-of-the-search.md)
- [Rounds, and a bounded ending](rounds-and-a-bounded-ending.md)
- [An earlier result](an-earlier-result.md)
- [Fewer replays in a row](fewer-replays-in-a-row.md)
- [Cuts in a crowd, and a timer's turns](cuts-in-a-crowd-and-a-timers-turns.md)
- [One explanation for all replays](one-explanation-for-all-replays.md)
- [Starting controllers ahead](starting-ahead.md)
- [Two bugs, one witness](two-bugs-one-witness.md)
- [Finding a crash's noise by experiment](finding-a-crashs-noise.md)
- [Comparing crashes, by one corpus](comparing-crashes.md)
- [A crash is read from its process](a-crash-is-read-from-its-process.md)
- [A bug is its mistake](a-bug-is-its-mistake.md)
- [Stronger faults](stronger-faults.md)
- [A first try on Redis](a-first-try-on-redis.md)
- [Sameness by the mistake](sameness-by-the-mistake.md)
- [Faults by their part](faults-by-their-part.md)
- [What an accident leaves in the store](mishaps-in-the-store.md)
- [Measuring searches on real stacks, and the cause of each miss](real-stacks-measured.md)
- [Five minutes on four cores](five-minutes-on-four-cores.md)
- [gRPC messages](grpc-messages.md)
- [One entry for each bug, and the night for the fuzzer](one-entry-for-each-bug.md)
- [A night belongs to the farm](a-night-belongs-to-the-farm.md)
- [Entries by experiment](entries-by-experiment.md)
- [Sorting failures by a few replays](sorting-by-a-few-replays.md)
- [A known bug inside a result](a-known-bug-inside-a-result.md)
- [What real nights showed about the list of bugs](what-real-nights-showed.md)
- [Hunting for false answers](hunting-false-answers.md)
- [Checking a fix](checking-a-fix.md)
- [The check of a fix in two rounds](a-check-in-two-rounds.md)
- [The check of a fix, with idle time skipped](a-check-that-skips-time.md)
- [The check of a fix, for a controller that is dear to run](a-check-of-a-dear-controller.md)
- [Three ways in which "fixed" was false](whole-watches-and-slipped-delays.md)
- [One judge for two builds](one-judge.md)
- [Declared projects, and other guesses that went](declared-projects.md)
- [Builds, and what reopens a bug](builds-and-reopening.md)
- [The page that says why it fails](why-it-fails.md)
- [The pages of a bug](bugs/pages.md)
- [The playbook half applied new secrets](bugs/the-playbook-half-applied-new-secrets.md)
- [One rule for a fair test](one-rule-for-a-fair-test.md)

## Fuzzing and nights

- [A fuzzer that learns](a-fuzzer-that-learns.md)
- [A night that goes on](a-night-that-goes-on.md)
- [Duplicates in packs, and a night as one job](duplicates-in-packs.md)
- [Starting from a checkpoint](starting-from-a-checkpoint.md)
- [Timing outages, and upgrading replicas](hitless-changes.md)
- [Faults of real switches and machines](faults-of-real-switches-and-machines.md)
- [Default faults that real programs do not survive](faults-that-real-programs-do-not-survive.md)
- [Topologies as people have them](topologies-as-people-have-them.md)
- [Feedback did not pay](feedback.md)
- [Giving the night back to the fuzzer](the-fuzzers-night.md)
- [A rare bug behind 1,000 duplicates](floods.md)
- [One verdict for a night, and control runs](control-runs.md)
- [Nights on an overloaded machine](nights-on-an-overloaded-machine.md)

## The testbed

- [Every way that a hash could choose](every-way-of-a-hash.md)
- [No verdict unless the run was like real machines, and judged something](no-verdict-unless-like-real-machines.md)
- [One judge](one-judge.md)
- [A switch that is cheap, and that behaves like a real one](switch-emulation.md)
- [One process for all switches, or one each](switch-processes.md)
- [Checking the invariants without following every frame again](incremental-checking.md)
- [Judging real frames](real-frames.md)
- [A thread dies, and its process lives](dead-threads.md)
- [Sitting between processes that all have the same addresses](sitting-between-processes.md)
- [A network for each process](a-network-for-each-process.md)
- [A seam for other protocols](a-seam-for-other-protocols.md)
- [P4Runtime and gNMI, with the user's own pipeline](p4runtime.md)
- [Real routers, with Winnow as the wire](routers.md)
- [Links that carry every frame, and routers that are judged by real packets](routers-on-real-links.md)
- [Running the lab that a team already has](running-a-teams-lab.md)
- [An hour of each fabric, and what its failures were](an-hour-of-each-fabric.md)
- [Lossy links](lossy-links.md)
- [Hosts on a target's own data plane](hosts-on-a-targets-own-data-plane.md)
- [What the documents admitted at 8c64a323: nights, the list of bugs, and standstills](admitted-at-8c64a323-nights.md)
- [An audit of 110 results](an-audit-of-110-results.md)
- [What the documents admitted at 8c64a323: replays and the search](admitted-at-8c64a323-search.md)
- [What the documents admitted at 8c64a323: the check of a fix, and tickets](admitted-at-8c64a323-fixes.md)
- [What the documents admitted at 8c64a323: the verdict of one run](admitted-at-8c64a323-testbed.md)
- [Faults between processes](faults-between-processes.md)
- [Saying what a network is asked to do](stating-a-policy.md)
- [A host that nobody could have heard](late-ports.md)
- [The trace file: large blocks, and limits that are checked first](trace-file.md)
- [A trace carries the recipe for its controller, not the software](software-that-travels.md)
- [A build is a frozen tree](a-build-is-a-frozen-tree.md)
- [Runs that are like real machines](runs-like-real-machines.md): files, images and clocks
- [One sandbox, in which a JVM can start](one-sandbox.md)
- [Large builds](large-builds.md)
- [Less code in the switch, the users' files and the testbed](less-code-in-the-core.md)
- [Plain words](plain-words.md)
- [Half a manual](half-a-manual.md)
- [Tickets and pull requests](tickets-and-pull-requests.md)
- [The farm stores facts, and does not guess history](facts-and-not-history.md)
- [Facts about builds](facts-about-builds.md)

## Controllers to test on

- [A controller that mends everything, and still has bugs](sample-controller.md)
- [Races that timing alone does not bring back](planted-races.md)
- [Noise that looks like the cause and is not one](corpus-noise.md)
- [What a second controller showed](second-controller.md)
- [What real controllers needed that the sample did not](real-controllers.md)
- [An hour of fuzzing Faucet](an-hour-of-faucet.md)
- [A sample in Go that nothing is tuned on](a-sample-in-go.md)
- [What OVN needed](ovn.md)
- [Fuzzing a real Raft, and the figures on real software](fuzzing-raft.md)
- [A controller in Java, on ZooKeeper](a-controller-in-java.md)

## Storage

- [Blobs without consensus](blobs-without-consensus.md)
- [Blobs in zones, counted by identity](blobs-in-zones.md)
- [A ledger that waits when it cannot know](a-ledger-that-waits.md)
- [What the check found on the second storage](checking-the-second-storage.md)
- [Stores that are stuck, and stores that go back in time](stuck-and-reverted-stores.md)
- [Four of six, under a leader of our own](four-of-six.md)
- [What four of six cannot bear](what-four-of-six-cannot-bear.md)
- [Removing a store](removing-a-store.md)
- [A check of sick disks, and of the sabotages](a-check-of-sick-disks.md)
- [What was admitted of the ledger at 8c64a323](admitted-at-8c64a323-ledger.md)
- [An identity for each store](an-identity-for-each-store.md)
- [One record of the members](one-record-of-the-members.md)
- [Why the upgrade from 8c64a323 stops the farm](why-this-upgrade-stops-the-farm.md)
- [What 8c64a323 admitted about the stores, machines and tokens](admitted-at-8c64a323-stores.md)
- [Runs of the check on five stores](runs-of-the-check-on-five-stores.md)
- [An independent check of four of six](a-check-of-four-of-six.md)
- [An independent check of agents, rounds and group commit](a-check-of-agents-and-rounds.md)
- [An independent check of packs, checkpoints and teams](a-check-of-packs-and-teams.md)
- [Old machines that return together](old-machines-that-return-together.md)
- [Cheaper small requests](cheaper-small-requests.md)
- [Deleting only on proof](deleting-only-on-proof.md)

## The farm

- [Two nights while a store is replaced](two-nights-while-a-store-is-replaced.md)
- [Sharing workers among jobs](sharing-workers.md)
- [How a replay is kept from starting after its verdict](fencing-replays.md)
- [Not taking a worker at its word](not-trusting-workers.md)
- [An identity for each machine](an-identity-for-each-machine.md)
- [Machines that enrol themselves](machines-that-enrol-themselves.md)
- [Teams](teams.md)
- [Container images](container-images.md)
- [One time for the farm](one-time-for-the-farm.md)
- [What one controller may take of a worker](limits-of-a-job.md)
- [Breaking the farm](breaking-the-farm.md)
- [What the check found among clocks, keys and limits](checking-clocks-keys-and-limits.md)
- [Where recovery went slow](where-recovery-went-slow.md)
- [The baseline](baseline.md)
- [The figures of the first version](figures-of-the-first-version.md)
- [What changed in version 1.0, and what each fix cost](what-changed-in-version-1.md)
- [Figures of older designs](figures-of-older-designs.md)
- [A record of requests after the last fixes](a-record-after-the-last-fixes.md)
- [What the fixes after 8c64a323 cost](what-the-fixes-cost.md)
- [Are the tests as strict as they were?](a-check-of-replaced-tests.md)
- [Following the bottleneck](following-the-bottleneck.md)
- [What an attempt costs a coordinator](what-an-attempt-costs.md)
- [Gaps between a worker's tasks](gaps-between-tasks.md)
- [Machines on lease](machines-on-lease.md)
- [Scheduling by machine](scheduling-by-machine.md)
- [Where the time of the main job goes](where-the-time-goes.md)
- [The same, with overlapped bursts, and a night that loses a zone](where-the-time-goes-after-overlapping.md)
- [The same, with fewer turns](where-the-time-goes-with-fewer-turns.md)
- [Against two earlier versions, on one machine](against-two-earlier-versions.md)
- [Where the time goes, at the release](where-the-time-goes-at-the-release.md)
- [A coordinator on many cores](a-coordinator-on-many-cores.md)
- [Uploads that keep up](uploads-that-keep-up.md)
- [Stores under an overload](stores-under-an-overload.md)
- [Eight teams, eight hours, and a crowd of new clients](eight-teams-and-eight-hours.md)
- [An idle farm](an-idle-farm.md)
- [Beginning on one server](beginning-on-one-server.md)
- [Messages that can roll](messages-that-can-roll.md)
- [An independent check of detached nights, further processes and spread uploads](a-check-of-detached-nights.md)
- [Lending idle cores to a replay](lending-cores.md)
- [Tokens, names and secrets on a running farm](operating.md)
- [A token works only while the present ledger confirms it](only-the-present-ledger-confirms.md)
- [A burst is not an outage](a-burst-is-not-an-outage.md)
- [Less code in the farm](less-code-in-the-farm.md)
- [Sharing workers by night](sharing-workers-by-night.md)
- [One order for every queue](one-order-for-every-queue.md)
- [Signing out ends a cookie](signing-out.md)

See also [A flood that loses nothing](a-flood-that-loses-nothing.md).
- [Bounds for each client](bounds-for-each-client.md)
- [One tree orders places, free workers and stops](one-tree-for-places-workers-and-stops.md)
- [Shapes are compared with the last release](shapes-are-compared-with-the-last-release.md)

## The repository

- [One word, one meaning](one-word-one-meaning.md)
- [First tries, from the documents alone](first-tries.md)
- [A reader's trial in three languages](a-readers-trial-in-three-languages.md)
- [An independent check of fixes, seeds and evidence](a-check-of-fixes-seeds-and-evidence.md)
- [An independent check of growth, matches and nights that make up for a loss](a-check-of-growth-and-matches.md)
- [An independent check of faster fixes, labs and P4's mappings](a-check-of-fixes-labs-and-mappings.md)
- [An independent check of reclaiming, evidence and rolling upgrades](a-check-of-reclaiming-and-upgrades.md)
- [An independent check of a lab, fixes and a night's entries](a-check-of-a-campus-lab-and-a-damping-controller.md)
- [Sharing cores among tests](sharing-cores-among-tests.md)
- [What there is to carry: code, old formats and the checks' time](what-there-is-to-carry.md)
- [The bugs that stay open after the checks of 8211b88c](open-after-the-checks-of-8211b88c.md)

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

## A line of work that was never released

These entries were written after `8c64a323`, on a branch of which only some fixes were merged. They describe that branch, and not today's code, and the history lacks the commits that they name. What is left of its code is in `bench/alternatives/unreleased.patch`.

- [An independent check of TLS, buckets and a coordinator's processes](unreleased/a-check-of-tls-buckets-and-processes.md)
- [A night of two hours on separate machines](unreleased/a-night-of-two-hours.md)
- [A record for each kind of job](unreleased/a-record-for-each-kind-of-job.md)
- [A shorter manual](unreleased/a-shorter-manual.md)
- [Additions to other entries](unreleased/additions.md)
- [Exact results in fewer turns](unreleased/exact-results-in-fewer-turns.md)
- [Keeping the list of promises](unreleased/keeping-the-list-of-promises.md)
- [An overload costs only time](unreleased/overload-costs-only-time.md)
- [The check of a fix replays every duplicate](unreleased/replaying-every-duplicate.md)
- [Three wrong answers that only the timekeeper could see](unreleased/what-only-the-timekeeper-sees.md)

## Bugs

One file for each bug: how it showed, who found it, what caused it, how it was fixed, and which test shows it. Those that are still open are also among [the known issues](../docs/known-issues.md).

- ["No input can go" was false for a bug with a window in time](bugs/no-input-can-go-from-a-window-in-time.md)
- ["No input can go" was said of an early result](bugs/an-early-result-was-called-minimal.md)
- ["Older failures" never ended](bugs/older-failures-never-ended.md)
- [A build whose client was broken passed as fixed](bugs/a-broken-client-fixed-a-bug.md)
- [A campaign passed though the farm had its failing trace](bugs/a-campaign-passed-beside-its-own-failure.md)
- [A cancelled night's page counted too few runs](bugs/a-cancelled-nights-page-counted-too-few-runs.md)
- [The time that a crash took to read voided its hit](bugs/reading-a-crash-was-a-freeze.md)
- [A changed plan or certificate crashed `show`, `export` and `report`](bugs/a-damaged-plan-crashed-its-readers.md)
- [A client without TLS was not told why it got no answer](bugs/a-client-without-tls-was-not-told-why.md)
- [All segfaults were one crash, though their logs named different functions](bugs/all-segfaults-were-one-crash.md)
- [The logs in a search's work folder were taken for results](bugs/a-searchs-logs-were-taken-for-results.md)
- [An exception in a renumbered lambda is another crash](bugs/a-renumbered-lambda-is-another-crash.md)
- [Winnow kept waking itself while a call waited at a fixed port](bugs/winnow-kept-waking-itself.md)
- [Stopped replays added up over a takeover](bugs/stragglers-added-up-over-a-takeover.md)
- [Stores that were added to a full farm gave it little room](bugs/added-stores-gave-no-room.md)
- [A farm on a full bucket said that it accepted work](bugs/a-full-bucket-raised-no-alarm.md)
- [A test's paused bucket still answered](bugs/a-paused-bucket-still-answered.md)
- [A new farm with workers counted as used](bugs/a-new-farm-with-workers-counted-as-used.md)
- [More urgent jobs than workers stopped each other for ever](bugs/urgent-jobs-stopped-each-other.md)
- [A control run that is stopped for another job costs the verdict](bugs/a-stopped-control-run-costs-the-verdict.md)
- [An urgent campaign waited behind replays](bugs/an-urgent-campaign-waited-behind-replays.md)
- [The check of an urgent campaign's run stopped replays in a loop](bugs/a-check-stopped-replays-in-a-loop.md)
- [Two segfaults are one crash if glog names no function at the PC](bugs/glog-names-no-function-at-the-pc.md)
- [A confirmed merge did nothing](bugs/a-confirmed-merge-did-nothing.md)
- [A death was named by the first exception of its chain](bugs/chained-exceptions-were-all-one.md)
- [A later timer passed for a fix of a result that repeats](bugs/a-later-timer-passed-in-too-few-rounds.md)
- [A long result was certified by replays that ran past another violation](bugs/a-long-result-ran-past-another-violation.md)
- [A longer ending outlasted the entries of a true fix](bugs/a-longer-ending-outlasted-a-true-fixs-entries.md)
- [A night's verdict that returned was taken for a copy](bugs/a-verdict-that-returned-was-taken-for-a-copy.md)
- [A recorded word was taken for random because another bug's was](bugs/a-fixed-word-was-taken-for-random.md)
- [A replay did not keep an order that its scenario had forced](bugs/a-replay-dropped-a-written-ordering.md)
- [A replay left out the time before the first input](bugs/a-replay-dropped-the-first-wait.md)
- [A replay that never said the recorded complaint was a hit](bugs/a-replay-lacked-the-recorded-complaint.md)
- [A crash's complaint was known by how it sounded](bugs/a-complaint-was-known-by-its-sound.md)
- [A remark that never came again cost a sure crash its result](bugs/a-remark-that-never-came-again-cost-the-result.md)
- [A search cut the calm before a move, and its result failed the correct build](bugs/a-search-cut-the-calm-before-a-move.md)
- [A move to a switch that was not connected counted as the recorded bug](bugs/a-move-to-an-unconnected-switch-counted.md)
- [A stack overflow in a mutual recursion got no result](bugs/a-stack-overflow-got-no-result.md)
- [`api.record` raised Python's own errors for an odd scenario](bugs/an-odd-scenario-raised-a-type-error.md)
- [Two moves that a controller ignores are taken for a race](bugs/two-ignored-moves-are-taken-for-a-race.md)
- [Showing a trace by its id overwrote the user's file](bugs/showing-an-id-overwrote-a-file.md)
- [A crash that had only changed its remarks was called fixed](bugs/a-crash-with-other-remarks-was-called-fixed.md)
- [An error of the shutdown split one crash in two, and a build that still had it was called fixed](bugs/an-error-of-the-shutdown-split-a-crash.md)
- [A fourth hung replay did not count against its certificate](bugs/a-fourth-hung-replay-was-not-counted.md)
- [A trace passed on later code where `ptrace` is denied](bugs/later-code-passed-where-nothing-is-traced.md)
- [An unchanged image is a new build after the upgrade from 8c64a323](bugs/an-image-is-a-new-build-after-the-upgrade.md)
- [A crash's name left out the words that told it from another](bugs/a-crashs-name-left-its-words-out.md)
- [Another harm counted if the same news had been missed](bugs/another-harm-counted-after-the-same-news.md)
- [A needless input of a flaky bug was called needed](bugs/a-flaky-bugs-input-was-called-needed-too-soon.md)
- [Slowing all timers stretched a leader's lease](bugs/slowing-all-timers-stretched-a-lease.md)
- [A replica that was not yet upgraded brought blame on the new build](bugs/an-old-replica-brought-blame-on-the-new-build.md)
- [A result's only input was called needed though the bug needed only time](bugs/an-only-input-was-called-needed.md)
- [A resumed search threw its only hit away](bugs/a-resumed-search-threw-its-only-hit-away.md)
- [A run had a verdict though the switch could not do as it was told](bugs/unsupported-commands-left-a-verdict.md)
- [A scenario with an upgrade passed though nothing was upgraded](bugs/an-upgrade-with-no-old-build-passed.md)
- [A search left out the end of a one-way partition](bugs/a-search-left-out-a-needed-recovery.md)
- [A search put in a fault that the target rules out](bugs/a-search-put-in-a-fault-that-was-ruled-out.md)
- [A stale form acted on a bug that its page had never shown](bugs/a-stale-form-acted-on-an-unseen-bug.md)
- [All forbidden lines of a structured log were one violation](bugs/forbidden-lines-of-a-structured-log-were-all-one.md)
- [An error that had moved into a timer's thread was called fixed](bugs/an-error-in-another-guise-was-fixed.md)
- [An export aimed at another replica than its result](bugs/an-export-aimed-at-another-backup.md)
- [An image or a template changed what judged its build](bugs/a-build-changed-its-own-judge.md)
- [An original with an upgrade in it blamed a true fix](bugs/an-original-with-an-upgrade-blamed-a-true-fix.md)
- [Careless commands were carried out that Open vSwitch refuses](bugs/careless-commands-were-carried-out.md)
- [Disagreements on different things were one violation](bugs/disagreements-on-different-things-were-one.md)
- [One machine could blame a correct build](bugs/one-machine-blamed-a-build.md)
- [A GitHub issue stayed closed although its bug was back](bugs/an-issue-stayed-closed-though-its-bug-was-back.md)
- [A `print` in an invariant spoilt the output of `--json`](bugs/a-print-spoilt-the-json.md)
- [A `winnow up` that was killed left nodes that `winnow down` could not see](bugs/up-left-nodes-that-down-could-not-see.md)
- [A backup or a restore that lacked blobs exited with 0](bugs/incomplete-backups-exited-with-0.md)
- [A backup that came before any coordinator had started missed a rotation](bugs/a-backup-missed-a-fresh-rotation.md)
- [A blob that had been given up was never looked for again, though a restore had put it back](bugs/a-restored-blob-stayed-given-up.md)
- [An added store was whole though it took no uploads](bugs/an-added-store-was-whole-though-it-took-no-uploads.md)
- [An archived job needed its whole id](bugs/an-archived-job-needed-its-whole-id.md)
- [A bug that Winnow could no longer see was called fixed](bugs/a-blinded-check-said-fixed.md)
- [A bug that came back by the same shape was never replayed](bugs/a-return-by-the-same-shape-was-never-replayed.md)
- [A bug that came one time in three was certified as "5 of 5"](bugs/five-hits-in-fifteen-were-five-of-five.md)
- [A bug that had only moved was called fixed, with no word of what was tried](bugs/a-moved-bug-was-called-fixed.md)
- [A bug that hangs on a race between timers seldom comes back (open)](bugs/races-between-timers-seldom-replay.md)
- [A bug's page erased a newer ticket and owner](bugs/an-old-page-erased-a-ticket.md)
- [A build that could never start again passed its night, as if its machine were sick or busy](bugs/a-build-that-spoilt-its-sandbox-passed-a-night.md)
- [A build that crashed, hung or did no work was called fixed](bugs/a-broken-build-was-called-fixed.md)
- [A build with no majority passed for fixed](bugs/a-build-with-no-majority-passed-for-fixed.md)
- [A bundle of 33 kB took 2 GiB of a worker's memory](bugs/a-bundle-took-a-workers-memory.md)
- [A bundle's absolute links led to a later build](bugs/a-bundles-links-led-to-a-later-build.md)
- [A campaign that outgrew its trace had its honest workers taken for liars](bugs/a-campaign-outgrew-its-trace.md)
- [A changed input or a new `ready` in the target file passed for a fix](bugs/a-new-target-file-hid-a-bug.md)
- [A check of an old release closed a bug of the latest night's build](bugs/a-former-name-kept-its-build-current.md)
- [A check stayed with the wrong bug after a split, and was lost when a merge was undone](bugs/a-check-stayed-behind-when-its-failure-left.md)
- [A chosen winner breaks a lease by the time that it lost while it was paused](bugs/a-paused-winner-breaks-a-lease.md)
- [A clean check closed a bug in a build that had it, or that was older than it](bugs/a-check-closed-a-bug-that-it-could-not-have-fixed.md)
- [A clean check of the current build left a bug open, and did not say so](bugs/a-fix-in-the-current-build-was-not-recorded.md)
- [A clean run hid a failure whose trace the farm had not taken](bugs/a-clean-run-hid-a-trace-that-was-turned-away.md)
- [A clean run's trace outlived the retention](bugs/a-clean-runs-trace-outlived-the-retention.md)
- [A command that had failed in the recording could fail in any way on a new build](bugs/a-failed-command-could-fail-in-any-way.md)
- [A command that was paused took the stores for silent](bugs/a-paused-asker-took-the-stores-for-silent.md)
- [A complaint that was too long for a message killed its sender](bugs/a-long-complaint-killed-its-sender.md)
- [A controller could hide files from the limit on its disk](bugs/a-controller-hid-files-from-the-disk-limit.md)
- [A controller could read other machines' keys, and after `winnow configure` the other secrets too](bugs/a-replaced-secret-was-no-longer-hidden.md)
- [A controller that goes by one of the kernel's rarer times failed while idle time was skipped](bugs/the-kernels-other-times-are-not-skipped.md)
- [A busy machine stretched a settle, and so hid a bug](bugs/a-busy-machine-stretched-a-settle.md)
- [A controller that loaded for long was taken to write without end](bugs/a-slow-start-was-taken-for-endless-writing.md)
- [A controller that the machine killed for lack of memory was said to have crashed](bugs/a-kill-for-lack-of-memory-was-a-crash.md)
- [A controller that went by `/proc/uptime` failed while idle time was skipped](bugs/the-uptime-was-not-skipped.md)
- [A controller that went by the times of files failed while idle time was skipped](bugs/the-times-of-files-were-not-skipped.md)
- [A coordinator that had lost only the blobs stopped its nights](bugs/a-half-lost-coordinator-stops-its-nights.md)
- [A coordinator that was told to stop answered its open requests with 500](bugs/a-stopping-coordinator-answered-500.md)
- [A copy that could not be opened counted as sound for ever, and its store said that it was whole](bugs/a-copy-that-cannot-be-opened.md)
- [A crash that needs the probe for a deadlock, and then an input, never came back](bugs/a-crash-that-needs-the-probe-and-then-an-input.md)
- [A crash that the closing probe set off could never be minimized](bugs/the-closing-probe-set-off-a-crash-that-no-search-could-find.md)
- [A crash that the probe before a fault set off could never be minimized](bugs/the-probe-before-a-fault-set-off-a-crash-that-no-search-could-find.md)
- [A deleted check passed for a fix](bugs/a-deleted-check-passed-for-a-fix.md)
- [A deleted trace blocked a true fix while a store was away](bugs/a-deleted-trace-blocked-a-true-fix-while-a-store-was-away.md)
- [A duplicate stayed with the old bug when its job was split off](bugs/a-duplicate-stayed-behind-after-a-split.md)
- [A failure was listed under another bug, with no word of doubt](bugs/one-bug-hides-another.md)
- [A fast clock saved a key from its host's revocation](bugs/a-fast-clock-saved-a-key-from-revocation.md)
- [A file of settings hid an installed package from the Action](bugs/settings-hid-an-installed-package.md)
- [A file that a command named was left out of the build, if it was hidden or had a sign in its name](bugs/a-named-file-was-left-out-for-its-name.md)
- [A finalizer swallowed the limit on the time of a check](bugs/a-finalizer-swallowed-the-limit-on-a-check.md)
- [A finding held its worker while the stores were nearly full](bugs/a-finding-holds-its-worker-on-full-stores.md)
- [A finding that the farm refused after it had lost its disks was never sent again](bugs/a-refused-finding-was-never-sent-again.md)
- [A flood that lost TTL hid a loop that set it anew](bugs/a-flood-hid-a-loop-that-set-the-ttl.md)
- [A flow entry that timed out in silence was still held against the controller](bugs/an-entry-timed-out-unseen.md)
- [A forged settle could hide a command](bugs/a-settle-could-hide-a-command.md)
- [A fuzzing run passed although it had had no input](bugs/a-run-passed-with-no-input.md)
- [A half-started sandbox outlived its worker](bugs/a-half-started-sandbox-outlived-its-worker.md)
- [A held answer was forgotten with its coordinator, or counted only because its machine was busy](bugs/a-held-answer-was-forgotten.md)
- [A host that was edited by hand shared an identity](bugs/an-edited-host-shared-an-identity.md)
- [A job could lock the builds of other jobs, which were then blamed](bugs/a-job-locked-the-builds-of-others.md)
- [A job could stand still for over 30 s after a loss, while the only worker that could serve it rested](bugs/a-needed-worker-rests.md)
- [A job failed if its bundle was cleared away between two replays](bugs/a-bundle-was-cleared-away-under-a-waiting-job.md)
- [A job of replays that was accepted during a sweep lost its trace](bugs/the-retention-took-a-new-jobs-trace.md)
- [A job stood still a minute after a loss](bugs/a-job-stood-still-a-minute-after-a-loss.md)
- [A job whose tasks could not be done kept trying at full speed, and did not say why](bugs/an-outage-keeps-a-job-spinning.md)
- [A job with costly replays could wait over 30 s for its turn while machines are lost](bugs/a-costly-job-waits-over-30-s-for-its-turn.md)
- [A laxer limit in a variable passed for a fix](bugs/a-laxer-limit-in-a-variable-passes-for-a-fix.md)
- [A line of slashes froze every coordinator](bugs/a-line-of-slashes-froze-every-coordinator.md)
- [A link to standard output had a bundle refused](bugs/a-link-to-standard-output-refused-a-bundle.md)
- [A linked folder was left out of a target in silence](bugs/a-linked-folder-was-left-out.md)
- [A log file from before a run was read as that run's output](bugs/an-old-log-was-read-as-the-runs-own.md)
- [A log that was emptied and filled again lost its first lines](bugs/a-log-that-was-filled-anew-lost-its-first-lines.md)
- [A log that was overwritten in place was not read](bugs/a-log-that-was-overwritten-in-place-was-not-read.md)
- [A long deadlock between two settles went unseen](bugs/a-deadlock-between-two-settles-went-unseen.md)
- [A machine that had once filled its quota never got a failing trace of over 1 MiB in again](bugs/a-quota-kept-a-trace-out-for-ever.md)
- [A merge forgot that its bugs were fixed, so `regress` stopped replaying them](bugs/a-merge-forgot-that-bugs-were-fixed.md)
- [A merge took a bug of the same shape and build out of the check](bugs/a-merged-bug-of-the-same-shape-was-never-replayed.md)
- [A merge with an open entry took a fixed bug out of `regress`](bugs/a-merge-took-a-bug-out-of-regress.md)
- [A merged bug was recorded as fixed, though one of its failures had just failed on that build](bugs/a-fix-was-recorded-though-a-failure-remained.md)
- [A merged bug's issue stayed open](bugs/a-merged-bugs-issue-stayed-open.md)
- [A move that an election lost by itself counted as the recorded bug](bugs/a-move-lost-in-an-election-of-its-own.md)
- [A new trace was acknowledged without its bundle, once that had been lost](bugs/a-new-trace-was-saved-without-its-lost-bundle.md)
- [A newline that was written after its JSON message was kept back](bugs/a-newline-after-json-was-kept-back.md)
- [A night blamed a sound controller, for a network or a failure that was not its own](bugs/a-night-blames-a-sound-controller.md)
- [A night ended before its last failing traces had arrived](bugs/a-night-ended-before-its-last-traces-arrived.md)
- [A night ended before its work was in, or stood still for one blob](bugs/a-night-ends-too-soon.md)
- [A night exited with 0 though its build had a bug](bugs/a-night-passes-with-a-bug.md)
- [A night of an earlier commit was counted as having had no clean runs](bugs/old-nights-count-no-clean-runs.md)
- [A night passed with a bug that it had just split off](bugs/a-night-passed-the-bug-that-it-split-off.md)
- [A night that could count no more situations said that new ones had stopped](bugs/a-full-book.md)
- [A night that ran out of time recorded a fix, and buried a failure that still failed](bugs/a-fix-was-recorded-though-a-failure-was-not-judged.md)
- [A night under a new name passed an open bug, and could take another program's bugs for its own](bugs/a-night-under-a-new-name-passed-an-open-bug.md)
- [A night was called clean though its runs were not made, or could not have failed](bugs/a-night-passes-without-its-work.md)
- [A night was clean although the command of its input could never be run](bugs/a-night-was-clean-though-its-inputs-never-ran.md)
- [A night was clean though the stores had no room for its failure](bugs/a-night-was-clean-though-its-failure-was-turned-away.md)
- [A night's key was accepted for another night, and a revoked token waited for ever](bugs/a-nights-key-and-token.md)
- [A node lost the bus and lived on, or died of one connection or one message](bugs/a-node-lived-on-deaf.md)
- [A partition lets datagrams through, and the run did not say so](bugs/a-partition-lets-datagrams-through.md)
- [A pause of one worker's machine made a sound build's night exit with 1](bugs/a-paused-worker-failed-a-night.md)
- [A playbook that had been interrupted left every node on the old release](bugs/an-interrupted-playbook-restarted-nothing.md)
- [A port that a running process kept closed took calls, which then hung](bugs/a-closed-port-took-calls.md)
- [A port that another program had taken was blamed on the controller](bugs/a-taken-port-was-blamed-on-the-controller.md)
- [A probe that ran out of CPU was called the controller's doing](bugs/a-starved-probe-was-the-controllers-doing.md)
- [A random name made one crash many, and a survived complaint made two crashes one](bugs/a-random-name-made-one-crash-many.md)
- [A recorded invariant in Python missed the files that the run wrote](bugs/a-recorded-function-missed-the-runs-files.md)
- [A recorded invariant missed a dump that it had asked for](bugs/a-recorded-invariant-missed-a-fresh-dump.md)
- [A relayed reset threw data away, or arrived as a clean end](bugs/a-reset-lost-data-or-was-lost.md)
- [A replaced store's old machine came back, and knocked out its replacement](bugs/a-replaced-stores-old-machine-came-back.md)
- [A replay that was made in several ways had only the time of one](bugs/a-replay-in-several-ways-had-the-time-of-one.md)
- [A replay's process crashed as it collected its parent's garbage](bugs/a-replays-process-collected-its-parents-garbage.md)
- [A replica that only waited for a core failed its campaign as "busy without a pause"](bugs/a-crowded-replica-was-taken-to-spin.md)
- [A replica that only wrote to a peer never learned that the peer had hung up](bugs/a-writer-never-learned-of-a-hang-up.md)
- [A replica that was deadlocked, or never came back from a restart, counted as finished](bugs/a-deadlocked-replica-counted-as-finished.md)
- [A replica with a ticking main loop was taken for deadlocked on a large network](bugs/a-ticking-replica-was-taken-for-deadlocked.md)
- [A restart that took much CPU was taken for spinning](bugs/a-costly-restart-was-taken-for-spinning.md)
- [A restart wiped out a deadlock, and the run was called clean](bugs/a-restart-wiped-out-a-deadlock.md)
- [A restarted controller that never spoke again was called clean](bugs/a-restarted-controller-that-never-spoke-was-clean.md)
- [A restarted leader excused a slow takeover](bugs/a-restarted-leader-excused-a-slow-takeover.md)
- [A restarted replica that was still loading was taken for deadlocked](bugs/a-replica-that-was-still-loading-was-taken-for-deadlocked.md)
- [A restore brought back deleted traces, and could lose one that it had put back](bugs/a-restore-and-the-retention.md)
- [A restore dropped copies that it had not replaced](bugs/a-restore-dropped-copies-that-it-had-not-replaced.md)
- [A restore from a store's own file left out its last writes](bugs/a-restore-left-out-a-stores-last-writes.md)
- [A restore left a pool that nobody could revoke](bugs/a-restore-left-a-pool-that-nobody-could-revoke.md)
- [A restore to a new farm brought back the tokens that a rotation had voided](bugs/a-restore-revived-voided-tokens.md)
- [A result stated a rate that only the search's own load gave it](bugs/a-rate-that-needed-the-searchs-own-load.md)
- [A restore undid a machine's revocation, and to repeat that did not help](bugs/a-restore-undid-a-revocation.md)
- [A frozen store held up repair](bugs/a-frozen-store-held-up-repair.md)
- [A result that was certified after a revocation could rest on the revoked machine's hits](bugs/revoked-machine-in-an-open-batch.md)
- [A result's rate counted starved replays that hit, and not those that missed](bugs/a-rate-counted-starved-hits.md)
- [A retention of -1 days deleted every trace](bugs/a-negative-retention-deleted-every-trace.md)
- [A retention turned "still there" into "fixed", and stopped `regress`](bugs/a-retention-closed-a-bug.md)
- [A revoked Slurm node joined with its next job](bugs/a-revoked-slurm-node-joined-with-its-next-job.md)
- [A revoked token could download for as long as its coordinator was cut off](bugs/a-revoked-token-read-from-a-cut-off-coordinator.md)
- [A revoked token finished an upload, and got a job](bugs/a-revoked-token-finished-its-upload.md)
- [A revoked token read at a coordinator that was cut off](bugs/a-revoked-token-read-at-a-cut-off-coordinator.md)
- [A revoked token still saw the nodes' state](bugs/a-revoked-token-saw-the-nodes-state.md)
- [A rival won a replayed election that had been slow in the recording (open)](bugs/a-rival-won-a-slow-election.md)
- [A run in which the controller hung was made again until it passed](bugs/a-hang-was-run-again-until-it-passed.md)
- [A run that took too much was excused on no evidence, or blamed on too little](bugs/a-held-run-was-excused-on-no-evidence.md)
- [A run whose `members` command failed was called clean](bugs/a-failed-members-command-passed-for-clean.md)
- [A run whose controller did not start was made again until it passed](bugs/a-failed-start-was-made-again-until-it-passed.md)
- [A run whose controller filled its worker's disk was made again until it passed](bugs/a-run-that-filled-the-disk-was-made-again.md)
- [A run whose controller ran away with the memory was made again until it passed](bugs/a-greedy-run-was-made-again-until-it-passed.md)
- [A run whose invariant could not judge it was made again until it passed](bugs/an-invariant-that-tripped-was-run-again.md)
- [A sandboxed job outlived its kill](bugs/a-job-outlived-its-kill.md)
- [A search can slip to another bug without saying so](bugs/a-search-slips-in-silence.md)
- [A search could hang at its exit after two interrupts, or lose both](bugs/a-second-interrupt-hangs-a-search.md)
- [A search ignored Ctrl-C or SIGTERM that came while it started a replay](bugs/a-search-ignored-a-signal.md)
- [A search spent its whole budget and removed nothing, if most of the inputs were needed](bugs/a-search-that-needed-most-inputs-removed-none.md)
- [A search that certified nothing handed over no trace, though it had the log of a hit](bugs/a-search-hands-over-no-trace-though-it-had-a-hit.md)
- [A search that was set aside could lose the result that it had certified](bugs/set-aside-with-a-result-in-hand.md)
- [A sender that got 16 MiB ahead of its reader was cut off](bugs/a-sender-that-got-ahead-was-cut-off.md)
- [A short budget was set aside for a certificate before anything had been shrunk](bugs/lone-replays-ate-a-short-budget.md)
- [A signal can make a `connect` fail that would not have blocked](bugs/a-signal-can-fail-a-diverted-connect.md)
- [A smaller result that an earlier version had written was replaced by a larger one](bugs/a-smaller-result-of-an-earlier-version-was-replaced.md)
- [A sound controller lost its verdict when a partition of one channel kept a restarted process from getting ready](bugs/half-a-partition-kept-a-process-from-getting-ready.md)
- [A split deleted the bug that it was split from](bugs/a-split-deleted-its-bug.md)
- [A split took a fixed bug's result out of `regress`](bugs/a-split-took-a-result-out-of-regress.md)
- [A standalone file lacked the bundle of its invariants](bugs/a-standalone-file-lacked-the-recorded-bundle.md)
- [A standby excuses the only serving replica, though that is deadlocked](bugs/a-standby-excuses-a-deadlocked-leader.md)
- [A standby that reads nothing until it leads was taken for deadlocked](bugs/a-silent-standby-was-taken-for-deadlocked.md)
- [A starving job could have the one worker that it may not use stopped again and again](bugs/pre-emption-frees-the-wrong-worker.md)
- [A stolen admin token outlived `--rotate-secrets`](bugs/tokens-outlived-a-rotation.md)
- [A store that missed a restore doubled its blobs](bugs/a-store-that-missed-a-restore-doubles-its-blobs.md)
- [A store whose VM was reverted could vote without noticing](bugs/a-reverted-store-could-vote.md)
- [A store with a large ledger was killed, or given up, while it worked](bugs/a-store-with-a-large-ledger-was-killed-at-work.md)
- [A story said that an input followed a message which never came](bugs/an-input-followed-a-message-that-never-came.md)
- [A story said that timing did not matter, and two exports did not keep their promise](bugs/a-story-and-two-exports-were-false.md)
- [A target was judged with an earlier target's helper module](bugs/a-helper-module-outlived-its-run.md)
- [A target with large files never got a result](bugs/large-files-got-no-result.md)
- [A test of dead ends failed on a busy machine](bugs/a-test-of-dead-ends-failed-under-load.md)
- [A test of late violations needed an idle machine](bugs/a-test-of-late-violations-needed-an-idle-machine.md)
- [A test of ports counted on a machine with few farms](bugs/a-test-of-ports-counted-on-an-empty-machine.md)
- [A test of reverts no longer noticed a reverted store that went on voting](bugs/a-test-of-reverts-had-lost-its-laggards.md)
- [A test of the fuzzer failed by chance](bugs/a-test-of-the-fuzzer-failed-by-chance.md)
- [A test of the fuzzer failed when that found its toy's other bug first](bugs/a-toy-had-a-second-bug-for-the-fuzzer.md)
- [A test that is expected to fail was printed as failed](bugs/an-expected-failure-was-printed-as-failed.md)
- [A tombstone that a fast clock had dated deleted a restored trace](bugs/a-fast-clocks-tombstone-deleted-a-restored-trace.md)
- [A tombstone that was copied without its date deleted a restored trace](bugs/a-copied-tombstone-looked-new.md)
- [A trace that was named by its id came without its bundle](bugs/a-trace-by-its-id-came-without-its-bundle.md)
- [A variable led a recorded invariant to the new build's script](bugs/a-variable-led-an-invariant-to-the-new-build.md)
- [A webhook's receiver killed every coordinator](bugs/a-webhooks-receiver-killed-every-coordinator.md)
- [A worker of another release was given tasks](bugs/a-worker-of-another-release-was-given-tasks.md)
- [A worker on which the controller did not start held a search still for over 30 s](bugs/a-sick-worker-holds-a-search.md)
- [A worker that had lost only the blobs kept taking tasks](bugs/a-worker-without-the-blobs-kept-taking-tasks.md)
- [A worker that had missed an upgrade still got tasks](bugs/a-worker-that-missed-an-upgrade-got-tasks.md)
- [A worker that hangs held up the same job again and again](bugs/a-hanging-worker-held-up-a-job-again-and-again.md)
- [A worker whose disk hung kept its task, and so its job, for ever](bugs/a-hung-worker-keeps-its-task.md)
- [A worker whose transfers all stalled took the stores to be in reach](bugs/a-stalled-upload-counted-as-in-reach.md)
- [A worker's full disk wiped out the hangs of its shift](bugs/a-full-disk-wiped-out-a-shifts-hangs.md)
- [A worker's notes said that a replay was for a certificate whenever its log was kept](bugs/a-workers-notes-called-any-logged-replay-a-batch.md)
- [Added stores could put two of a blob's three copies on one machine](bugs/two-copies-on-one-machine.md)
- [After a loss, jobs with large shares kept the others waiting for over 30 s](bugs/large-shares-went-first-after-a-loss.md)
- [After a restart, the retention deleted nothing until it had read its whole past again](bugs/the-retention-stopped-after-a-restart.md)
- [After a restore, a worker replayed the trace of a job that was gone](bugs/a-worker-replayed-a-dropped-jobs-trace.md)
- [After a restore, the retention deleted a trace that had just been submitted again](bugs/a-restore-made-a-fresh-trace-old.md)
- [After a second restore, an old tombstone could still delete a trace](bugs/a-second-restore-is-in-reach-of-an-old-tombstone.md)
- [After a slow search, the failures that looked like it belonged to no bug](bugs/a-slow-search-left-its-look-alikes-unsorted.md)
- [After an upgrade, the very same campaign or night was refused its key](bugs/an-upgrade-made-a-key-another-requests.md)
- [After the folder of installs was removed to free its room, the next job failed](bugs/a-sandbox-kept-showing-removed-installs.md)
- [After the retention was raised, the farm still deleted a trace by the old one](bugs/a-longer-retention-still-deleted.md)
- [An added invariant passed for a fix](bugs/an-added-invariant-hid-a-bug.md)
- [An added or changed `[[state]]` passed for a fix](bugs/a-changed-state-hid-a-bug.md)
- [An earlier build did not fit in a trace's header](bugs/an-earlier-build-did-not-fit-in-the-header.md)
- [An earlier version's result of another crash was kept in place of the true one](bugs/an-earlier-versions-false-result-was-kept.md)
- [An empty entry in PYTHONPATH showed controllers the folder of their worker](bugs/pythonpath-showed-the-workers-folder.md)
- [An empty store believed its file](bugs/an-empty-store-believed-its-file.md)
- [An error in one job could end a coordinator or a worker, or be met again for ever](bugs/one-jobs-error-ends-a-node.md)
- [An invariant that raised `CancelledError` looked like a violation](bugs/a-cancelled-invariant-looked-like-a-violation.md)
- [An invariant that was added to `rules.py` kept every fix from passing](bugs/an-added-invariant-kept-every-fix-from-passing.md)
- [An invariant that was checked only before the first input was not called idle](bugs/an-invariant-that-ran-only-at-the-start-was-not-idle.md)
- [An invariant whose script lay in the bundle came from the new build](bugs/an-invariant-in-a-bundle-came-from-the-new-build.md)
- [An invariant's command failed, and the run passed because it could not be tried again](bugs/a-failed-command-was-forgotten.md)
- [An invariant's command that loops for ever can pass for starved](bugs/a-command-that-loops-can-pass-for-starved.md)
- [An invariant's command that was only slow was taken to hang](bugs/a-slow-command-was-taken-to-hang.md)
- [An invariant's program was built from the new source](bugs/a-checker-was-built-from-the-new-source.md)
- [An old tombstone deleted a trace that had just been saved again](bugs/an-old-tombstone-deleted-a-new-copy.md)
- [An overloaded machine kept upsetting a sound controller, which was blamed for it](bugs/an-overloaded-machine-kept-upsetting-a-sound-controller.md)
- [An overloaded worker made a sound controller's campaign report a violation, or fail](bugs/an-overloaded-worker-failed-a-campaign.md)
- [An upgraded farm refused the nights of an earlier client](bugs/an-earlier-clients-night-was-refused.md)
- [Another crash was certified if a buffer buried the complaint, or a log file lacked its last newline](bugs/a-buffer-buried-the-complaint.md)
- [Another crash was certified if the controller logged JSON, or padded its lines](bugs/crashes-in-json-or-padded-logs-were-all-one.md)
- [Another crash was certified, because unfolding a line of JSON hid a part of it](bugs/unfolding-a-log-line-hid-part-of-it.md)
- [Another crash was certified, if harmless lines stood before or after its complaint](bugs/a-complaint-was-hidden-by-the-lines-round-it.md)
- [Any trouble of the old build excused any trouble of the new one](bugs/any-trouble-of-the-old-build-excused-the-new.md)
- [Campaigns starved searches that were each due less than a worker](bugs/campaigns-starved-searches-with-small-shares.md)
- [Choosing the winner of an election made sound controllers fail](bugs/a-chosen-winner-broke-a-lease.md)
- [Commands deleted or overwrote their own input, a smaller result, or other files](bugs/commands-destroyed-their-input.md)
- [Commands for a copy of a farm acted on the original](bugs/a-copy-of-a-farm-acted-on-the-original.md)
- [Deadlocked replicas were taken for standbys once their switches had connected anew](bugs/deadlocked-replicas-were-taken-for-standbys.md)
- [Different crashes were taken for one, and one crash for two](bugs/different-crashes-were-taken-for-one.md)
- [Each night that had ended took workers from all later ones](bugs/ended-nights-take-workers.md)
- [Every command seemed to succeed if Winnow's caller ignored its children](bugs/every-command-seemed-to-succeed.md)
- [Files that vanished under a store were missed ever later, while it said that it was whole](bugs/vanished-blobs-were-missed-late.md)
- [Half of a fix was taken out, and a night and `regress` did not notice](bugs/half-of-a-fix-was-taken-out-unnoticed.md)
- [In a restored farm, a store of an earlier release hid a missing copy](bugs/an-old-store-hid-a-missing-copy.md)
- [In a split made of partitions between pairs, the target's own invariants looked at nobody](bugs/a-split-left-nobody-to-judge.md)
- [Junk that a workers' machine had written was never removed](bugs/junk-is-never-removed.md)
- [The farm refused the failures of steered runs](bugs/the-farm-refused-steered-failures.md)
- [A store that had moved away and back stayed shut out on its old disk](bugs/a-store-missed-its-own-return.md)
- [Later results pushed a bug's return out of the check](bugs/later-results-pushed-a-return-out-of-the-check.md)
- [Linked plugins were left out of a build](bugs/linked-plugins-were-left-out.md)
- [Lines that were never flushed were missed](bugs/lines-that-were-never-flushed-were-missed.md)
- [Log lines were cut at 4,096 bytes before anything read them](bugs/long-log-lines-were-cut.md)
- [Merging an open bug into a fixed one closed both of their issues](bugs/a-merge-closed-both-issues.md)
- [One bug with no result stopped `winnow tickets` for all](bugs/a-bug-with-no-result-stopped-all-tickets.md)
- [One connection with no token wedged a coordinator](bugs/one-connection-wedged-a-coordinator.md)
- [One failure of a build with other replicas made `winnow fixed` refuse every build](bugs/a-failure-with-other-replicas-refused-every-check.md)
- [One flipped bit in a worker's unpacked bundle made a sound build fail its night](bugs/a-damaged-bundle-failed-a-sound-build.md)
- [One folder that one store could not list stopped repair on every store](bugs/one-folder-stopped-all-repair.md)
- [One key was accepted for other requests than its first](bugs/one-key-served-other-requests.md)
- [One kill of a worker's child process failed a sound build's night](bugs/a-killed-child-failed-a-night.md)
- [One machine could hand in a failure that ran a program of its own](bugs/a-finding-could-bring-its-own-program.md)
- [One machine could make a bug look fixed by rejecting the logs of hits](bugs/one-machine-throws-hits-away.md)
- [One machine could put a command of its own into a certified result](bugs/one-machine-forges-a-result.md)
- [One machine on which a build did not start kept a true fix from passing](bugs/one-sick-machine-keeps-a-fix-from-passing.md)
- [One machine's false first diagnosis made a new bug a duplicate](bugs/a-false-first-diagnosis-hid-a-new-bug.md)
- [One machine's key could flood the coordinators with messages](bugs/one-machine-can-flood-the-bus.md)
- [One machine's word could bring a fixed bug back](bugs/one-forged-hit.md)
- [One record that could not be read kept every later job's history in the ledger](bugs/one-unreadable-record-stopped-all-archiving.md)
- [One sick machine ended campaigns as failed](bugs/one-sick-machine-failed-campaigns.md)
- [One sick machine made a sound controller's timed night exit with 3](bugs/a-sick-machine-spoilt-a-timed-night.md)
- [One sick worker could leave a sound trace uncertified, or fail its job](bugs/one-sick-worker-ends-a-job.md)
- [One store whose disk had become read-only held up four sound ones](bugs/a-read-only-disk-held-up-four-sound-stores.md)
- [One store with a full or damaged disk held up four sound ones](bugs/one-full-or-damaged-disk-held-up-four-sound-stores.md)
- [One trace stopped every coordinator, for good](bugs/one-trace-stopped-every-coordinator-for-good.md)
- [Osprey's tests took its masters for granted](bugs/ospreys-tests-took-its-masters-for-granted.md)
- [Replays that could not run were taken for misses, and used a search up](bugs/an-outage-ended-a-search.md)
- [Restarting the workers with SIGTERM failed a night's campaigns](bugs/a-polite-restart-failed-a-nights-shifts.md)
- [Results failed with their bug switched off, and the benchmark could not say why](bugs/a-benchmark-switched-off-the-wrong-bug.md)
- [Some known failures of a renamed controller were skipped in silence](bugs/a-renamed-controllers-other-failures-were-skipped.md)
- [Stores called five sound disks empty or damaged, and asked for an operator](bugs/sound-disks-were-called-damaged.md)
- [Stores counted as whole though every copy of one of their blobs was damaged](bugs/whole-with-a-lost-blob.md)
- [Summing up a bug with millions of failures holds a coordinator's loop](bugs/summing-up-a-bug-holds-a-coordinator.md)
- [The Action blamed a change for an old bug, once the base had been merged into it](bugs/the-action-blamed-a-change-that-had-merged-its-base.md)
- [The Action kept a trace without its bundle](bugs/the-action-kept-a-trace-without-its-bundle.md)
- [The Action put a new crash down to a similar one of the base](bugs/the-action-excused-a-new-crash.md)
- [The Action ran one installed program for every commit](bugs/the-action-ran-one-installed-program-for-every-commit.md)
- [The GitHub Action blamed an innocent change if its base had moved on](bugs/the-action-blamed-a-change-whose-base-had-moved.md)
- [The GitHub Action passed a new bug that hid behind a common one](bugs/the-action-passes-a-hidden-bug.md)
- [The GitHub Action passed every new bug if git could not read the checkout](bugs/the-action-passed-when-git-failed.md)
- [The answer to a repeated request for replays showed an ended job as queued](bugs/a-repeated-request-shows-an-old-status.md)
- [The check of a farm did not read some acknowledged traces back](bugs/the-check-did-not-read-some-traces-back.md)
- [The check of a fix kept three copies of the controller for each neighbour](bugs/a-check-kept-a-copy-of-the-controller-for-each-neighbour.md)
- [The check of a fix passes a bug that has moved out of its reach (open)](bugs/what-the-check-of-a-fix-cannot-see.md)
- [The check of a flood that decrements the TTL ran out of its budget](bugs/a-flood-that-loses-ttl-ran-out-of-budget.md)
- [The clock that skips idle time made sound controllers fail](bugs/the-skipping-clock-crashed-sound-controllers.md)
- [The coordinators' TLS key outlived a rotation](bugs/a-tls-key-outlived-a-rotation.md)
- [The end of a cut could unseat a sound leader](bugs/a-healed-cut-unseated-a-sound-leader.md)
- [The fuzzer hit a process that was spared](bugs/the-fuzzer-hit-a-spared-process.md)
- [The issues of a renamed repository were no longer kept](bugs/a-renamed-repository-lost-its-issues.md)
- [The ordering of the first election lapsed before the replicas were up](bugs/the-first-election-lapsed-before-the-replicas-were-up.md)
- [The playbook restarted no store after one had moved](bugs/the-playbook-waited-for-ever-after-a-store-had-moved.md)
- [The playbook's machines did not work as the documents said](bugs/the-playbook-and-its-documents.md)
- [The probe before a fault covered only sixteen switches](bugs/the-probe-before-a-fault-covered-sixteen-switches.md)
- [The proxy changed how a stream over TLS ended](bugs/the-end-of-a-tls-stream-was-changed.md)
- [The pytest plugin passed a scenario whose command had failed](bugs/pytest-passed-a-scenario-whose-command-failed.md)
- [The pytest plugin passed over results that were links to nowhere](bugs/pytest-passed-over-links-to-nowhere.md)
- [The replay of a clean trace broke a lease, if the leader was cut off in two steps](bugs/a-winner-made-up-for-time-from-before-the-lease.md)
- [The retention could delete a new bug's original just as its job ended](bugs/the-retention-outran-the-sorting.md)
- [The retention could not free any trace from before a restore that was undone](bugs/an-undone-restore-left-copies-for-ever.md)
- [The retention never freed a clean campaign's trace](bugs/the-retention-never-freed-a-clean-campaigns-trace.md)
- [The retention never freed a trace that a restore had brought back](bugs/the-retention-never-freed-a-restored-trace.md)
- [The storage of `winnow fuzz --keep-going` confirmed writes that it had not synced, and served damaged blobs](bugs/one-folder-storage-did-not-sync.md)
- [The stores were whole on a bucket that refused writes](bugs/whole-on-a-bucket-that-refused-writes.md)
- [A damaged object in a bucket hid the sound copy that was submitted to mend it](bugs/a-damaged-object-hid-a-sound-one.md)
- [What a router did to its kernel was neither judged nor undone](bugs/a-routers-kernel-was-not-all-seen.md)
- [With `--upgrade-from`, a build was blamed or passed without being run](bugs/a-build-was-judged-without-being-run.md)
- [`--jobs 1` ran several replays at a time](bugs/jobs-was-exceeded-by-sleeping-replays.md)
- [`--max-replays` was exceeded threefold if a crash had a random word](bugs/repeated-runs-passed-the-budget.md)
- [`bisect` blamed a merge of several branches](bugs/bisect-blamed-a-merge-of-several-branches.md)
- [`bisect` blamed the commit that moved the target file](bugs/bisect-blamed-the-move-of-a-target-file.md)
- [`bisect` dated a bug by a like crash that came much later](bugs/bisect-dated-a-bug-by-a-late-crash.md)
- [`bisect` hung or crashed on ordinary repositories](bugs/bisect-waited-for-a-builds-daemon.md)
- [`bisect` named a commit from before the good one](bugs/bisect-went-back-past-the-good-commit.md)
- [`fuzz --keep-going` hid the trace of a violation that got no verdict](bugs/keep-going-hid-an-unjudged-violation.md)
- [`regress FOLDER` skipped a standalone result](bugs/regress-skipped-a-standalone-result.md)
- [`winnow stores --go-on` passed over `--wait` and `--give-up`](bugs/go-on-passed-over-the-wait.md)
- [A rotation that broke off left the coordinators a certificate that nothing verified](bugs/a-broken-rotation-left-a-strange-certificate.md)
- [The stores were whole though every copy of a trace had vanished](bugs/whole-though-every-copy-had-vanished.md)
- [The webhook was not told that a bug came back, if an earlier return had been split off](bugs/the-webhook-missed-a-return-after-a-split.md)
- [Five voters lost writes to a short revert](bugs/five-voters-lost-writes-to-a-short-revert.md)
- [One half-working store stopped the farm](bugs/a-half-working-store-stopped-the-farm.md)
- [One flipped bit in a ledger's header was never repaired](bugs/a-flipped-header-was-never-mended.md)
- [A lost leader had to set its ledger aside on a loaded machine](bugs/an-unfinished-write-was-dropped.md)
- [A request that got 503 took effect](bugs/a-refused-request-took-effect.md)
- [An urgent campaign, or another team's, waited behind all earlier runs](bugs/campaigns-waited-in-one-line.md)
- [A job that was open in an upgrade waited for ever on two workers](bugs/an-old-survey-held-up-a-job.md)
- [One unfit machine failed a search while the others were paused](bugs/one-unfit-machine-failed-a-search.md)
- [Old and new stores could not talk, and nothing said so](bugs/two-releases-claimed-one-protocol.md)
- [Four stores did not resume after two were lost](bugs/four-stores-did-not-resume.md)
- [Three sound stores wait for all five after a third fault has passed](bugs/three-stores-wait-after-a-third-fault.md)
- [Three stores waited for all five, if two were lost just as an epoch began](bugs/three-stores-waited-after-a-loss-as-an-epoch-began.md)
- [Three tests counted on winning a race of 5 ms](bugs/three-tests-counted-on-winning-a-race.md)
- [To revoke a machine with many workers could hold up one coordinator after another](bugs/a-revocation-held-up-a-long-search.md)
- [To revoke one machine revoked all whose names began alike](bugs/one-revocation-took-every-host-with-a-like-name.md)
- [Trouble with a file gave the wrong exit status, or threw a run away](bugs/wrong-exit-statuses-and-runs-thrown-away.md)
- [Two builds prepared the same files](bugs/two-builds-prepared-the-same-files.md)
- [Two complaints that differ only in a path were one crash, after a caught exception](bugs/another-path-in-a-complaint-is-taken-for-noise.md)
- [Two exits with different plain complaints were taken for one crash](bugs/two-plain-complaints-were-one-crash.md)
- [Two sick machines failed a sound campaign, and kept a true fix from passing](bugs/two-sick-machines-failed-a-job.md)
- [Two small uploads kept every trace out of a coordinator](bugs/two-small-uploads-kept-every-trace-out.md)
- [Two stores lost a NATS route for good, and all five said that they were whole](bugs/a-route-between-two-stores-was-lost-for-good.md)
- [Two stores that came back empty while a store was being added left a trace with one copy](bugs/stores-with-the-old-list-left-one-copy.md)
- [Two tests of deadlocks needed an idle machine](bugs/two-tests-of-deadlocks-needed-an-idle-machine.md)
- [Two tests of whole searches failed now and then](bugs/two-tests-of-real-searches-failed-now-and-then.md)
- [The test of a second night failed now and then](bugs/the-test-of-a-second-night-failed-now-and-then.md)
- [What an earlier commit had written was misread, and nothing noticed](bugs/records-of-earlier-commits-were-misread.md)
- [Winnow's own check of the invariants stopped the heartbeats](bugs/a-slow-check-stopped-the-heartbeats.md)
- [Winnow's own clone renamed a target that had no `name`](bugs/a-clone-renamed-a-target.md)
- [With a retention, a bug that was split off could never be called fixed](bugs/a-retention-kept-a-split-bug-from-being-fixed.md)
- [`--max-seconds` ended with no result for a bug that came every time](bugs/a-short-budget-gave-no-result.md)
- [`--revoke` reported success and shut nobody out, if a host's name looked like an identity](bugs/a-host-named-like-an-identity-was-not-revoked.md)
- [`--rotate-secrets` kept the TLS keys if `authority.key` was missing](bugs/a-rotation-kept-the-tls-keys.md)
- [`bisect --good` and the Action judged every commit by today's target file](bugs/bisect-judged-every-commit-by-todays-target-file.md)
- [`bisect --good` blamed an innocent commit](bugs/bisect-blamed-an-innocent-commit.md)
- [`bisect --good` destroyed uncommitted work when git had started it](bugs/bisect-destroyed-uncommitted-work.md)
- [`bisect --good` judged every commit with the newest one's submodules](bugs/bisect-kept-the-newest-submodules.md)
- [`fixed` passed a bug whose other failures it had not replayed](bugs/fixed-skipped-a-bugs-other-failures.md)
- [`fixed` passed the very same build, since its invariant looked in the wrong folder](bugs/an-invariant-looked-in-the-wrong-folder.md)
- [`fixed` stated a confidence that it did not have](bugs/fixed-stated-a-false-confidence.md)
- [`fuzz --keep-going` forgot failures that it had never reported](bugs/keep-going-forgot-unreported-failures.md)
- [`fuzz --keep-going` threw a failure away when its folder was full](bugs/keep-going-lost-a-failure-on-a-full-disk.md)
- [`make test` failed without packages that the README did not name](bugs/make-test-failed-without-packages.md)
- [`prepare` passed a laxer file on to a recorded invariant](bugs/prepare-passed-on-a-laxer-file.md)
- [`regress` passed a renamed controller with no bug replayed](bugs/regress-passed-a-renamed-controller.md)
- [`regress` replayed no bug of a controller that was checked out in another folder](bugs/regress-passed-a-controller-in-another-folder.md)
- [`regress` spent the time for its own bugs' originals on the bugs of other controllers](bugs/other-controllers-took-the-originals-time.md)
- [`status --wait` gave up just after a restore](bugs/status-gave-up-after-a-restore.md)
- [`verify` accepted a result that disagreed with itself](bugs/verify-knew-inputs-only-by-number.md)
- [`winnow backup` could destroy the only backup, and exit with 0](bugs/a-backup-destroyed-the-one-before.md)
- [`winnow bisect BUG` blamed an innocent build, and recorded that on the farm](bugs/bisect-blamed-an-innocent-build.md)
- [`winnow configure` passed over `--tls` in silence](bugs/configure-passed-over-options.md)
- [`winnow configure` replaced a farm's secrets](bugs/configure-replaced-a-farms-secrets.md)
- [`winnow fuzz --keep-going` threw away a failure of its first run](bugs/a-nights-trial-run-was-thrown-away.md)
- [`winnow restore` replaced a farm that was in use, without `--replace`](bugs/a-restore-took-a-used-farm-for-new.md)
- [`winnow tickets` erased a person's notes, and undid a person's title](bugs/tickets-erased-what-people-wrote.md)
- [`winnow tickets` left an issue closed, overruled a person, or changed another's issue](bugs/tickets-turned-the-wrong-way.md)
- [`winnow up` stopped a farm that was still checking a large ledger](bugs/up-gave-up-on-a-large-ledger.md)
- [pytest passed a scenario in which no input was ever judged](bugs/pytest-passed-a-scenario-that-was-never-judged.md)
- [pytest passed over a broken link such as `bugs-1.x`](bugs/pytest-passed-over-a-link-with-a-dot.md)
- [A trace's only build lay in a cache](bugs/a-build-lay-only-in-a-cache.md)
- [A coordinator missed that the stores had gone back](bugs/a-coordinator-missed-that-the-stores-went-back.md)
- [A standalone file enclosed a damaged archive](bugs/a-damaged-archive-was-exported.md)
- [A finding could bring its own program, as the old build of an upgrade](bugs/a-finding-brought-its-own-old-build.md)
- [A declared fixed port voided every violation](bugs/a-fixed-port-voided-every-violation.md)
- [A failing trace was lost for its list of opened files](bugs/a-list-of-files-lost-a-trace.md)
- [A rare bug was certified by luck](bugs/a-rare-bug-was-certified-by-luck.md)
- [Two moves that raced made a result fail on the correct build](bugs/two-moves-raced-in-a-result.md)
- [`replay` took a violation with no verdict for bad input](bugs/a-replay-dropped-its-unjudged-violation.md)
- [A move that a handover lost counted as the recorded bug](bugs/a-move-lost-in-a-handover.md)
- [A new store kept turning workers away](bugs/a-new-store-kept-turning-workers-away.md)
- [Revoking a pool's host left its earlier keys](bugs/a-pools-host-kept-its-earlier-keys.md)
- [A run deleted its user's traces from the temporary folder](bugs/a-run-deleted-its-users-traces.md)
- [On a machine with a tuned range of ports, a correct replica could not listen](bugs/a-tuned-machine-lost-a-replicas-port.md)
- [A violation with no verdict left no trace](bugs/a-violation-with-no-verdict-left-no-trace.md)
- [A worker deleted `scratch/` in the folder that it was given](bugs/a-worker-deleted-scratch.md)
- [A worker's old disk counted failures twice](bugs/an-old-disk-counted-failures-twice.md)
- [A zone that was set under a fast clock could not be corrected](bugs/a-fast-clock-fixed-a-zone.md)
- [Ctrl-C lost a failure of `fuzz --keep-going`](bugs/ctrl-c-lost-a-failure.md)
- [Failing traces waited for a pack, and went with the disk](bugs/failing-traces-waited-for-a-pack.md)
- [Nothing could be revoked while the disks were nearly full](bugs/no-revocation-on-nearly-full-disks.md)
- [By default, a farm's passwords crossed the network in the clear](bugs/passwords-crossed-the-network-in-the-clear.md)
- [The example with etcd failed about 3 times in 100](bugs/the-etcd-example-failed-now-and-then.md)
- [The status of packed failures went back](bugs/the-status-of-packed-failures-went-back.md)
- [Wheels lacked the library that flushes lines](bugs/wheels-lacked-the-library-that-flushes-lines.md)
- [A failing trace could hold a command that its machine had put in](bugs/a-finding-held-its-machines-command.md)
- [An ephemeral worker left with a failing trace](bugs/an-ephemeral-worker-left-with-a-trace.md)
- [A night's log could outgrow one write](bugs/a-nights-log-outgrew-one-write.md)
- [A backup deleted any folder named .draft-*](bugs/a-backup-deleted-a-users-draft.md)
- [A copy of a bundle that had lost an empty folder stayed damaged](bugs/a-bundle-that-lost-an-empty-folder-stayed-damaged.md)
- [A finished campaign waited for its check while long ones held the other machines](bugs/a-campaign-waited-for-its-check.md)
- [A command could not be called back](bugs/a-command-could-not-be-called-back.md)
- [A command with no path never ran in an image](bugs/a-command-with-no-path-never-ran-in-an-image.md)
- [`init --from` changed a service in silence](bugs/a-compose-file-was-changed-in-silence.md)
- [A job could stand still without saying for what](bugs/a-job-waited-without-saying-for-what.md)
- [A log that rotated twice between two looks lost whole files](bugs/a-log-that-rotated-twice-lost-files.md)
- [The loss of a machine made a failed start count against a correct build](bugs/a-lost-machine-blamed-a-build.md)
- [A fuzz run that skipped time had misled passed](bugs/a-misled-fuzz-run-passed.md)
- [A coordinator's pause of 2 s gave a run's cores to another run](bugs/a-pause-gave-a-runs-cores-away.md)
- [Winnow's own switch took the controller's fixed port](bugs/a-switch-took-the-controllers-fixed-port.md)
- [An exit on a full disk crashed Winnow if a thread had died first](bugs/an-excused-exit-crashed-winnow.md)
- [An image's files lost their permissions](bugs/an-images-files-lost-their-permissions.md)
- [An image's seed was overwritten](bugs/an-images-seed-was-overwritten.md)
- [A restore on an old copy dropped the running farm's jobs](bugs/an-old-copy-acted-on-the-running-farm.md)
- [A C++ stream that was not synchronised kept its lines](bugs/an-unsynchronised-stream-kept-its-lines.md)
- [An upgrade lost what `prepare` had made in `{here}`](bugs/an-upgrade-lost-what-prepare-had-made.md)
- [Connection 2,001 was closed, and the controller was blamed](bugs/connection-2001-was-closed.md)
- [Framings withheld bytes, and the controller was blamed](bugs/framings-withheld-bytes.md)
- [Half-open connections had correct controllers blamed](bugs/half-open-connections-blamed-correct-controllers.md)
- [`hitless` excused entries that expired by a hard timeout](bugs/hitless-excused-hard-timeouts.md)
- [`hitless` misjudged what an input had touched](bugs/hitless-misjudged-what-an-input-touched.md)
- [Images shared the machine's /dev/shm](bugs/images-shared-the-machines-memory.md)
- [Logs were sought where the process did not write](bugs/logs-were-sought-where-the-process-did-not-write.md)
- [`members` lost all but its last 40 lines](bugs/members-lost-its-first-lines.md)
- [One unfit pool's failed starts counted against a correct build](bugs/one-unfit-pool-blamed-a-build.md)
- [Other tools' topologies were misread in silence](bugs/other-tools-topologies-were-misread.md)
- [A job of replays kept a revoked machine's answers](bugs/replays-of-a-revoked-machine-counted.md)
- [A router's datagram came from another port](bugs/routers-datagrams-came-from-another-port.md)
- [Routes were not judged as a stock kernel forwards by them](bugs/routes-were-not-judged-as-a-stock-kernel-forwards.md)
- [Stopping Winnow was the controller's crash](bugs/stopping-winnow-was-the-controllers-crash.md)
- [TCP crossed a partition in a shared network](bugs/tcp-crossed-a-partition-in-a-shared-network.md)
- [The controller inherited ignored signals](bugs/the-controller-inherited-ignored-signals.md)
- [The switch forwarded by entries that Open vSwitch refuses](bugs/the-switch-forwarded-by-entries-that-others-refuse.md)
- [Three deaths that runtimes announce were missed](bugs/three-announced-deaths-were-missed.md)
- [Replacing three stores at once lost traces](bugs/three-stores-replaced-at-once.md)
- [With `tls`, Winnow lent a certificate, and dropped the caller's name and protocol](bugs/tls-lent-a-certificate-and-dropped-a-name.md)
- [Too few file descriptors were an internal error](bugs/too-few-descriptors-were-an-internal-error.md)
- [Two stores on each of three machines were accepted](bugs/two-stores-on-each-of-three-machines.md)
- [A second command made a failing night pass](bugs/a-second-command-changed-a-nights-terms.md)
- [A check on a branch hid a bug from a night](bugs/a-branch-hid-a-bug-from-a-night.md)
- [A merge across projects hid a bug from one project's nights](bugs/a-merge-hid-a-bug-from-a-project.md)
- [A night passed the bug that its own replays had left open](bugs/a-night-passed-the-bug-that-it-left-open.md)
- [A cancelled night had no lasting verdict, and its bug was never new](bugs/a-cancelled-night-had-no-verdict.md)
- [A late failure of a muted bug failed its night](bugs/a-late-muted-failure-failed-its-night.md)
- [The JUnit file of a failed night was all green](bugs/a-failed-nights-junit-file-passed.md)
- [A night passed though its whole farm stood still](bugs/a-night-passed-though-its-farm-stood-still.md)
- [Another team's night made a night pass](bugs/another-teams-night-hid-a-bug.md)
- [The keys of campaigns and nights did not outlast an upgrade](bugs/keys-changed-with-an-upgrade.md)
- [A fix that split a road off never replayed the bug's duplicates](bugs/a-fix-dropped-its-bugs-duplicates.md)
- [A fixed bug came back by the leftover that its own check had split off](bugs/a-leftover-brought-a-fixed-bug-back.md)
- [After a split of packed failures, `winnow night` crashed](bugs/a-split-of-packed-failures-crashed-nights.md)
- [After a split with roads, coordinators gave different lists of bugs](bugs/a-split-differed-after-a-restart.md)
- [Certified searches counted as searches in vain](bugs/certified-searches-counted-as-in-vain.md)
- [A fix closed failures that were never replayed](bugs/a-fix-closed-failures-that-were-not-replayed.md)
- [A fix closed failures that it could not replay, or that came later](bugs/a-fix-closed-failures-that-could-not-be-replayed.md)
- [Duplicates that two bugs explained were filed under the commoner](bugs/duplicates-were-filed-by-a-majority.md)
- [No check of a fix replayed a duplicate that two bugs explain](bugs/no-fix-replayed-an-unsorted-duplicate.md)
- [The check of a fix widened a mute](bugs/a-fix-widened-a-mute.md)
- [A campaign passes while the worker with its failing run is wholly cut off (open)](bugs/a-campaign-passes-while-its-worker-is-cut-off.md)
- [A campaign stays unjudged for a late failure that has since been certified](bugs/a-late-doubtful-failure-stays-unjudged.md)
- [A merge into a muted bug missed results that came after an earlier merge](bugs/a-second-merge-muted-too-little.md)
- [An overload spoilt the second try of a lost run, and there was no third](bugs/an-overload-spoilt-a-lost-runs-second-try.md)
- [A muted bug failed its night if one of its searches was still open at the end](bugs/a-muted-bugs-open-search-failed-its-night.md)
- [A mute ignored how often its trigger needs an input](bugs/a-mute-ignored-how-often-an-input-came.md)
- [With `--fail-on new`, the mute of a fixed bug hid a new one](bugs/a-fixed-bugs-mute-hid-a-new-bug.md)
- [A trigger that was split off and muted left each later night unjudged](bugs/a-split-off-trigger-was-not-muted.md)
- [The fix of a smaller look-alike closed the bug that had been filed and muted](bugs/a-look-alikes-fix-closed-a-filed-bug.md)
- [A repeated night failed by a bug that it had just found fixed](bugs/a-repeated-night-blamed-a-fixed-bug.md)
- [The bugs' failures added up to more than the failing runs](bugs/second-searches-counted-as-failures.md)
- [A night passed without the runs that it had lost with their workers](bugs/a-night-passed-without-its-lost-runs.md)
- [Duplicates that two muted bugs explain failed every night](bugs/duplicates-of-two-muted-bugs-failed-nights.md)
- [A late failure took back that a night had failed](bugs/a-late-failure-acquitted-a-night.md)
- [A lower limit of another kind excused a run that took too much](bugs/an-unrelated-limit-excused-a-run.md)
- [A short network cut threw away a run that had no verdict](bugs/a-cut-threw-an-unknown-run-away.md)
- [A late pack was forgotten with the coordinator that had taken it](bugs/a-late-pack-was-forgotten.md)
- [A mute covered another bug with the same diagnosis](bugs/a-mute-covered-another-bug.md)
- [A night's verdict left out some failures that were muted with no result](bugs/a-given-up-sample-was-muted-in-silence.md)
- [A check on an old version with a new digest closed a later bug](bugs/a-rebuilt-old-version-closed-a-later-bug.md)
- [A night's command that was run again closed a newer build's bug](bugs/a-rejoined-night-closed-a-newer-builds-bug.md)
- [A retried night with `--fail-on new` passed the bug that its first try had found](bugs/a-retried-night-passed-its-new-bug.md)
- [A repeated night took the replays that it had given up for answers](bugs/a-repeated-night-reused-cancelled-replays.md)
- [A JUnit path in a missing folder cost the command its verdict](bugs/a-junit-path-cost-the-verdict.md)
- [`winnow tickets` filed an issue for an unsorted entry that was named](bugs/a-named-unsorted-entry-got-an-issue.md)
- [A night gave two counts of its lost runs](bugs/a-night-gave-two-counts-of-lost-runs.md)
- [One team's duplicates held up another team's failures](bugs/one-teams-duplicates-hold-up-anothers.md)
- [`winnow tickets --target` skipped a bug that was merged across projects](bugs/tickets-skipped-a-bug-merged-across-projects.md)
- [`tickets`, `night` and `merge` ended with wrong statuses](bugs/three-commands-ended-with-wrong-statuses.md)
- [`winnow merge` did not show the mute that it had spread](bugs/the-merge-command-did-not-show-a-mute.md)
- [A split that took all of a merged bug's failures lost its id and notes](bugs/a-split-lost-a-merged-bugs-id.md)
- [The check of a fix split a failure off on one machine's word](bugs/one-machine-split-a-bug.md)
- [A run that was lost with both its worker and its coordinator was not made again](bugs/runs-were-lost-with-worker-and-coordinator.md)
- [A night passed without replaying a bug that was listed while it ran](bugs/a-bug-listed-during-a-night-was-not-replayed.md)
- [A build's failed start was excused by the farm's own faults](bugs/a-failed-start-was-excused-by-the-farms-own-faults.md)
- [A fix of one of two merged bugs lost the other's id and notes](bugs/a-half-fixed-merge-lost-a-bug.md)
- [Undoing a merge dropped a later edit](bugs/undoing-a-merge-dropped-a-later-edit.md)
- [A broken build's campaign waited behind long ones](bugs/a-broken-build-waited-behind-long-campaigns.md)
- [The searches of several nights starved their fuzzing](bugs/several-nights-searches-starved-fuzzing.md)
- [Campaigns that need several cores stopped each other for ever](bugs/campaigns-stopped-each-other-for-ever.md)
- [A job that was due less than one worker never started](bugs/a-small-share-never-got-a-worker.md)
- [A task that hung on one machine held its search for up to 40 minutes](bugs/a-stuck-task-held-a-search.md)
- [A search that waited for its coordinator did not say so](bugs/a-search-did-not-say-that-it-waited-for-a-plan.md)
- [A night's last run queued behind all later campaigns](bugs/a-nights-last-run-queued-behind-later-campaigns.md)
- [An urgent job that was due less than a worker waited for 10 s](bugs/an-urgent-job-with-a-small-share-waited.md)
- [A burst of searches kept out urgent jobs and other uploads](bugs/a-burst-of-searches-was-not-pushed-back.md)
- [Forty searches at once could be told to try again](bugs/forty-searches-at-once-were-pushed-back.md)
- [The usual limits differed from one coordinator to the next](bugs/the-usual-limits-differed-by-coordinator.md)
- [What earlier runs had left in `$TMPDIR` was held against a correct build](bugs/litter-of-earlier-runs-blamed-a-build.md)
- [A restore went on without the revocations that it could not read](bugs/a-restore-went-on-without-the-revocations.md)
- [Failures stayed queued after a coordinator had started from a checkpoint](bugs/a-checkpoint-deadlocked-the-queue.md)
- [While three blob ports dropped packets, new work was never refused](bugs/silent-blob-ports-were-never-a-refusal.md)
- [Ended nights kept a new one from starting](bugs/ended-nights-held-a-new-one.md)
- [By the documents, three machines with two stores each could not be moved apart](bugs/three-shared-machines-could-not-be-moved-apart.md)
- [One coordinator without the blobs slowed a flooded night on every worker](bugs/a-half-lost-coordinator-slowed-a-flood.md)
- [A restore left the farm with no operator](bugs/a-restore-left-no-operator.md)
- [A clone of a store served beside the original](bugs/a-cloned-store-shares-an-identity.md)
- [A worker that is destroyed takes its last failing trace with it](bugs/a-destroyed-worker-takes-its-last-trace.md)
- [Notes on an unsorted entry vanished](bugs/notes-on-an-unsorted-entry-vanished.md)
- [A night passed on the word of a revoked machine](bugs/a-night-passed-on-a-revoked-machines-word.md)
- [After three searches with no result, look-alikes ended unsearched](bugs/look-alikes-of-fruitless-searches-were-not-searched.md)
- [A first build that seldom starts could pass](bugs/a-build-that-seldom-starts-passed.md)
- [A cancelled search's `replays` stayed too low](bugs/a-cancelled-search-miscounted-its-replays.md)
- [The pages miscounted a night's failures](bugs/the-pages-miscounted-a-nights-failures.md)
- [A failing trace was lost while its worker read the bundle back](bugs/a-trace-was-lost-while-its-bundle-was-read.md)
- [Faults of the farm spoilt two kinds of night](bugs/faults-of-the-farm-spoilt-two-kinds-of-night.md)
- [One unreadable folder stopped a handover for ever](bugs/a-bad-folder-held-up-a-handover.md)
- [With signals blocked, an exit on a full disk is a crash](bugs/a-blocked-signal-hides-a-full-disk.md)
- [A team could download another's replay log](bugs/a-build-gave-a-team-anothers-log.md)
- [A datagram arrived from another port than it was sent from](bugs/a-closed-senders-port-stayed-taken.md)
- [One team's controller could read the other teams' builds](bugs/a-controller-read-other-teams-builds.md)
- [A coordinator with the new file refused all work](bugs/a-coordinator-with-the-new-file-refused-work.md)
- [A damaged object in a bucket was never called LOST](bugs/a-damaged-object-was-never-called-lost.md)
- [`winnow tickets` erased an owner whom GitHub had dropped](bugs/a-dropped-assignee-erased-an-owner.md)
- [`winnow tickets` filed a bug twice when GitHub dropped its label](bugs/a-dropped-label-filed-a-bug-twice.md)
- [`winnow up` ran anyone's controller with no sandbox](bugs/a-farm-with-no-sandbox-served-everyone.md)
- [Making the first team took stored builds from their owner](bugs/a-first-team-took-old-builds-away.md)
- [A true fix of an outage at shutdown never passed](bugs/a-fix-of-an-outage-at-shutdown-never-passed.md)
- [A coordinator whose temporary disk was full answered 500](bugs/a-full-temporary-disk-broke-a-coordinator.md)
- [A key that was used again dropped the request's other options](bugs/a-key-dropped-other-options.md)
- [An exit that comes over `grace` after `disk-free` is a crash](bugs/a-late-exit-after-a-full-disk-is-a-crash.md)
- [A late repeat of an append was told of a conflict, though it had landed](bugs/a-late-repeat-was-told-of-a-conflict.md)
- [A live page showed one team's data under another's name](bugs/a-live-page-kept-the-former-tokens-name.md)
- [A new build was judged without the timekeeper's help](bugs/a-new-build-was-judged-without-the-timekeepers-help.md)
- [A coordinator that could not read the ledger called a new token wrong](bugs/a-new-token-was-called-wrong.md)
- [A night's list of untried faults was wrong](bugs/a-nights-list-of-untried-faults-was-wrong.md)
- [A bug's page overwrote another person's edit](bugs/a-page-overwrote-anothers-edit.md)
- [A bug's page saved no edit while the disks were nearly full](bugs/a-page-saved-nothing-on-nearly-full-disks.md)
- [A coordinator that was paused served a revoked token](bugs/a-paused-coordinator-served-a-revoked-token.md)
- [A permit outlasted the suspension of its worker's machine](bugs/a-permit-outlasted-a-suspension.md)
- [A campaign that was refused had listed its build](bugs/a-refused-campaign-listed-its-build.md)
- [A refused link took the verdict from every later failure](bugs/a-refused-link-took-every-verdict.md)
- [A repeated `--replace-store` shut out the new machine](bugs/a-repeated-replacement-shut-out-the-successor.md)
- [A repeated revocation said that it had failed](bugs/a-repeated-revocation-said-that-it-had-failed.md)
- [A restore or a restart undid a revocation](bugs/a-restore-or-a-restart-undid-a-revocation.md)
- [A revoked machine of a pool joined again](bugs/a-revoked-machine-of-a-pool-joined-again.md)
- [A restore skipped the archives that only the farm had](bugs/a-restore-skipped-archives-that-only-the-farm-had.md)
- [A search ended in the middle of a batch that had missed](bugs/a-search-ended-in-a-batch-with-a-miss.md)
- [An operator could not fetch another team's job by a short id](bugs/a-short-id-was-sought-in-one-team.md)
- [A team got 404 for a restored bundle, and for its jobs' plans](bugs/a-team-lost-files-that-it-had.md)
- [A blob's only holder held up all repair if it trickled](bugs/a-trickling-holder-held-up-repair.md)
- [`winnow stores` promised any zone, though the farm would have refused all work](bugs/a-zone-was-promised-though-a-voter-lacked-room.md)
- [A team's admin revoked another team's token](bugs/an-admin-revoked-another-teams-token.md)
- [`winnow tickets` reopened an issue that a person had closed as not planned](bugs/an-issue-that-was-not-planned-was-reopened.md)
- [A store that was added in an old copy of the configuration ousted another](bugs/an-old-folder-added-a-store-in-anothers-place.md)
- [An old machine with the new store.json knocked out its successor](bugs/an-old-machine-with-the-new-file.md)
- [An upgrade brought old zones back](bugs/an-upgrade-brought-old-zones-back.md)
- [A team lost its replay log once another had submitted that file](bugs/another-teams-submission-hid-a-log.md)
- [A backup shut out the stores that were about to be replaced](bugs/any-callers-file-changed-the-stores.md)
- [`winnow tickets` erased a note while it closed duplicates](bugs/closing-a-duplicate-erased-a-note.md)
- [No backup could be made after a power cut with one store gone](bugs/no-backup-after-a-power-cut.md)
- [`winnow tickets` did not pause after a write whose answer was lost](bugs/no-pause-followed-a-lost-answer.md)
- [On five voters, old machines could acknowledge a blob that no store had](bugs/old-machines-fooled-five-voters.md)
- [One version of a job has other keys after an upgrade](bugs/one-version-of-a-job-differs-across-an-upgrade.md)
- [A trace was not found while its only copies were on paused old machines](bugs/paused-old-machines-make-a-trace-not-found.md)
- [Sound copies stayed LOST after read errors had passed](bugs/sound-copies-stayed-lost.md)
- [Text that is not UTF-8 ended a farm's command with status 70](bugs/text-that-is-not-utf-8-crashed-a-farms-command.md)
- [`stores`, `backup` and `restore` passed though a replay's log was gone](bugs/the-files-of-a-slim-log-were-never-missed.md)
- [The pages denied work that was under way](bugs/the-pages-denied-work-that-was-under-way.md)
- [`winnow.api` hung, or gave 0 hits, for bad arguments](bugs/the-python-api-took-bad-arguments.md)
- [A violation counted though Winnow had guessed how a connection ended](bugs/a-guess-at-a-dead-connection-was-blamed.md)
- [A restarted replica that was still loading was blamed](bugs/a-loading-replica-was-blamed.md)
- [A restart during another fault hid a deadlock](bugs/a-restart-during-a-fault-hid-a-deadlock.md)
- [A violation that the machine may have caused was blamed on the build](bugs/a-violation-in-doubt-was-blamed.md)
- [A log that was compressed, copied or moved before it was read lost lines](bugs/a-compressed-log-was-not-read.md)
- [A line that was written over the same text passed](bugs/a-line-over-its-like-passed.md)
- [In a shared network, a partition hit an invariant's command](bugs/a-partition-hit-a-command-in-a-shared-network.md)
- [A wipe switched off the `reach` rules of every input](bugs/a-wipe-switched-every-rule-off.md)
- [An image's host names led nowhere, and its IPC was shared](bugs/an-images-host-names-led-nowhere.md)
- [`check` suggested a framing that tears Redis's messages](bugs/check-suggested-lines-for-redis.md)
- [`hitless` excused hosts that were moved onto an empty switch](bugs/hitless-excused-a-switch-that-came-back.md)
- [`hitless` missed an outage in which the controller talked to its store](bugs/hitless-missed-an-outage-spent-on-a-store.md)
- [Killing all of Winnow's processes left the controller running](bugs/killing-winnow-left-the-controller.md)
- [Two builds of an allowed size did not fit in one trace](bugs/two-builds-did-not-fit-in-one-trace.md)
- [Runs that were not traced were misjudged](bugs/untraced-runs-were-misjudged.md)
- [A thread's death with no traceback passed](bugs/a-death-with-no-traceback-passed.md)
- [Resets and datagrams crossed a partition in a shared network](bugs/resets-and-datagrams-crossed-a-partition.md)
- [A violation that counts at once skipped Winnow's doubts](bugs/a-logged-violation-skipped-the-doubts.md)
- [The correct Plover failed after a pause](bugs/plover-dated-a-move-by-when-it-read-it.md)
- [A router that did not forward passed](bugs/a-router-that-did-not-forward-passed.md)
- [A replica's last call to itself voided its crash](bugs/a-last-call-to-itself-voided-a-crash.md)
- [`hitless` missed an outage while a command computed](bugs/hitless-missed-an-outage-during-a-command.md)
- [`exception` missed deaths under `gather`, under uvloop and of the main thread](bugs/exception-missed-gather-uvloop-and-the-main-thread.md)
- [A fuzz run passed with only its store upgraded](bugs/only-the-store-was-upgraded.md)
- [An upgrade's two working folders gave wrong verdicts](bugs/an-upgrades-two-working-folders.md)
- [Runs that were not traced were still misjudged](bugs/untraced-runs-were-still-misjudged.md)
- [A daemon outlived a SIGKILL to all of Winnow](bugs/a-daemon-outlived-winnow.md)
- [IPv6, multicast and abstract sockets were blamed on the controller](bugs/uncarried-traffic-was-blamed.md)
- [An upgrade's links were blamed on a build, and excused another's crash](bugs/an-upgrades-links-were-blamed.md)
- [Images lost the shared clock, and a clock's jump did nothing](bugs/images-lost-the-shared-clock.md)
- [A handler for any class of a program's own hid a dead main thread](bugs/any-unknown-handler-hid-a-dead-main-thread.md)
- [Images shared System V IPC](bugs/images-shared-system-v-ipc.md)
- [An upgrade to a 32-bit build lost the clock](bugs/an-upgrade-to-32-bits-lost-the-clock.md)
- [A leftover file hid that a log had moved](bugs/a-leftover-log-hid-a-moved-one.md)
- [A round moved a host back too soon](bugs/a-round-moved-a-host-back-too-soon.md)
- [An image emptied the run's folder with its /tmp](bugs/an-image-emptied-the-runs-folder.md)
- [Links without ARP gave routers wrong verdicts](bugs/links-without-arp-gave-wrong-verdicts.md)
- [Any multicast excused a failure beside a UDP server](bugs/any-multicast-excused-a-failure.md)
- [An early call to a peer was refused](bugs/an-early-call-to-a-peer-was-refused.md)
- [A wipe spared an image's volume](bugs/a-wipe-spared-an-images-volume.md)
- [An image's default pinned a seed that the target lists](bugs/an-images-default-pinned-a-listed-seed.md)
- [A router's settings outlasted its reboot](bugs/a-routers-settings-outlasted-its-reboot.md)
- [`hitless` stood in for `blackhole`](bugs/hitless-stood-in-for-blackhole.md)
- [`hitless` left out waits for the disk](bugs/hitless-left-out-waits-for-the-disk.md)
- [A cut traceback hid a thread's death](bugs/a-cut-traceback-hid-a-death.md)
- [A controller was blamed while its store was down](bugs/a-lost-store-was-blamed-on-its-controller.md)
- [A first call that Winnow had refused was blamed on the caller](bugs/a-refused-first-call-was-blamed.md)
- [A timer's overruns were lost while time was skipped](bugs/a-timers-overruns-were-lost.md)
- [The timekeeper's own cost used up `grace`](bugs/the-timekeeper-used-up-grace.md)
- [`winnow tickets` overwrote an edit that was made while it ran](bugs/tickets-overwrote-an-edit-made-while-it-ran.md)
- [`winnow up` printed no `WINNOW_CA_FILE` for a farm with TLS](bugs/up-printed-no-authority.md)
- [A zone was promised just after the zones had changed](bugs/whole-by-earlier-zones.md)
- [Stores that could not make a file were called whole](bugs/whole-though-no-file-could-be-made.md)
- [Each node placed blobs by the zones in its own file](bugs/zones-did-not-travel.md)
- [A result that repeats can take very long to certify](bugs/a-result-that-repeats-can-take-very-long-to-certify.md)
- [pytest tested another target under `--rootdir`](bugs/pytest-tested-another-target-under-rootdir.md)
- [A backup from a store that was behind lacked acknowledged jobs](bugs/a-backup-from-a-store-that-was-behind.md)
- [A search made a brief fault last](bugs/a-brief-fault-was-made-to-last.md)
- [A bug that had moved by one step was called fixed](bugs/a-bug-one-step-away-was-called-fixed.md)
- [A cancellation overlooked a failure that the farm had](bugs/a-cancellation-overlooked-a-failure.md)
- [A certificate's five replays shared one seed](bugs/a-certificate-rested-on-one-seed.md)
- [A certified result was too large to keep](bugs/a-certified-result-was-too-large-to-keep.md)
- [A check was credited to results that it had never replayed](bugs/a-check-was-credited-to-what-joined-its-bug.md)
- [A clock's jump spared the waits that had begun](bugs/a-clock-jump-spared-waits-that-had-begun.md)
- [A network was cut down until the correct build failed too](bugs/a-cut-network-failed-the-correct-build.md)
- [One failed write to the outbox lost a failing trace](bugs/a-failed-write-to-the-outbox-lost-a-trace.md)
- [A failure that outgrew its trace was made again until it passed](bugs/a-failure-outgrew-its-trace.md)
- [A team read and ran another team's files by naming them in its own](bugs/a-file-named-another-teams.md)
- [One team's flood kept another team's failure from any worker](bugs/a-flood-kept-another-team-from-any-place.md)
- [A full disk excused an unrelated segfault](bugs/a-full-disk-excused-a-segfault.md)
- [A full disk took a replay's verdict](bugs/a-full-disk-took-a-replays-verdict.md)
- [A farm that had grown to six machines still took one machine's word](bugs/a-grown-farm-trusted-one-machine.md)
- [A search waited minutes for a hung task](bugs/a-hung-task-had-no-second-copy.md)
- [A kept copy of the configuration did not bring a grown farm's server back](bugs/a-kept-configuration-lacked-the-servers-name.md)
- [A kill that was aimed at a switch's report came too late in every replay](bugs/a-kill-aimed-at-a-report-came-late.md)
- [A fault well after a move let the search move that host while its channel was down](bugs/a-later-fault-excused-an-unheard-move.md)
- [A revoked machine went on certifying results, under the server's key](bugs/a-machines-own-key-was-ignored.md)
- [A moment of a really full disk failed a correct build](bugs/a-moment-of-a-full-disk-failed-a-correct-build.md)
- [A store that was moved as the manual said could not be reached under TLS](bugs/a-moved-store-was-shut-out-by-its-certificate.md)
- [A night lost its key, its totals, or the time for its known bugs](bugs/a-night-lost-its-key-its-totals-or-its-time.md)
- [A night and `regress` passed a violation that their own replays had met](bugs/a-night-passed-a-crash-that-its-replays-met.md)
- [`--fail-on new` passed a new bug, and failed for old ones](bugs/a-nights-baseline-was-guessed.md)
- [A passing read error deleted a failing trace](bugs/a-read-error-deleted-a-failing-trace.md)
- [A remedy held a handshake back across a move, and the result failed the correct build](bugs/a-remedy-held-a-handshake-across-a-move.md)
- [A store's removal could leave blobs with two copies](bugs/a-removed-store-left-blobs-with-two-copies.md)
- [A request that was repeated with its key acted again, or was refused](bugs/a-repeated-request-acts-again.md)
- [A replay left out the fuzzer's short waits](bugs/a-replay-left-out-short-waits.md)
- [A request that had written was told that the farm was busy](bugs/a-request-that-had-written-was-told-busy.md)
- [A restore with no `--replace` dropped a job that came near its end](bugs/a-restore-dropped-a-job-that-came-meanwhile.md)
- [A resumed search ignored --no-topology](bugs/a-resumed-search-ignored-no-topology.md)
- [A retry passed a build whose failures had got no result](bugs/a-retry-passed-a-failure-with-no-result.md)
- [A revocation was lost with every disk](bugs/a-revocation-was-lost-with-every-disk.md)
- [A search kept one of two other crashes that it met](bugs/a-search-kept-one-of-two-findings.md)
- [A search whose replays seemed dear never got a worker](bugs/a-search-with-dear-replays-never-ran.md)
- [`grow` said that the loss of a server was survived, while it had every copy of some traces](bugs/a-server-with-every-copy-was-called-dispensable.md)
- [A short revert beside an old disk lost a write](bugs/a-short-revert-beside-an-old-disk-lost-a-write.md)
- [A space in Winnow's path hid a forbidden line](bugs/a-space-in-the-path-hid-a-forbidden-line.md)
- [A split completed the ids of other teams' jobs](bugs/a-split-told-another-teams-ids.md)
- [A steered start hid a crash, and a steered failure was blamed unchecked](bugs/a-steered-start-hid-a-crash.md)
- [A run that was stopped after its violation lost its trace, and the campaign passed](bugs/a-stopped-run-lost-its-violation.md)
- [The recovery that a plan added was guessed, and its certificate refused](bugs/an-added-recovery-was-guessed.md)
- [An export was not its result](bugs/an-export-was-not-its-result.md)
- [An install that had no room failed a search for good](bugs/an-install-with-no-room-failed-a-search.md)
- [A move during a start failed the user's own invariant on the correct build](bugs/an-unheard-move-failed-a-users-invariant.md)
- [A rolling upgrade blamed the build that had fixed the bug](bugs/an-upgrade-blamed-the-build-that-fixed-the-bug.md)
- [An upgrade changed the answers of a farm](bugs/an-upgrade-changes-an-answer.md)
- [Campaigns of branches misled the farm's bisection](bugs/campaigns-of-branches-misled-a-bisection.md)
- [Closed bugs reopened though the fix was still there](bugs/closed-bugs-reopened-for-no-new-fact.md)
- [Ctrl-C dropped the runs of a night on one machine](bugs/ctrl-c-dropped-a-nights-runs.md)
- [Each run of the playbook with a bad setting stopped one more coordinator](bugs/each-run-of-the-playbook-stopped-a-coordinator.md)
- [`fixed` forgot a trace that it could not replay](bugs/fixed-forgot-a-trace-that-it-could-not-replay.md)
- [`grow` declared machines erased that it had not touched, and could wait for ever for a dead one](bugs/grow-declared-erased-what-it-had-not.md)
- [JSON was missing for a wrong argument, and spoilt by a closed stderr](bugs/json-was-missing-or-spoilt.md)
- [New searches restarted a campaign for ever](bugs/new-searches-restarted-a-campaign-for-ever.md)
- [An IPv6 network in NO_PROXY ended the coordinators](bugs/no-proxy-ended-the-coordinators.md)
- [`winnow stores` never warned of the coordinators' certificate](bugs/no-warning-of-the-coordinators-certificate.md)
- [Nobody checked an archive of evidence, and a job offered two](bugs/nobody-checked-an-archive-of-evidence.md)
- [Workers and coordinators held the bucket's secret](bugs/nodes-held-the-operators-secrets.md)
- [Nothing ran on conda-forge's Python](bugs/nothing-ran-on-condas-python.md)
- [Machines that were wrongly declared erased undid later writes](bugs/old-machines-undid-later-writes.md)
- [One farm's retention deleted a trace that another had acknowledged](bugs/one-farms-retention-deleted-anothers-trace.md)
- [Starting one new store shut out others whose new machines had never run](bugs/one-new-store-shut-out-others.md)
- [A lost blob that was no trace could not be put back from a backup](bugs/only-traces-could-be-put-back.md)
- [pytest ran a scenario on the wrong network](bugs/pytest-passed-over-a-lost-topology.md)
- [`--reclaim` took blobs that had been promised, and left junk that had not](bugs/reclaiming-took-what-was-promised.md)
- [Jobs of replays and urgent jobs fell behind ordinary work](bugs/replays-and-urgent-jobs-fell-behind.md)
- [Builds carried secrets to whoever could read a trace](bugs/secrets-in-builds.md)
- [Shared memory counted once for each fork](bugs/shared-memory-counted-for-each-fork.md)
- [Silent connections stopped coordinators and stores](bugs/silent-connections-stopped-a-farm.md)
- [Two slow uploads shut every other request out of a coordinator](bugs/slow-uploads-shut-everyone-out.md)
- [Stalled downloads filled a coordinator's memory](bugs/stalled-downloads-filled-a-coordinator.md)
- [Steering changed what a seed means in Go and Java](bugs/steering-changed-what-a-seed-means.md)
- [Steering held messages for seconds](bugs/steering-held-messages-for-seconds.md)
- [The Action judged a change against the wrong base](bugs/the-action-judged-against-the-wrong-base.md)
- [The Python API ran in its caller's process](bugs/the-api-ran-in-its-callers-process.md)
- [The first store that `grow` had moved could not come back on an empty disk](bugs/the-first-moved-store-could-not-come-back.md)
- [A port with `tls` lent the callee a certificate](bugs/tls-lent-the-callee-a-certificate.md)
- [Two runs shared one draft, and a saved trace was lost](bugs/two-runs-shared-one-draft.md)
- [`up --bucket` ignored a bucket's renewed keys](bugs/up-ignored-a-buckets-renewed-keys.md)
- [`winnow up` stopped a working farm that had the operator's certificate](bugs/up-stopped-a-farm-with-its-own-certificate.md)
- [Winnow's own outputs joined the build](bugs/winnows-outputs-joined-the-build.md)
- [A search that was carried on kept an unfair network](bugs/a-carried-on-search-kept-an-unfair-network.md)
- [A cut piles up faults that were apart (open)](bugs/a-cut-piles-up-faults.md)
- [Stores of 8211b88c could not find what an upgraded store had put in the bucket](bugs/a-half-upgraded-bucket-farm-denied-its-traces.md)
- [Searches of long traces killed every coordinator in turn](bugs/long-traces-killed-every-coordinator.md)
- [Putting a lost trace back gave it to the operator's team](bugs/putting-back-gave-a-trace-to-the-operators-team.md)
- [`--reclaim` took traces from a bucket after the server was put back to a snapshot](bugs/reclaiming-took-traces-that-outlived-a-reverted-ledger.md)
- [The last master was forgotten while no switch had one](bugs/the-last-master-was-forgotten.md)
- [The page of jobs failed if it had a search](bugs/the-list-of-jobs-failed.md)
