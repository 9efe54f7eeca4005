# What the fixes after 8c64a323 cost

`python -m bench.main --traces 8 --workers 24 --seed 7300`, three times for each commit in turns, on an idle machine of 32 cores. Each commit recorded its own traces. All 48 searches were certified, and of the planted bug.

| | 8c64a323 | f0b6afdd |
|---|---|---|
| The slowest wait, in seconds | 52.6, 49.9, 48.5 | 52.1, 43.6, 56.4 |
| The median wait | 27.4, 27.0, 27.1 | 27.8, 30.2, 26.2 |
| Seconds of CPU in replays | 570, 580, 520 | 630, 653, 677 |
| Exact results, of 8 | 7, 7, 7 | 8, 8, 7 |

The waits are alike, and the replays take about a sixth more CPU. Two searches changed much: `stale-retirement` went from 74 replays to between 186 and 245, and `spent-guards` from 130 to between 64 and 90.

The search is not the cause for `stale-retirement`, as far as one recording shows. On the same trace, 8c64a323 and 3cb07e16 took 58 and 59 replays with two slots, and 55 and 60 with three slots that grew to twenty. Recordings of one seed differ, in their number of inputs and in how many guesses miss: four more took 52 to 76 replays. The dear recording was not kept, and none as dear came again, so what it had is not known.

## True fixes

`python -m bench.false_fixes judge --changes true` ran on seven new results of Kestrel and Heron that 8c64a323 had made, once for each commit in turns, on two shared cores. Both 8c64a323 and c906731c called all seven fixed. 1d827d56 then checked ten more, and called nine fixed. The fix of `tenth-move` was inconclusive in three of three checks, for a loop under a quarter of the waits. So it was in one check at 8c64a323, and in one of two at 3cb07e16. Kestrel's other bugs stay on in that build. Two bugs were not run, for lack of time.

At 6ab5cabb, fresh results of all 19 bugs were called fixed, `tenth-move` too. So they were at 15a2c3c6, which counts similar crashes and keeps the calm before a move. The two results that have both a replica's fault and a move were made anew for that. It also found the bug still there in all 20 false fixes. The later changes to segfaults and to steady switches were not measured in this way.

## Fresh seeds

`bench.found` searched 12 failures of the five samples from seeds 97001 to 97003 at 2bf1b472, each on one core for 75 s. Six were certified. Four of the others were searched again at 503c598e for 240 s, and all four were certified. Eight of the ten results were audited: each was of the recorded bug, came back in 10 of 10 replays, and passed 3 of 3 on the correct build. One of Kestrel's states a doubt. 8c64a323 was not run on these seeds.
