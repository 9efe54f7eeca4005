# What the documents admitted at 8c64a323: the verdict of one run

| What was admitted | End | Test or entry |
|---|---|---|
| An old trace runs later code by an absolute path | Noticed, with no verdict. Open where `ptrace` is denied, and for an earlier release's trace in real time | [Entry](bugs/untraced-runs-were-still-misjudged.md), `test_a_trace_runs_no_later_code_by_a_path_in_one_of_its_files` |
| A restart soon ends a deadlock, and the run passes | Fixed: no verdict. A kill in the same group of inputs stays a limit | [Entry](bugs/a-restart-during-a-fault-hid-a-deadlock.md) |
| A line that is never flushed is missed | Fixed for glibc and musl | [Entry](bugs/untraced-runs-were-still-misjudged.md) |
| A thread's death passes if it is not logged, or its traceback is cut | Fixed: a violation with no traceback, and no verdict with a cut one. A death that nothing logs is a [limit](../docs/limits.md#a-thread-that-dies-unannounced) | [Entry](bugs/a-cut-traceback-hid-a-death.md) |
| A line that is written over its like counts once | Fixed: no verdict if that line matters | [Entry](bugs/a-line-over-its-like-passed.md) |
| `hitless` excuses outages on parallel links | Fixed | `test_the_failure_of_a_parallel_link_excuses_no_outage_on_the_other` |
| OVN's `recompute` check takes a missing answer for a pass | It asks again for 40 s, and then gives no verdict. Whether that caused the one miss is not known | `test_the_check_of_a_recompute_does_not_pass_without_an_answer` |
| A rename in the build fails with `EXDEV` | Fixed in a traced run. An untraced one has no verdict. Open for a static program that does not log the error | [Entry](bugs/untraced-runs-were-still-misjudged.md), `test_a_controller_can_rename_in_its_build_in_an_untraced_run` |
| Routers with TCP passwords, VRFs or policy rules are blamed | Fixed: no verdict, by name | `test_sessions_with_a_password_are_refused_by_name_and_not_blamed`, `test_forwarding_that_the_main_table_does_not_show_gives_no_verdict` |
| A restarted replica that is still loading is blamed | Fixed: no verdict | [Entry](bugs/a-loading-replica-was-blamed.md) |
| A violation counts after a guess at a connection's end | Fixed: no verdict for the rest of the run, since a process may have stored what followed from the guess | [Entry](bugs/a-guess-at-a-dead-connection-was-blamed.md) |
| A controller with no `needs` is blamed while its store is down | Fixed for lasting violations of built-in invariants: no verdict | [Entry](bugs/a-lost-store-was-blamed-on-its-controller.md) |
| The default faults failed Plover and an OVSDB cluster, and shipped targets switch faults off | Plover and Heron were wrong, are fixed, and take `clock-jump` again. OVSDB and Faucet are shown to be at fault themselves, so their targets keep those faults off | [Entry](faults-that-real-programs-do-not-survive.md) |
| Skipped time shows in a few places unnoticed | Fixed for overruns, sockets' timeouts and `/proc`. Open for questions to outside programs, and for files' ages before Linux 6.13 | [Entry](bugs/a-timers-overruns-were-lost.md) |
| The first call to a late port is refused. No IPv6, multicast or abstract socket passes. A router's connection is reset after a flap | The first two give no verdict, by name. The third is unchanged, and is what `link-down` is documented to do | [First](bugs/a-refused-first-call-was-blamed.md), [second](bugs/uncarried-traffic-was-blamed.md) |
| The correct Gannet and Heron each failed once unexplained | Gannet's trace shows ZooKeeper's back-off, which could grow to all of `grace`. It now ends at 15 s. That failure never came back, so the change has no test. Heron's trace was not kept | [Entry](skipping-idle-time.md) |
| 64 machines with fixed ports run out of descriptors | Their sockets still grow with the square of the machines. The run is lost, and says why | `test_too_few_descriptors_lose_the_run_and_say_so` |

## Promises that had been weakened

| Promise | End |
|---|---|
| A controller cannot reach the rest of its working tree | Not kept. [To hide the tree gave wrong verdicts](a-build-is-a-frozen-tree.md#hiding-the-working-tree-failed), so later code is noticed instead. A program may answer a hidden file in any way, so X16's earlier wording and right verdicts exclude each other |
| V102: a violation is reported whenever it outlasts `grace` while a majority runs | Not kept within `startup` of a restart that the majority needs. With no `ready` condition, a correct replica that loads and a faulty one that is late [send the same messages at the same times](bugs/a-loading-replica-was-blamed.md), so any verdict is wrong for one of them. Such a run never passes |
| Status 1 is only for a violation that stood after `grace` | As safe: a crash always counted at once, and the others that do are new invariants |
| A controller can rename in its build, and call any port of its machine | The first holds in traced runs. A refused first call gives no verdict |
| Open bugs were renamed as limits | The four of them that are about one run now give no verdict, as above |

## Tests that had been loosened

| Test | End |
|---|---|
| A short deadlock beside a paused peer, and two cases of a loading replica | Back as `test_a_short_deadlock_looks_like_a_wait_for_a_paused_peer` and `test_no_invariant_is_held_against_a_replica_that_greets_before_it_loads`. The third asked for a pass, which would pass its faulty look-alike too. `test_a_replica_that_is_still_loading_looks_like_one_that_is_late_to_claim_its_switches` asks for no verdict |
| The ends of connections with much unread | They ask for no verdict, and no longer for a warning. What TCP would do [cannot be known](../docs/limits.md#the-end-of-a-connection-that-has-much-unread) |
| The search of OVN's crash got 1,800 s | Not restored. It took 695 s on two cores. On four, 61 replays took 259 s, and a right search has needed over 118, so 600 s would fail now and then. It has [a limit of 250 replays](bugs/two-tests-of-real-searches-failed-now-and-then.md) instead |

## Runs on fresh seeds

`winnow fuzz` with the default faults, each run on one core, with up to 10,000 events, or 2,000 for routers. 16 seeds ran at e0915834, and 4 more at 20993334, as did the buggy builds with up to 50,000 events. No run lacked a verdict.

| Sample | Correct build: clean runs | Their inputs | Buggy build: failing runs |
|---|---|---|---|
| Kestrel | 20 of 20 | 13,318 | 5 of 5 |
| Osprey | 20 of 20 | 2,984 | 5 of 5 |
| Gannet | 20 of 20 | 2,159 | 5 of 5 |
| Heron | 20 of 20 | 7,488 | not run |
| Plover | 20 of 20 | 4,220 | 5 of 5 |
| BIRD | 20 of 20 | 6,056 | none |
| FRR | 20 of 20 | 4,400 | none |

It was measured again from 1d1ea4f0 to 70e2ff6c, on the 20 seeds from 56790700, each run on one core. That was on `leaf-spine:8` with 5,000 events, or 10,000 for Kestrel, and on `leaf-spine:4` with 2,000 for BIRD and 1,000 for FRR. All 140 runs of the seven correct builds were clean, and none lacked a verdict. The buggy Kestrel, Osprey, Gannet and Plover each failed 5 of 5.

With the same settings at 4bfb4a12, on the 10 seeds from 26464007, all 70 runs of the correct builds were clean. The buggy Kestrel, Osprey, Gannet and Plover, with all their bugs on, each failed 5 of 5, and so did Heron with `cached-trees`. At b92b10cf, on 4 seeds from 83117001, 28 of 28 correct runs were clean, and 9 of 10 buggy ones failed: one of Heron's found nothing. At 31e28ab5, on 5 seeds from 61930401, that was 35 of 35 and 10 of 10.

Faucet, which sends no barriers, failed 11 of 16 runs of 5,000 events on `ring:4` with `switch-reorder` at weight 3. So its targets keep that fault off. Without it, Faucet failed 3 of 16 on the same seeds, and 6 of 16 at 8c64a323. On 36 further seeds, that was 8 against 9. None of those failures was minimized.
