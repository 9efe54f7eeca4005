# An independent check of growth, matches and nights that make up for a loss

It was made on the commits from 0813032e to e588a5d2, on three cores. In the real runs six stores, three coordinators and three or four workers each had a network and a disk of their own, but for those of `winnow grow`, which shared the loopback.

| Run | Requests | Faults | What held |
|---|---|---|---|
| `python -m chaos --light`, three seeds; one with TLS and early results, one with further processes | 5,251 | 20 | Every check that was tried. No replay of 1,027 began twice or after its verdict, no result grew in 7 jobs that reported twice, and work was refused without a quorum |
| `winnow grow`, seven moves | 2,079 | 8 | All 476 traces came back, and no status went back. Every move ended when it was run again |
| Nine nights, eight of a toy with two crashes and one of Kestrel | 11,680 | 103 | No false pass and no false fix. None of 522 failures lay under the wrong bug, 6 matches among them |
| 30 simulated schedules on 16 to 30 workers | 6,391 replays | 1,332 | 156 matches and 211 takeovers: no rerun, no result that grew or was wrong, no match of another mistake |

The faults were kills, pauses, partitions both ways and one, power cuts, and empty and old disks. A night's child was paused or killed five times.
`grow` was killed between the writing of two files, after a wrong host, as it erased the old store, and just after. The server was killed before the new store started, and during its catch-up. Twice the new store was wiped, once together with another. With the server and a second machine gone, the farm took a trace after 1.2 s.

Two nights on correct builds passed among those faults. One of them called a bug fixed, though its child had been paused. Timed nights that had failed, and owed no replay of a known bug, ended 14 to 15 s late. All were under five minutes long.

## What did not hold

- **A paused coordinator could change a night's verdict (J125).** Two of five nights ended in the midst of their two minutes for making up, with known bugs "not replayed", and one of those was on a correct build. Both had recorded `workers: 0`. They had hundreds of duplicates to replay, and might have run out of time anyway. A night made up for a loss only while it had workers, and a coordinator that has just woken or started knows of none. That condition is gone, at the price of two minutes for a night that has truly lost every worker. The simulated test fails without the change in one of its two cases.
- **The check of a farm crashed** whenever one of its nights replayed a bug, since it knew no planted cause for such a job. It now demands that all those replays hit.
- **`grow` accepted a farm with `--listen` set to one address,** at which the new store could not listen. That was found by reading, and is now refused before anything changes.

Two things are no breach, but may surprise. A failure that needs fewer inputs than a known result can match it, if the mistake is the same, so its shorter trigger is never shown. The first form of the simulation forbade that, and failed on its first three seeds. And a bug with 200 or 300 duplicates was not called fixed in a night of two minutes on four workers, since each must be replayed.

The nights were judged with the checks of `chaos/`, three of which assume its own load: a result of one input, no fix that a night records, and no night on a fixed build. Their complaints were read one by one.

## What was not checked

- The longest run of nights reached its time limit during the audit. Its statuses, fetches and sorting were judged, but not its reruns or seven of its ten certificates.
- Kestrel's night gave one result and no match. So two real bugs that look alike, and a muted one, were tried by no real run.
- The deadlines of 30 s and 5 s, which need six cores. Nor a rolling upgrade, a bucket, growth on separate machines, or a search on over four real workers.

## The tests that changed since 7b136cb1

| Test | Finding |
|---|---|
| The rolling upgrade, `test_releases`, `test_hidden_bugs`, `test_night_status`, the nights of `chaos/` | stricter |
| `test_southbound`, `test_deploy`, `test_pace`, `test_other_formats`, `test_streams`, `test_kernels`, `test_slim_traces` | as strict |
| gRPC's `test_sessions` | the socket's close may come at any place. It must still come once, and the vacancy before the claim |
| `test_night_endings`, `test_one_machine`, `test_set_aside`, the flood of `test_night` | their bugs now differ, so that they are still searched, and one failure must end as a match. The assertions stand |
| `test_checking` | a steered bug that comes 1 time in 12 may now be called fixed, by design. Its case of 1 in 5 had gone, and is back. The bound of 50 replays is now 7 times the bug's rarity; 1 in 40 takes 240, and is inconclusive |
| `test_commands` | its stepped replay now says `--real-time`, since a step stops the clocks otherwise |
| `test_luck` | its expected failure keeps its two seeds, and has three more that still show the bug |
| `test_dear_replays`, `test_slowing` | cases went or changed with the code that they tested |

## The manual

J109 had been reworded in [the list of promises](../chaos/promises.md), and has its words again. J23, J40, J109 and V114 are listed there as promised less. The shorter manual had lost three limits: the retention, stores that share a clock, and two wrong clocks. Three sentences were outdated: a night's half of the workers, one unsteered replay in six, and that no result joins a muted bug.
Its pages on the farm, nights, builds, replay, minimization, diagnosis and time were read. The others were not.
