# The check of a fix, for a controller that is dear to run

**The problem.** A true fix of Osprey, which runs on etcd, had made 19 of 145 replays after four minutes with a `grace` of 60 s. The aim is "fixed" in three minutes on four cores, which is 720 s of CPU.

The glances that this entry describes [have since been deleted](whole-watches-and-slipped-delays.md), since they cost truth.

## Where the time went

| | CPU seconds |
|---|---|
| A start: three Pythons' imports, and etcd's election | 4 to 5 |
| To skip through 60 s, with 200 heartbeats a second | 8 to 10 |
| To wait through them in real time | 9, in 65 s |
| One clean replay of a result that repeats 18 rounds, since each round watched all of `grace` | 185, in 250 s |

So 145 replays cost 2,000 s, and their starts alone nearly all that the aim allows. A faster loop cannot mend that: Winnow's Python is under a quarter of it.

## What was built

| Change | Gain by itself | Why it costs little truth |
|---|---|---|
| Only a replay's last round watches all of `grace` | 10 s a round | The certificate's rounds never did, and those of the long ending still do |
| Most replays of both builds only *glance* at 3 s, of a sound network or of the sought violation | 14 s becomes 6 | The two of a pair stay alike, so the bound of 1 in 128 holds. Anything amiss in a glance of the new build, or too few hits in the old one's, has the trace replayed in full. Each trace is watched in full once, and the result seven times more |
| A replay in real time lends its core while one is idle, and a long skipping one a third of it | the seven take 70 s beside the others, and not 130 s of all cores | A starved replay never counted |
| Four cores hurry such a check, as 14 workers did | no core waits for the first replay | The rules are the same |

A watch is cut only once it has taken 0.4 real seconds, and only if `grace` is over 6 s. So a controller that is cheap to run is checked as before.

At first the many delays got only glances. A race that had moved to a narrow window, and had also put its harm off by over 3 s, was then called fixed. That was a wrong answer bought for speed, so each delay is now watched in full too, which makes 72 whole watches in the model where there were 15. The times under "The figures" are from before that, unless they say otherwise.

**What is given up,** on a dear controller alone: a late harm in a related run has one chance to show, where it had two or more. And if a result repeats, only its last round gets all of the long ending. The verdict says each.

## What failed

- **Up to 20 delays in one start,** as the rounds of one run. The 57 delays cost 125 s of CPU in place of 245, and the check took 199 s. The old build had to show first that its bug came after one undone round. An independent check then wrote a controller that races only in its first 12 s, and moved the window to 300 ms. That delay was the fifteenth round of its start, and the build was **called fixed**. A control as deep as the last round would cost most of the gain, and still say nothing of the new build. So it was taken out (`bench/alternatives/shared-starts.patch`).
- **Lending the whole cores of all long watches,** since even a skipping one leaves a third of its core idle. The check took 258 s against 262. Replays took twice as long, the old build then missed in 5 of its stretched replays where it had missed in none, and those misses cost further replays.
- **Pinning each replay to a core** saved a quarter of its CPU (135 s against 185). It was not kept, because it takes the true parallelism from a controller's threads, which a data race needs.
- **A wrong guess:** that the old build's hits could be cut short alone. A violation that is often mended between 3 and 60 s would then count as a hit there and as clean on the new build, and an unchanged build would pass.

## A steered bug that is rare

Without its seed the old build must fail seven times, and that was given up at a rate of one in six. It is now given up at one in thirty. The bound holds at any rate, so this costs only replays: 84 pairs at one in twelve.

## Why the true fix of `tenth-move` was inconclusive

It had been so [now and then](what-the-fixes-cost.md#true-fixes), for a loop when its waits are shortened. That is another of Kestrel's bugs: the fixed build had it in 5 of 14 such replays, the old one in 7, and one with no bugs in none.
But the old build went on to the sought black hole in 5 of those 7, and a hit kept no record of what it had passed. So the loop often seemed new. A neighbour's hit now names all that it has passed. To name only the first was not enough, since the same loop is next seen as a black hole.

## The figures

One certified result of Osprey's `inherited-key`, with a `grace` of 60 s and no original, on four cores of a busy machine. Each figure is one run.

| | Seconds |
|---|---|
| A true fix, with shared starts, as the design changed | 262, 258, 199 |
| A true fix, with only glances at the delays | 245, with 844 s of CPU |
| **A true fix, as it now is,** with each delay watched in full | **343**, with 1,180 s of CPU |
| The unchanged build is still there | 20, which is one whole watch |

So the three minutes are missed. The 57 delays and the two endings of 600 s are half of the CPU, and most of a delay is its start. A narrow race takes 236 more delays, and an original or a result that repeats costs more too. None of those was timed.

`bench.false_fixes`, two checks at a time with two jobs each, found the bug in all 20 false fixes. It called 18 of 19 true fixes fixed, in 50 to 529 s. The other was `tenth-move`, which was called fixed in 4 of 4 checks once it was mended as above. Those controllers have a `grace` of 2 s, and so have no glances.

**The Action** was run once on those cores, on six commits of that Osprey, of which the fourth switches `late-watch` on. It named the right commit after 12 minutes 30 s, so its ten minutes are missed too. It fuzzed for 134 s, minimized for 180 s and bisected for 416 s, most of which cleared the parent.

All 39 were checked again at `ef801d2e`, once, with the same results as inputs, on a quiet machine of 32 cores (`--at-once 8 --jobs 4`). All 19 true fixes were called fixed: 17 in 39 to 78 s, `stale-barrier` in 230 s and `early-move` in 248 s. All 20 false fixes were found within 31 s.
