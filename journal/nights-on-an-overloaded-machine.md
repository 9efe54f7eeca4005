# Nights on an overloaded machine

A night now exits with 3 unless its work was done, and the list of bugs merges less than it did. So we asked whether a sound controller still passes, and how many entries each bug now gets.
Only the first question was answered. All four nights were at `3fb6627`, on fresh seeds, on three cores of a machine with 32, whose load was mostly between 100 and 300. Other farms and tests ran on the same three cores.

| Night | Seed | Outcome |
|---|---|---|
| `winnow night targets/kestrel/target.toml -t fat-tree:16 --hours 0.08`, one worker | 20524 | exit 0; 12 of 12 runs clean, with 5,914 faults and recoveries |
| the same with `targets/heron/heron.toml` | 8116 | exit 0; 13 of 13 runs clean, with 3,032 |
| `python -m bench.nightly heron --minutes 11 --workers 2 --wait-s 60` | 328113 | 43 failures in 7 unsorted entries; no result |
| the same with `kestrel16` | 451765 | 68 failures in 7 unsorted entries; no result |

With the bugs on, three searches shared the part of two workers that was not fuzzing. Each got 110 to 150 s of a worker, in which it made 37 to 91 replays, and none had ended when the time was up.
No earlier commit was run under the same load, so this does not show whether searches have become slower. The last count of entries is still [the one from before the change](one-entry-for-each-bug.md#the-figures), and is likely to be too low now.
