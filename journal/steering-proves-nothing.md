# Steering proves nothing

**The problem.** [Steering](steered-runs.md) made failures of correct programs, hid a death at the start, and gave all five replays of a certificate one seed. An independent check at 8211b88c had a crash that only Winnow's seeding caused certified 5 times in 5.

**The decision.** Steering keeps only what a real network and a real kernel might have done, and even that counts for nothing until the failure has come without it.

| Part of steering | Now | Why |
|---|---|---|
| Go's breakpoint and the JVM's agent, which replaced a seed that looked like a time | deleted | A program may count on one seed giving one sequence. To mend the breakpoint's race, and to steer commands too, would have left files and other machines |
| Holding messages for up to 3.75 s at the start, and 0.3 s later | 10 ms | Correct software has timeouts of a fraction of a second, and Winnow cannot know them |
| Stages, in which switches called the replicas a second apart, and starts that waited for each other | deleted | They were delays that nobody had asked for, and had gained no hits |
| The entropy of Python's `random` | kept | The kernel might have given those bytes |

## What a certificate may have

| | In a certificate | Why |
|---|---|---|
| The steering seed | no | Five replays with it are one sample |
| A recorded `PYTHONHASHSEED`, or a variable under `seeds` | no | The same holds. A fresh draw for each replica is what Python would do itself, and is kept in the log |
| Clocks that slow down under overload | no, as before | That needs the skipping clock |
| An ordering that favours one replica's timers | yes | It is one of the result's stated events, is counted in its size, and is in its export. Each replica still draws its own timeouts |

## The options for the search

- **Start with the recorded seeds, and drop them later,** as before. Every search would then have to hit once more before it could certify anything, also when its time runs out on a long trace.
- **Never use them.** A trace that drifts without its seed would be lost.
- **Start with fresh seeds, and fall back on the recorded ones once the whole trace has missed.** This was chosen. Most searches never see a seed, and two remedies and three passes that dropped or restored seeds are gone.
