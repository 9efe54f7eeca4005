# Five minutes on four cores

**The problem.** A search on a real stack was [good only where a strong fault fitted](real-stacks-measured.md). Otherwise it made 15 to 45 replays in 300 s. Faucet got no certificate even after a hit at the first try, and Gannet's first result took 159 s.

## Where the time went

We searched Gannet and Osprey with the strong faults switched off, which is how an unknown controller is searched, and read each replay's start and end.

```sh
python -m bench.found collect out/found --subjects gannet gannet-crash osprey osprey-frames osprey-rare plover --seeds 8001-8004
python -m bench.found minimize out/found --without strong_faults --cores-each 4 --options='--max-seconds 300' --quick --further 10
```

Gannet 8002 made 20 replays, and certified 37 events after 295 s. Its cuts never ran.

| What the logs showed | Change | By itself |
|---|---|---|
| Two replays ran at a time, on under three of the four cores. A batch's replays started 36 s apart | The idle cores are measured each second, and lent (`local/cores.py`) | Three or four run at a time. A batch of Faucet starts within 9 s, where it took about 100 |
| A guess that missed played six rounds, which took 13 to 19 s after a start of 3 | A question gets as many further rounds as take the time of one start (`evidence/repeating.py`) | With the lending, Gannet's ninth guess started at 23 s, and not at 57 |
| The search stopped shrinking after 65 to 116 s. It kept time for measurements, for two batches, and for the slowest of five replays that repeat | Where starts are dear it keeps time for one batch, with no measurement, and at most 40% of the budget for a long trace | It shrinks Gannet until 190 s |
| The two lone replays stopped all others for 20 to 45 s before the batch | They run while the batch sleeps. If two miss, that batch is not reported | Those seconds go to shrinking, or come off the first result |
| A replay beside a busy loop took 33 s and not 12, and the batch waited for it | A dear search with a time limit has none, since its replays now load the cores for each other | Not measured alone |
| A trace that missed only because another bug struck first was made to repeat, though that ends a replay in any round | Only a clean miss calls for rounds. Alone, such a replay counts as half a miss | Gannet 8002 kept its plain form |
| Plover ended with 34 events and half of its time left, since there was no time to certify so long a trace again | After a long result the search goes on while a short one could still be certified | Not measured on a real stack |
| A first result that had never missed waited for further measurements | It is reported as soon as its batch has passed | Not measured alone |

With the first six, Gannet 8002 made 62 replays and certified 7 events. Eight other failures were then searched once by each build, one build after the other, on a quiet machine of 32 cores. **These were seeds for tuning, and had no strong faults.**

| | `e5950e67` | The first six changes |
|---|---|---|
| Gannet 8001, `watch-gap` | no result | 10 events at 224 s |
| Gannet 8003, `watch-gap` | 4 events at 154 s | 4 at 142 s |
| Gannet-crash 8001, `listed-then-gone` | no result | no result: other bugs ended most replays |
| Osprey 8002, `inherited-key` | 3 that repeat at 259 s | the same at 138 s |
| Osprey 8003, `late-watch` | 3 events, the first result at 102 s | **8 events, at 122 s** |
| Osprey-frames 8002, `late-watch` | 4 events, the first result at 181 s | **8 that repeat, at 275 s** |
| Osprey-rare 8003, `stale-reply` | no hit | no hit, not even of the whole trace |
| Plover 8002, `deaf-subscriber` | 34 events at 220 s | 34 at 156 s |

### In the model

`bench.searching.one_machine` was run with starts of 5 and 8 s, rounds of 3 and 4 s, three slots, and a cause among the last 20 inputs, since that is closer to what the logs showed. It had 400 searches, with rates from 35% to 100%.

| Change, on top of the one before | Good | Certified | Kept |
|---|---|---|---|
| All of the above | 305 | 368 | |
| A trace that hit in a later round is not tried with added waits, which a lucky hit then kept for good | 314 | 364 | yes |
| Lone replays never run within a batch | 314 | 364 | no |
| The cuts of a trace that repeats have their rounds limited by seconds too, but have three at least | 317 | 364 | yes |
| So have the second tries of the guesses | 317 | 364 | no |

Nearly all that is left is a bug that comes 35% of the time, which is too slow to cut, or 80%, which hits ten times in a row by luck and is then reported in its plain form.

**The trade-off.** One batch's time is no insurance. With the model's own settings and 30 searches a row, a JVM's bug of 70% was certified 29 times, where it had been 30 times, and was good 18 times for 16. One of 90% needed no repeat 17 times, where it had been 25.
On 300 random bugs with no time limit (`bench.searching.random_bugs --seed 89000`), each kind of flaw was within one of what it had been.

## What failed

- **Starting the batch first lost results in the model.** The search moved on to a shorter lead while the batch slept, and nobody asked for its lone replays, so a batch that had passed was never sealed. A first batch now always gets them.
- **We guessed that the lone replays were Gannet's main delay.** The estimate of the batch's time cost far more: it made the search certify its first long hit.
- **Ending a search's replay a few seconds into `grace`** would save a third of a hit's time. It was not built, since a violation that heals would then lead the cuts astray.

No older rule could be deleted. The tables of effort and the deadline's rules for cheap starts still serve the farm.

## Longer outages

[Doubling an outage](an-earlier-result.md#longer-outages) had been measured only in a model. `python -m bench.searching.outages` minimizes a real process that fails if a pause of 0.5 s meets its timer of 1.5 s.
All five searches ended with a pause of 2 s and no repeat, after 88 to 142 replays, and each came back 20 times in 20. That process is a toy. No failure of a sample has yet needed it, and on a long trace of Osprey it wasted eight replays, so where starts are dear it now waits until the trace is short.

## Fresh seeds

Each search had four cores and 300 s, with its strong faults. An audit is ten replays with only the recorded bug on and **idle time skipped**, and two on the correct build if there is one.

These 24 failures, of seeds 9001 and up, were searched on a quiet machine of 32 cores, eight at a time. The builds took turns three times, with other failures each time. The newer has other changes to replay too.

| | `e5950e67`: good; median seconds to the first result | `bfaeb293` |
|---|---|---|
| Gannet `listed-then-gone` | 3 of 3; 76 | 3 of 3; 79 |
| `orphan-node` | 3 of 3; 168 | 3 of 3; 133 |
| `vanished-predecessor` | 3 of 3; 171 | 3 of 3; 135 |
| `watch-gap` | 1 of 2; 160 | 1 of 2; **237** |
| **Gannet** | 10 of 11; 161 | 10 of 11; 131 |
| Osprey `early-repair` | 3 of 3; 42 | 3 of 3; **52** |
| `inherited-key` | 3 of 3; 114 | 3 of 3; 84 |
| `late-watch` | 3 of 3; 95 | **2 of 3**; 95 |
| **Osprey** | 9 of 9; 95 | **8 of 9**; 84 |
| Those seven bugs, weighted alike | 93% | **88%** |
| Tern | 2 of 4 | **1 of 4** |

**Results come sooner, and no more of them are good.** The newer build has two good results fewer, which so small a sample cannot tell from chance. The aim of 90% is not met.
The fuzzer had 110 s to find these failures, and found none of `stale-reply`, `reborn-node` or `unsent-delete`. So this draw is easier than the one that gave 79%, and the two figures cannot be compared.

Each of the newer build's 19 results of Gannet and Osprey came back with only its recorded bug on, so **none is of another bug**. Two state a doubt all the same, as they did with the older build. With [the 43 searches before](real-stacks-measured.md#fresh-seeds), that makes 63. Seven of those had `watch-gap` off, so **56 had all bugs on**, and they were not drawn equally from all bugs.

These others were searched once, by the builds from `30f6b539` to `eae2ca01`, on a busy machine. Faucet, OVSDB and FRR have no correct build, and their bugs no labels. The failures of FRR may all be of one bug.

| | Good | Events | Seconds to the first result |
|---|---|---|---|
| Plover: `cleared-backlog`, `forgotten-script` | 2 of 2 | 4, 3 | 22, 48 |
| Three-replica Faucet | 2 of 4. A third was certified, and not audited | 5, 6; 6 | 150, 212; 213 |
| FRR, `unguarded.toml` | 4 of 4 | 2 each | 48, 50, 54, 103 |
| OVSDB's Raft | 1 of 1 | 6, which repeat | 273 |
| Tern | **0 of 4** | one of 42 | 249 |

Faucet's earlier two searches had no certificate. The aims of 30 and 15 failures for each controller were not reached, for lack of cores.

## The cause of each miss

These are read from each search's line, but for Faucet's. Nothing was changed because of Tern's.

| Miss | What it shows |
|---|---|
| Gannet 9106, `watch-gap`, with both builds | Nearly every strong fault ended in another violation. A guess of 64 inputs hit late |
| Osprey 9125, `late-watch` | The strong fault that hit for the older build missed. Its result had to repeat there, so **the fewer rounds of a first guess are the likely cause.** A cut was then certified, and came back 3 times in 5 |
| Faucet 9002 | No strong fault fitted. The cuts came from 51 inputs to 21, with a rate near one half and 15 to 25 s for a replay. Its batch needs over 150 s |
| Tern 9004, `quiet-heir` | Its search and audit had not both ended after 385 s, when the bench stopped them. It counts as a miss. The older build had a good result at 279 s |
| Tern 9002 and 9008, `lost-wakeup`; 9025, `closed-channel` | No hit in 24 to 34 replays. In 9002 other violations ended most. The older build had a few hits of 9025 |
| Tern 9010, `quiet-heir` | 28 inputs hit, and four of their batch's five replays were refused as another bug |
| Tern 9011, `twin-connection` | The cuts reached 14 inputs, too late for a batch |
| Tern 9016, `quiet-heir` | The first hit had 51 inputs, and the result 42 events |

Two good results came much later than before. One replay of Gannet 9103 missed, and a trace that has missed gets no early result. In Osprey 9104 several hits were refused as another bug, which none was with the older build. We did not find out why.

## What stands in the way now

- Four cores pay for 30 to 60 replays of such a stack, and a long first hit needs more cuts than that. Only cheaper replays, or several candidates on one start, would change it.
- A cut that another bug ends early counts as a miss, though it says nothing of its inputs. On Gannet 8002 that was so for a quarter of the cuts.
- What counts as the same bug is [as strict as it was](real-stacks-measured.md#both-errors-of-the-same-bug).
