# Dependable first

**The problem.** Of 373 certified results of failures that the fuzzer had found, 75 came back at most 5 times in 10, and 53 more failures were not
certified at all. The search went to the smallest candidate that had ever hit, and then gave batches to its neighbours until one passed. Its
defence against losing an input that helps was two hand-set tables of hits and misses, which decided when to become strict.

## What replaced it

One sequential test (`evidence/rates.py`) says whether a candidate is dependable: 97% against 71%. One function (`evidence/leads.py`) picks the
lead: the smallest that is not shown to fall short of the best rate that any has proved. A shaky lead is mended before it is cut further, and
nothing gets its batch before its rate is measured. A candidate that keeps all its orderings no longer has two spellings, which removed the merging of trials.

| When to make it dependable | Why, or why not |
|---|---|
| At the first hit, whatever its size | Eight replays of a whole trace cost 180 core-seconds or more, and replays of more than 32 inputs carry no history to learn from. Not built |
| Only at the end | The earlier search. Cuts of a lead that hits one time in five all miss, and pin everything |
| **As soon as a lead of 12 inputs or fewer proves shaky, and again at the end** | Chosen. The lead is replayed once for three misses of its cuts, so shakiness shows early, and a sound lead needs those replays anyway |

## What went wrong on the way

Against the planted stand-in (200 inputs, 3 needed, 4 slots; 40 seeds, or 24 in the last column), as exact results (median replays):

| The bug | Earlier search | First try | With the two changes below |
|---|---|---|---|
| always comes | 40 (81) | 40 (69) | |
| has two races | 40 (120) | 40 (110) | 24 (102) |
| comes 7 times in 10, whatever is done | 40 (145) | 39 (424) | 24 (331) |
| comes 4 times in 10 without a fourth input | 36 (237) | 26 (332) | 23 (299) |
| the same, at 85% with it and 26% without | 38 (296) | 21 (423) | 21 (301) |

**A lucky lead raised the floor.** One at 70% hits 8 times in a row one time in 17, and a search meets many. All smaller leads were then passed over, and
half the results kept a needless input. A lead now needs 13 in a row to overrule a smaller one.

**Three hits were too few to build on,** once a helper was known to exist. A candidate at 40% passed that often enough to become the lead, and everything cut from
it was wasted. In that state a candidate now leads only when it is trusted, and many cuts pool their evidence first.

**The stated rate flattered a random bug:** 70% for one that comes half of the time, since the candidate that passes is the luckiest. It is now pooled over all with the same inputs.

**A random bug costs twice what it did.** That is the price of trying to mend it before saying that it is random.

**An ordering that lifts the rate from 85% to 100% is still lost half of the time** (20 of 40 kept it; 18 before). Telling those apart takes some 25 replays
for each ordering, and a hit costs a whole `grace`.

## One policy

The farm never counted a starved hit in a batch. A local search did, once replays starved even when run alone, and could so certify on hits alone. Now neither
does: the farm waits, and the command ends with its best trace, uncertified. The time limit of a replay comes with the search's request for it.

`--max-seconds 600` had run for 1,083 s, since the budget ended only the cutting. The search now estimates what the certificate will take, stops cutting that
much earlier, and at the limit ends whatever is running.
