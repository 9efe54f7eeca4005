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
| The new build must pass the result once in real time | A change could hide the bug from skipping alone, as by waiting for an outside program. That replay runs beside the others |
| A trace with under a second to skip runs in real time | It would gain nothing, and a hit in skipped time may need a second run to confirm it |
| A lone bug asks for all its replays at once, and a hit stops the rest | A replay that is stopped does not count, and is asked for again if the check goes on |
| One replay runs on each core that is idle, by the kernel's count for those very cores | A starved replay never counted |
| `bisect` steers by two replays of each build, and checks only the last that seems good | A build is still blamed only if the one before it has passed in full. Once a build that seemed good fails, the search goes on with full checks |
| The Action minimizes a long failure that the base survives | The result only names the commit. Only the failure itself can put a bug down to the base |

The test on the result was sequential already: it stops at the seventh hit of the old build, and no fewer give 99%.

## What went wrong

- **A wrong guess:** that something since 984b4db8 had made these tests slow. They took as long as at that release, and had only lacked room for a host that is three times slower.
- **The Action blamed a change for its base's crash.** It required the base to get as far as the recording, or as the earliest of 20 replays of the change. But which input of a burst is the last before a crash is a race, and a replay on another build
  is traced more closely. So the base ended at input 17 every time, and the change at 18. More replays would only have made that rarer. The change is now replayed up to the base's last input, and if it fails there, the same inputs break both.

## What stands in the way

- A race takes 57 or 293 delays, each with a cold start. That is now most of a check.
- The one replay in real time takes as long as the trace, so an unminimized trace is still slow to clear.
- `--max-seconds` does not cover the replays of a farm's other failures of the bug, nor a commit's build.
