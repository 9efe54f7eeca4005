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
