# The check of a fix, with idle time skipped

**The problem.** On a controller with a `grace` of 60 s, `winnow fixed` had no verdict after 28 minutes and 199 replays, and the Action had named no commit after 17.
The slowest tests of the suite showed the same on a small scale. A log of each replay of one that took 447 s gave four causes:

- The replays of the result and of the original ran in real time. Each waited out all of `grace`: 2.5 s of which 0.3 s were work.
- By default they ran one at a time. The default was a quarter of the process's cores less the *machine's* load, which is 1 in any container on a busy host.
- A round had four replays for each core, so the ending of 30 s left the other cores idle.
- `bisect` cleared every good build in full, with a hundred replays or more.

## The design

| Change | Why it costs no truth |
|---|---|
| Both builds skip idle time | The bound of 1 in 128 needs only that the two replays of a pair are alike. If the old build fails less than once in four while skipping, the clean replays are dropped, and both go on in real time. A recording that was made in skipped time is its own control, so a rare original never goes over to real time |
| The new build must pass the result seven times in real time | A change could hide the bug from skipping alone, as by waiting for an outside program. Those replays run beside the others, and the rate that the verdict rules out rests on them |
| A trace with under a second to skip runs in real time | It would gain nothing, and a hit in skipped time may need a second run to confirm it |
| A lone bug asks for all its replays at once, and a hit stops the rest | A replay that is stopped does not count, and is asked for again if the check goes on |
| One replay runs on each core that is idle, by the kernel's count for those very cores | A starved replay never counted |
| `bisect` steers by two replays of each build, and checks only the last that seems good | A build is still blamed only if the one before it has passed in full. Once a build that seemed good fails, the search goes on with full checks |
| The Action minimizes a long failure that the base survives | The result only names the commit. Only the failure itself can put a bug down to the base |

The test on the result was sequential already: it stops at the seventh hit of the old build, and no fewer give 99%.

## The figures

`python -m bench.false_fixes judge DIR --jobs 4` on fresh results of 12 of Kestrel's and Heron's bugs, whose `grace` is 2 s. Eight checks ran at once on 32 cores of an AMD EPYC, and the two versions took turns, three times each.
Both had `--jobs 4`, so these figures leave out the new default. Skipping and the single round were not measured apart.

| | Before | After |
|---|---|---|
| A true fix of `late-sweep`, `lost-update`, `half-handshake` | 75 to 77 s, 105 to 109 s, 101 to 105 s | 60 to 61 s, 82 s, 83 s |
| Those that were called fixed | 9 of 9 | 9 of 9 |
| 31 checks of false fixes, added up | 527 to 575 s | 155 to 175 s |
| The slowest of those | 111 to 113 s | 46 to 48 s |
| Those that found the bug still there | 93 of 93 | 93 of 93 |

Twenty of the 31 are the benchmark's false fixes. The others are of failures that the searches had met on their way and left in the folder. None was written without sight of this change.

**The aim of three minutes on four cores, for a controller on etcd with a `grace` of 60 s, was missed.** A true fix of Osprey's `stale-reply`, with that `grace`, had made 19 of at least 145 replays when it was stopped after four minutes.
That was one run, of an uncertified trace of three inputs, on four cores that other tests used too. Its first 14 replays, in skipped time, took 112 s.

## What went wrong

- **A wrong guess:** that something since 984b4db8 had made these tests slow. They took no longer than that release's table of costs says, and had only lacked room for a host that is three times slower.
- **One replay in real time was too few.** An independent check wrote a build that crashed in 60% of replays in real time, and never in skipped time. It was called fixed in 2 of 6 checks, by a verdict that ruled out rates over 49%.
  The figures above were measured with that one replay. There are now six more, of about 3 s each for those controllers.
- **The Action blamed a change for its base's crash.** It required the base to get as far as the recording, or as the earliest of 20 replays of the change. But which input of a burst is the last before a crash is a race, and a replay on another build
  is traced more closely. So the base ended at input 17 every time, and the change at 18. More replays would only have made that rarer. The change is now replayed up to the base's last input, and if it fails there, the same inputs break both.

## What stands in the way

- A race takes 57 or 293 delays, each with a cold start. That is now most of a check.
- The seven replays in real time each hold a core while they sleep, and take as long as the trace.
- The original is replayed only in skipped time, if it was recorded so. The verdict says that.
