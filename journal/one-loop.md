# The search as one loop

**The problem.** The search had a good median and a bad tail, and each hard case had added a pass. `Search._improve` was a ladder with five exits for "making it dependable". Every pass counted its own
replays and had its own idea of "small". It had also got worse unseen: of a planted bug that comes every other time, [146 results in 200 were exact](hunting-false-answers.md#the-search-had-got-worse-and-its-test-hid-it), where 185 had been.

The earlier search is in `5541825`. The ledger, the certificate, the group testing and the clues from the trace are the same in both.

## What replaced it

A pass yields candidates, each with a guess at its chance, and does nothing else. One scheduler revises that chance by the candidate's replays, with the same formula for all, and drops a proposal at one in 200.
That one number took the place of a count of tries in every pass. One rule picks the lead.

| Question | Options | Chosen |
|---|---|---|
| Which proposal gets the next slot? | the greatest gain per second, over all passes; or the passes in a fixed order | The order. A pass that is cut short because the slots are full has not shown all its chances, so a late and cheap one, such as measuring, would outbid the cuts. We argued this, and did not build the other. Gain per second still chooses among the ways to cut |
| When may a later pass run? | when the earlier ones are done; or always; or while the lead is likely to outlast them | The last. The chances that the passes state say so, and no pass needs to know of another |
| One model of all rates? | a posterior over every input's effect; or each candidate's counts, pooled with those of the same faults | The counts. The first was only sketched: an input that helps is lost once, and then all later leads lack it, so their misses are not independent |
| How many batches may fail? | four, as before; or six | Six. At a rate of 50% a batch fails every other time, so four give 187 results in 200 at best. The guard against luck is now the pooled rate, which must be 35%. Of bugs that come at 30% and at 15%, far fewer are certified than before |

## What went wrong on the way

**A miss ends sooner than a hit,** which waits out its grace. So when eight replays of a lead ran side by side, the first answers were all its misses. The lead looked shaky, remedies began, and a larger lead seemed better.
A candidate's answers are now counted in the order in which its replays started.

**To leave out the first hit, and keep the misses before it, made every rate look low:** 46% for 50%. That was enough to refuse some exact leads their batch. Pooled rates now start after the first hit.

**The champion is the luckiest of many.** At a difference of 2.5 standard errors, a large lead at 10 of 12 now and then overruled the exact one, and the search went back to cut it all again, with six hits for each step.
It now takes three standard errors against all candidates with the smaller lead's faults together, and the champion is measured further before it is believed.

**Three hits were too few** once a weaker candidate was known, as [before](dependable-first.md). Dozens of cuts are tried, one of them is lucky, and one search spent all its 5,000 replays on such leads. It now takes odds of 144 to 1.

**Each step of the orderings was proved with four hits,** which doubled the replays for `lost-update`. One hit is now enough until the same faults have both hit and missed.

**A result along the way held the search up** while its batch ran, and a lead whose misses ended in another violation got remedies when it needed cuts. Both showed only on failures that the fuzzer had found.

**The farm's guard against a job that kills its workers had passed its test by luck.** It held a job back once all its workers were silent, but each new worker had only just been heard from. With the new search,
the test's other job freed its workers a moment sooner, and 66 died in place of 23. The guard now acts when most of them are silent.
