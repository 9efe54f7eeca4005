# A frozen store held up repair

**How it showed.** Two of five stores were away for over 120 s, returned, and froze. Twenty copies were then deleted on a third, and none came back in 75 s.

**Cause.** A pass carried out each prefix's plan in full before the next, and a plan ends with dropping spare copies. Each of those asks three stores to confirm theirs, and a frozen one takes 15 s to fail.

**The whole kind.** A pass depends on other stores in four calls, and a store that is merely slow never trips a timeout. So shorter timeouts, or only fetching first, would not do: the next pass would still wait behind the drops.

| Call | Now |
|---|---|
| Confirming a copy, and dating tombstones | A task of its own does these, from the latest plans. No pass waits for it |
| Reading | Another holder is asked after 3 s, also in the middle of a large blob. A pass begins no fetch after 10 s, and leaves to the last what only slow stores have |
| Listing | All stores are asked at once. The pass waits for a slow one, and meanwhile a second task fetches what the others list |

Three ways to treat a slow lister were thought through and not built. To leave it out would never fetch a blob that only it has, and no store would be whole. To wait for it in every other pass would make "whole" flap. To keep its late answer for the next pass would mix listings of different ages, and raise false alarms of lost blobs.

**Measured** with `python -m bench.storage.held_up_repair`, on four shared cores, with new blobs for each run. Old and new were started in turns, 40 s apart, so they overlapped.

| | Copies back, of 20 | After |
|---|---|---|
| `2683dbf` | 0, 0, 0 | 75 s, when the watch ended |
| Now | 20, 20, 20 | 6.7, 5.1, 7.5 s |

That gain is the separate task's: frozen stores fail the first question of a pass, so they are never asked to list or read. What is left is that question's 3 s, once or twice, and the 2 s between passes.
The other two changes have no figures. `tests/farm/storage/blobs/test_slow_stores.py` lets a store hang for ever in each call.

**What is left.** A store that is slow to confirm delays the freeing of room. A blob's only holder, if it trickled, [kept the pass too](a-trickling-holder-held-up-repair.md).
