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
No earlier commit was run under the same load, so this does not show whether searches have become slower.

## Longer nights

Two more nights ran at `d608b4d`, as `python -m bench.nightly SUBJECT --minutes 22 --workers 3 --wait-s 120 --sample 30`. The whole farm had three cores. Tests shared them for about half of Heron's night, and for the last minutes of the check of Kestrel's list.

| | `kestrel16`, seed 497880 | `heron`, seed 973853 |
|---|---|---|
| Failures; results; failures left unsorted | 183; 7; 142 | 138; 5; 133 |
| Entries, for so many bugs; entries that mix two | 6 for 6; none | 5 for 5; none |
| Planted bugs listed | 6 of 10 | 5 of 8 |
| Sampled duplicates under the wrong bug | 0 of 27, and 3 more did not fail again | there were no duplicates |
| From a bug's first failure to its result, in the geometric mean | 752 s | 879 s |

So a night on so small a farm does list its bugs, and rightly, but slowly. With about one result for each bug, it says little about how many entries a long night would have.
[The earlier nights](one-entry-for-each-bug.md#the-figures) had eight workers and gave searches a larger share, so their 116 s cannot be compared with these times.
