# Figures of older designs

These were measured before six voters, packs, entries by experiment or the present testbed, or compare a change with the design before it. [Performance](../docs/performance.md) has the later ones. A miss is in bold.

| What | Aim | Measured | Runs |
|---|---|---|---|
| Entries in the list for each real bug; entries that mix two | 1.25; none | Kestrel 1.12; Heron **1.33**, and 1.00 after a change; in nights of 14 to 22 minutes. None mixed | [one entry for each bug](one-entry-for-each-bug.md#the-figures) |
| The workers' time that goes to fuzzing | 70% | **69%** on Heron, in a night of 14 minutes | [one entry for each bug](one-entry-for-each-bug.md#the-figures) |
| Unexamined failures filed under the wrong bug | 1% | Kestrel 0 of 85; Heron **5 of 76**. With the stricter rule that followed, 0 of 48 on a fresh night of Heron | [one entry for each bug](one-entry-for-each-bug.md#the-figures) |
| Searches that slip to another bug with the same witness; slips that go unsaid; needless doubts | rare; none; rare | **3 of 22**; none; 1 of 19 | [one entry for each bug](one-entry-for-each-bug.md#the-figures) |
| Core-seconds until each bug is first found, against `efcab87`, in the geometric mean: Kestrel; Heron; Osprey | a third | **0.45; 0.56; 0.38** | [the fuzzer's night](the-fuzzers-night.md#the-figures) |
| The workers' time that goes to fuzzing | 70% | **69%**, in one night of 8 minutes on 8 workers | [the fuzzer's night](the-fuzzers-night.md#the-figures) |
| False alarms with the bugs off | none | Kestrel none in 1.7 core-hours, and Osprey none in 1.2. Heron **4** in 3.4: two were the fuzzer's fault and one a real bug, all mended since, and one was not kept | [the fuzzer's night](the-fuzzers-night.md#with-the-bugs-off) |
| Short nights at `3fb6627` on a badly overloaded machine, with the bugs off: the exit status on Kestrel; on Heron | 0 | 0, with 12 of 12 runs clean; 0, with 13 of 13 | [nights on an overloaded machine](nights-on-an-overloaded-machine.md) |
| The same with the bugs on, for 11 minutes on two workers: failures; results | | Kestrel 68; **none**. Heron 43; **none** | [nights on an overloaded machine](nights-on-an-overloaded-machine.md) |
| Nights of 22 minutes at `d608b4d`, with the whole farm and three workers on three cores: entries for each bug; bugs listed; seconds to a bug's result | 1.25; all; 120 | Kestrel 1.00; **6 of 10; 752**. Heron 1.00; **5 of 8; 879** | [longer nights](nights-on-an-overloaded-machine.md#longer-nights) |
| A new bug behind up to 1,000 duplicates, with traces of medium size on 8 workers: if it looks different; if it looks like them | 2 minutes | 19 s; 38 and 57 s | [one entry for each bug](one-entry-for-each-bug.md#the-figures) |
| A search until its certificate starts: Kestrel, Heron, Osprey (on three cores), Faucet (scripted) | 3 times as fast | **2.5, 1.7, 2.4 and 1.1** | [skipping](skipping-idle-time.md#the-figures) |
| The same, in all | twice | 2.2, **1.6**, 2.5 and **1.0** | [skipping](skipping-idle-time.md#the-figures) |
| Faults for each second of a core, on the same four | twice, or bound by CPU | 4.6, 3.4, 2.2 and 1.7 times; all are bound by CPU | [skipping](skipping-idle-time.md#the-figures) |
| Recording 200,000 events on 400 switches | | 27 to 45 µs of CPU an event, 61 MB, and a trace of 3 MB | [version 0.1](figures-of-the-first-version.md#the-testbed) |
| Five stores take traces | 6 GB a minute, 99% acknowledged within 2 s | at 5.8 GB a minute, 99% within 0.68 s; 16.4 GB a minute flat out | [blobs](blobs-without-consensus.md#on-separate-machines) |
| A store with 20 GB is killed | serves again within 10 s | blobs after 0.8 s; votes after 5.2 s | [blobs](blobs-without-consensus.md#on-separate-machines) |
| Faults under load, with no promise broken | 1,000 | **819** in twelve runs, 18 of them on separate machines with TLS. The last 354 were an independent check, the project's own. Other runs have broken promises of recovery. Nothing was lost in any run | [guarantees](runs-of-the-check-on-five-stores.md) |
| Work resumes after two machines are lost | 30 s | 16.2 s at worst in 8 losses on an overloaded VM, and 14.4 s in 5 on separate machines. Before the last two mends, 28.4 s | [guarantees](runs-of-the-check-on-five-stores.md) |
| Two stores refill 4,000 small blobs | | 2.6 s on an idle VM, and 17.7 s beside eight busy loops (`bench.storage.blobs refill`) | [recovery](where-recovery-went-slow.md#the-refill) |
