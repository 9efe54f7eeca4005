# A backward slice

**The problem.** On 600 workers, the slowest jobs were those whose causes lie far apart. The guesses took the 26 most suspect faults, and then the last 64, 192 and 576 inputs on the whole network. After that the search had only cuts of the whole trace, which [cost at least one replay of it](cutting-when-the-guesses-are-wrong.md#the-roofline).
Suspicion reached two steps from the violation's place and hosts. It knew nothing of the frame's path, of the replicas, or of who had written the entries on that path.

## The design

`clues/guesses.py` reads the trace once, from its end. An input that touched a suspect thing is suspect, and passes a share on to its other things, its burst and its kind. The first suspects are what the violation names, the switches on its frame's path, the replicas, and the bursts that last wrote to those switches about the frame's addressee.
The three tails are gone. The 64, 192 and 576 most suspect inputs take their place, each on the switches that it touches. Recent inputs are suspect, so a slice also holds a tail of the trace.

## What was tried

With no replay: how many of the most suspect inputs it takes to hold the whole cause, of 2,000. These are geometric means over 12 seeds of the model (`bench/minimizing/tied.py`), which was written with the rule in mind.

| | At one switch | Across a failover | A chain of links | On the path | An old race |
|---|---|---|---|---|---|
| Before | 31 | 574 | 817 | 1,303 | 894 |
| One sweep | 33 | 224 | 968 | 287 | 254 |
| Two sweeps, so that suspicion also passes forwards | 47 | 387 | 1,378 | 530 | 447 |
| One, with twice the weight on the path | 35 | 234 | 991 | 182 | 265 |
| One, with twice the share within a burst | 35 | 328 | 1,243 | 418 | 99 |
| One, where a busy thing's older inputs fade as 1/n and not 1/n² | 31 | 160 | 960 | 241 | 308 |
| Those three together, with less on the burst | 34 | 169 | **1,070** | 152 | 223 |

The last row was kept, with twice its weight on the replicas. **A chain gets worse:** two links away from a switch of a fat tree is half of the network.

Whole searches of the model on 15 slots, eight seeds: the median wait in seconds, and the mean slot-seconds (`python -m bench.minimizing.hard --guesses on --runs 8`). They ran before that last doubling.

| | At the end | At one switch | Across a failover | On the path | An old race | A chain | Tied to nothing |
|---|---|---|---|---|---|---|---|
| Before | 9; 118 | 11; 134 | 49; 661 | 44; 598 | 16; 226 | 41; 560 | 50; 715 |
| Now | 9; 104 | 11; 137 | **21; 263** | **18; 256** | 17; 240 | 42; 568 | 54; 764 |

## On cases that it was not made for

**It gains next to nothing on the far cases of the corpus,** which were written without sight of it (`python -m bench.minimizing.slices`, seeds 7100 to 7139).

| | Traces | Inputs in the smallest guess with the cause, before | Now |
|---|---|---|---|
| Kestrel's five far plots | 11 | 3 to 28 | 3 to 31 |
| Heron's `retired-group` | 3 | 28, 45, 45 | 28, 47, 46 |
| Heron's `spent-guards` | 2 | 26, 17 | 10, 9 |
| `crowded-bucket`, whose causes only a hash ties together | 14 | none | none |

Our guess was that a stranger's far causes would be tied to the harm loosely. They were either tied so closely that the old guesses had them, or not at all.

Near causes lose nothing. Of 14 failures that the fuzzer found in Kestrel and Heron, the same guess was the first to hit in 12, one hit only now, and one in neither build (the first six guesses, replayed once each).
Of eight scripted traces of full size, the smallest guess with the cause was within three inputs of the old one in seven. For `stale-retirement` it went from 203 inputs on 400 switches to 64 on 41.

## A fault that lasted long

The three slowest jobs on 600 workers were of Heron's `retired-group`, where a link comes back after over 4 s, long before the harm shows. They took half of all the workers' time. The guesses had its inputs, but **gave all their waits to the last inputs:** on two new recordings, none had any wait between the link's failure and its return.
The two most suspect long faults of a shortened trace now have an allowance of their own, and a fault is more suspect the longer it lasted. The seeds of those jobs are among the held-back ones, so this rule has seen them.
One new recording then took 30 s and 308 slot-seconds on 15 imagined workers, where those jobs had taken 72 to 99 s and 1,100 to 3,100. **That is no comparison:** the old search was not run on it, and one of its guesses with no waits hit too.

## What stands in the way

Causes that are tied to nothing still cost a replay of most of the trace, and then a second. On 600 workers, `crowded-bucket` had its first hit after 43 to 72 s.
One such search ended with its interim result of 108 inputs. Its four inputs hit about every other time, six batches failed, and a search may fail no more.

The guess of all inputs on the most suspect thing stays, since it gives ten moves of one host at once. So do the last inputs of the target's own kinds, for which we had no traces to measure on.
