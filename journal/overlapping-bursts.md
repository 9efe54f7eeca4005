# A quicker replay of a whole long trace

**The problem.** On 600 workers, the slowest searches waited for two or three replays of nearly a whole trace in a row, and each took 35 s on one core. The aim was 9 s, with the same verdicts and no fewer hits.
**It was missed.** With its bursts overlapped, such a replay of Kestrel takes 20 s where it took 33, and Heron's take 17 and 28 s where they took 105 and 48.

## The figures

`python -m bench.long_replay DIR --ways recorded` at `dc5f8e4b`, and `--ways overlapped` after this change, in turns. Each replay had one core of a busy Xeon. The seed, 7311, was not used in tuning.

| Seconds, in three runs | Before | Overlapped | Hits, before and after |
|---|---|---|---|
| Six bugs of Kestrel on 400 switches, two of them with far causes: the median | 33.1, 33.3, 33.6 | 20.8, 18.7, 20.5 | 16 and 17 of 18 |
| Heron on 16 switches (`late-sweep`) | 105, 106, 105 | 17.8, 15.7, 16.8 | 3 and 3 of 3 |
| Heron on 400 switches (`spent-guards`, far) | 48, 50, 48 | 28.2, 26.5, 27.7 | 3 and 3 of 3 |

All three that did not hit were of `half-handshake`, and one on each side was [inconclusive](bugs/reading-a-crash-was-a-freeze.md). With four cores, once each, a trace of each row took 18.1, 22.2 and 15.6 s overlapped. So the second was slower than on one core, and we do not know why.

The first form was also run on a quiet AMD EPYC, with seed 301, three times in turns. There 15 traces of Kestrel went from medians of 39, 37 and 30 s to 26, 23 and 24 s, and hit 40 times in 45 against 44. Nine of Heron, of 20,000 events, went from 14 to 18 s to about 5.3 s, and hit 26 times in 27 against 24.

**Small replays and fuzzing gain nothing** (`bench.own_cpu`, seed 7312). A small replay took 743, 751 and 819 ms before, and takes 713, 758 and 817. A fuzzed event cost 5 to 11% more in a first three pairs. In eight further runs each, it cost 125 to 142 µs before and 123 to 142 after.

One whole search was timed both ways, once each: `winnow minimize --jobs 4` on Kestrel's `crowded-bucket` (seed 6), whose cause no guess finds. It took 225 s before, and 121 s with overlapping. Searches differ much by chance, and on a farm of four workers that shared those cores with its stores, the second took 158 s.

## The roofline

One replay of Kestrel's `lost-update` on 400 switches (seed 2: 2,139 inputs in 202 bursts, 169,203 events), on one core of a busy Xeon. Reading the trace took 0.3 s more, and studying it 0.6 s.

| Who | CPU seconds | Of which |
|---|---|---|
| The controller | 16.0 | nearly all its own Python: routes, polls and handshakes |
| Winnow's Python | 14.3 | the switches 2.1, the plan 1.5, sends 1.2, the exchange and its records 1.1, the diagnosis 1.0, the gate 1.0, **all checks 0.75**, asking the timekeeper 0.7, dialling 0.5 |
| The timekeeper | 2.7 | |

| When | Bursts | Real seconds as recorded | Overlapped |
|---|---|---|---|
| The plan and the start-up | | 2.8 | 1.9 |
| Faults of the network alone | 158, or 69 overlapped | 17.1 | 5.0 |
| With a backup's pause, crash or partition | 29 | 4.1 | 5.3, since they take in other inputs |
| With a replica's restart | 9 | 5.4 | 5.4 |
| Failovers | 6 | 2.1 | 2.1 |

So **no replay in the recorded order can take under 16 s on one core,** even if Winnow cost nothing. The controller must be given less to do. Even then, the start-up, the restarts and the failovers take about 9 s, for as long as every input goes in.

## The options

| Design | Gain by itself | |
|---|---|---|
| No checks before the place of the violation | 2% at most | Not built. The checks are incremental already, and they also tell a settle to wait for a repair |
| No recording that nobody reads | under 1% | Not built. A record is one tuple, and the diagnosis reads them all |
| A native module that moves and frames bytes | under 5% | Not built. Framing is 1% of the whole, and the rest of `send` and `recv` is the kernel's |
| Four cores | 36.6 to 30.0 s | A worker [borrows idle cores](lending-cores.md) already. We had expected half, but the master and the switches take turns: each waits for the other's answer |
| The gate files its barriers by type of message; the search for a network's islands is linear; a diagnosis passes over what writes nothing | Winnow's Python from 15.8 to 14.4 s on the EPYC, and from about 16 to 13 s on the Xeon | Built. On the EPYC it was within the noise of whole replays |
| The look for a dead main thread uses files that are open | Heron on 400 switches: Winnow's Python from 14.6 to 12.4 s, with the row above. The whole replay was no quicker in that one run | Built. It listed 1,200 threads' children after each settle |
| **Bursts that share nothing go in together** (`derive/overlap.py`) | Kestrel 36.6 to 24.0 s, Heron 19.0 to 5.3 s, on the EPYC | Built |
| All clocks go at an eighth while the controller works on the layers, so that it polls less (`bench.alternatives.faster_processor`) | Kestrel 21.1 to 21.5 s, Heron on 400 switches 20.1 to 18.9 s, once each | Lost. We had expected 10 and 30%. It saved only an eighth of the polls, and each change of speed is four requests to the timekeeper |

The gains of the first three are their shares of a sampled profile.

## How overlapping came to be as it is

- **Merging only neighbouring bursts** was ruled out on paper. Six in ten failures are mended in the next burst, so neighbours nearly always share a link. Inputs have to be moved past each other.
- **The first form kept only the last four bursts,** and the last four at the violation's place. It lost `stale-retirement` in three runs of three (seed 301), whose timer is started 2 s before the end by an input that the violation does not name. Now every burst within 1.25 times `grace` stays too. That adds 7 to Kestrel's 114 settles.
- **A replay that tries the overlapped order first, and the recorded one after a miss,** would lose no hit and need no change to the search. But with Kestrel a miss would cost 1.65 times as much, so the mean is worse unless six in ten hit. Whether overlapping loses a bug is a trait of the trace, which one replay tells. So the search asks: it plays the whole trace both ways, and its cuts inherit the way of the trace that hit.
- **An overlapped trace of 51 inputs was certified along the way** in the first real search. It had only 14 orderings, and no later result may have more than an earlier one. Such interim results are now made only in the recorded order.
- A violation in the middle of the layers is no hit, and another violation in an overlapped replay is no finding. Hundreds of faults at once may be more than the user meant to ask.

## What stands in the way

- **Traces that the fuzzer made gain little.** Many of their bursts have a fault of the master or of any message, and nothing is moved past those. Two of them went from 65 and 82 settles to 47 and 57. A search overlaps no trace in which over a fifth of the bursts are such.
- **A far race between two things that share nothing is lost,** and the search then pays for one overlapped replay and its first cuts.
- **A busy controller's clock runs on,** so it polls for as long as it computes. Polls are about a fifth of Kestrel's overlapped events, and half of Heron's on 400 switches. Winnow sees too late that work has begun, so only the timekeeper could slow the clock in time. That would change every race, and every limit that Winnow measures in seconds.
- With a thread for each of 400 switches, a tenth of a start-up goes into the kernel's walk over all threads, in the timekeeper's `waitpid` after each stop.
- Fuzzing cannot be doubled from Winnow's side: with Kestrel on 400 switches, Winnow's Python is 46% of the CPU, and its largest single item is `send`, at a tenth.
