# Sameness by the mistake

**The problem.** A replay counted if its harm showed in the recorded place. [Strong faults](stronger-faults.md) showed that to be wrong both ways.
Of their first 25 hits, 7 were of another bug, by the controller's own notes: a switch with no master looks the same whatever the cause. And one missed piece of news did different harms, most of which were refused.

## What was built

| Evidence | It refuses or admits | How we knew |
|---|---|---|
| **Upsets:** the declared states with no number, near the harm | refuses a replay that has one which the recording lacked | resets gave Osprey's `late-watch` for `inherited-key`, and only those runs logged a broken watch |
| **A disputed state:** the frame is followed again with only one side's writes | refuses if only one run needs both sides, and admits any place if both do | Faucet 505 ended with two roots, and a strong fault "reproduced" it. But one side's writes did its harm alone. Of 13 recordings, 10 had two roots and 8 needed both |
| **The last talk:** the words that peers keep sending while a command's invariant fails | refuses added faults if over a quarter are new | OVSDB 519 had no leader and was silent, and its "hit" kept asking to remove a member. Of 15 hits, 12 had no new word but for one random id |
| **The same input got wrong** while a replica was out of touch | admits another harm to that invariant | Gannet 503 came back only as a dead link, where its recording had a missing entry |

A replay with added faults is refused at once. Others keep [the benefit of the doubt](a-bug-is-its-mistake.md#slips), since refusing them was measured before, and cost results.

The replay notes in its violation which recorded harm it stands for, as it does [a crash's noise](finding-a-crashs-noise.md). So certificates, a farm's audits and checks of fixes needed no change, but `winnow verify` takes that note on trust.
To compare diagnoses in each of those places would have needed the whole recording there.

## The figures

These are the replays of `bench.found.rewrites` that broke the recorded invariant, labelled by the controller's notes. Both rules judge the same runs. "By the place" stands for a search in which nothing else has hit, so that the older guard lets a hit count.

| | Judged by | Another bug counted | The recorded bug refused |
|---|---|---|---|
| 21 failures of Osprey and 9 of Gannet, used for the design | the place | 3 of 3 | 9 of 50 |
| | the mistake | **1 of 3** | **13 of 50** |
| 26 fresh failures of Osprey | the place | 4 of 4 | 1 of 27 |
| | the mistake | **0 of 4** | **2 of 27** |

**So slips fell from 7 to 1, and refusals rose from 10 to 15.** We had hoped that both would fall. Only one hit was newly admitted, since most that are refused are the recorded bug on other news, and we found no safe way to admit those.
Five of the six new refusals broke a watch that the recording had not broken near its harm. We kept the rule, since a wrong certificate is worse than a refused hit. Slips of whole searches were not counted.

The slip that is left is Osprey 520, whose recording had a broken watch too. Of the two failures that the last talk refuses, OVSDB 31007 is probably true: the member that would have talked was paused in the recording.

## Wrong guesses

- **That whatever a replay logs anew is an upset.** Gannet logs each time that it writes routes, and a deaf leader does not. So a state that the recording also logged with no fault in sight counts as present.
- **That the logged states of a link must match.** When all replicas are deaf, none logs anything. That refused two true hits.
- **To ask for all of the recording's upsets** was not built. It would refuse a reset in the place of a store's crash, which is the point of a strong fault.
