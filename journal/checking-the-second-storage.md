# What the check found on the second storage

[The ledger](a-ledger-that-waits.md) and [the blobs](blobs-without-consensus.md) had passed their authors' tests, and a check that was written for the storage before them.
An independent check then read their code, aimed new faults at it, and gave the load what the farm had gained since: nights, builds, jobs of replays and notes on bugs.
[docs/guarantees.md](runs-of-the-check-on-five-stores.md) has the promises, and later runs.

## What was wrong in the farm

The first six have a test that fails on the source before the cure. The first two lose acknowledged writes with one bad disk, where two are allowed.

| | What happens | Cause | Cure, and its test |
|---|---|---|---|
| 1 | **A cold start empties the ledger on all five stores** | The store with the most advanced copy loses its disk after the fence, and is back before the copy is read. Everyone adopts what it has now | A copy is adopted only if it is still the one that was fenced. `test_a_source_that_loses_its_disk_during_a_start_…` |
| 2 | **An old disk undoes a whole epoch** | An operator's word fails when one store has adopted it. The next start reserves a higher number, but with the old decree, and the decree ranks first | The decree is reserved with the number. `test_a_disk_from_a_word_that_failed_…` |
| 3 | **A backup succeeds without some traces** | It takes any three stores' lists for the whole, though two of them may just have been wiped | Three must be whole, or all must answer. `test_a_list_is_refused_while_…` |
| 4 | A wiped store is "whole" while a blob has two copies | It had stood in for a slow store, so the blob is not its share, and it lacks nothing | It is whole once every blob that was short at its start has three. `test_a_stand_in_…` |
| 5 | A blob is given up, though each chunk is sound somewhere | A copy with one bad chunk was put aside whole | Such a copy still gives its good chunks. `test_a_blob_with_a_different_chunk_…` |
| 6 | A frozen NATS server is never replaced | Its store looked for a server that lags only while it could commit | It is restarted after 30 s, if three others can let it back in. `test_a_server_that_hangs_alone_…` |
| 7 | After a blackout, the stores took up to 171 s to be whole, with some 8,000 traces on a busy machine (seed 2001) | The scrub spent half a dozen hops between threads, and a sync, on each small file | It reads 64 in one hop. 20,000 files of 5 kB take 2.3 s where they took 29, on busy cores. `test_the_scrub_misses_no_flipped_bit_and_no_cut` |
| 8 | For a moment after a blackout, stores said that four disks were damaged and that they waited for an operator (seed 2001) | A store that is still checking its disk has no head yet | It counts as absent. No test |
| 9 | Under steady ingest, a sound store was now and then not "whole" | A pass of repair fell between the three copies of a put | A whole store has 2 s to fetch what it finds lacking. `test_a_blob_on_its_way_…`. The check used to wait that out, and no longer does |
| 10 | With every copy of a trace damaged, `winnow stores` said nothing | The loss was only logged | Its stores say `LOST`. They still count as whole, or the farm could never be restarted. `test_a_blob_that_is_lost_…` |
| 11 | **After an operator's word, nothing was written for all 36 s** of a partition (seed 2004). Nothing was lost | The operator reached both sides, so all five were made founders. A new NATS cluster elects nobody until it has met them all | All adopt the epoch, but only stores that hear each other found it. `test_the_word_starts_three_stores_…`, which fails without that |

The cure of 3 broke an older test: a store that had been away a moment before was not asked, and the list was refused. It is now asked whenever the others will not do.

Two listed defects were not mended, and are now stated as limits. Damage cannot be known before it is read. And the late repeat of a superseded append meets a conflict,
but only counts of replays, the archive's cursor and the histories of ended jobs are ever superseded. Their writers then read again or stop, which is right whether or not the append had landed.
To answer "unknown" would have made a deposed coordinator repeat it for ever. `test_a_late_repeat_…` shows that every other append is still told that it landed.

## Were the new tests as strict as the old?

Of the tests that went with the first storage, most were about parts that are gone: stamps, the roll call, NATS's files. The rest were compared one by one.

| The old test | Had become | Now |
|---|---|---|
| A different chunk is damaged on every store | nothing, and the farm could no longer do it | back: 5 above |
| A silent server is restarted | nothing, likewise | back: 6 above |
| A store with a full disk has no vote | only the refusal of new work | back |
| A disk that is wiped under a running store is refilled | the ledger, but not the blob | both again |
| A worker's own password does not open the ledger | a guessed one does not | both |
| Neither of two stores with dead ends is whole too soon | looked at one after the other | at both at once again |
| Three stores come back from a power cut alone | they wait, go on at the word, take the other two back, and can lose any two again | as strict. That change was asked for |
| One nearly full disk refuses new work | three do | as strict. A full store is like an absent one |
| A store that is left alone has every trace | every trace that belongs on it | as strict, with `whole-stores-agree` to count three copies of all |
| Every write is synced, says NATS's configuration | nothing in the suite that runs without root | the round `blackout` and two sabotages show it, as root |

## Mistakes in the check

Both showed as broken promises, in the first runs with the new clients. The check was mended, and the same histories were judged again.

- It wanted news of bugs that it had muted itself. The documents say that there is none. Now only one bug in four may be muted, so that the rest are still held to it.
- The client that replays did not tell the audit of its traces. One whose job was refused was never asked for, and so "could not be read back". That was so in two runs. In one, the last backup has the trace; the other's machines are gone.

One sabotage got away: a variable had been renamed, so that it crashed the workers instead of making them replay twice. `tests/chaos/test_edits.py` now looks for undefined names.
Another, which accepts campaigns without a quorum, broke nothing in three outages, though the same edit was caught in another run. It has eight now.

The check's campaigns had 100 events, and piled up so that a night hardly got its turn. They have 40 now. No run had failed on that.

## What is not checked among faults

- A night's ending by the clock, and the reopening of a fixed bug, go by wall clocks. The check sets those days apart, so its nights end by their count or are cancelled,
  and it holds a bug to staying fixed only until the first skew.
- Stores that are lost in the moment between the start of an epoch and its first election leave no running quorum. The farm then waits, as after a power cut.
- Retention, tokens, a rolling upgrade and TLS have tests of their own, and no place in the check.
- The bucket is one SeaweedFS server, which is frozen but never loses its disk.

## The runs before the last round

"Light" is `--light`, on five cores that two or three runs shared: a small load, and no deadline is judged. The others had the full load. A commit with a plus had changes that landed just after it.

| Where | Options of `python -m chaos` | Commit | Faults | Traces acknowledged | Losses of two; the longest standstill | Broken |
|---|---|---|---|---|---|---|
| light | `--seed 201 --minutes 14 --restore` | `4d1fa33`+ | 107 | 2,579 | 2; 10.8 s | nothing |
| light | `--seed 202 --bucket`, seven rounds | `4d1fa33`+ | 11 | 315 | | nothing |
| light | `--seed 203 --minutes 22 --bucket --restore` | `b95e0bb` | 158 | 3,842 | 7; 22.1 s | the check's two mistakes |
| an 8-core VM | `--seed 2001 --minutes 18 --restore` | `b95e0bb`+ | 68 | 16,409 | 2; 20.3 s | the check's first mistake |
| 12 VMs | `chaos.apart`, seed 2002 | `b95e0bb`+ | 28 | 9,110 | 4; 28.8 s | the check's two mistakes |
| light | `--seed 2003 --minutes 25 --stores 7` | `00f8975` | 160 | 4,967 | 5; 24.7 s | nothing |
| an 8-core VM | `--seed 2004 --minutes 16 --flood --short-turns` | `176d20e` | 94 | 10,914 | 3; **over 36 s** | **`resumption-within-30-s`**: 11 above |
| light | `--seed 2005 --minutes 18 --no-plots` | `176d20e`+ | 209 | 3,336 | | nothing |
| light | `--seed 2006 --minutes 9 --no-plots` | `a5ad47b` | 104 | 1,819 | | nothing |
| light | `--seed 2016 --rounds go-on-with-three go-on-with-three` | `404f00e` | 6 | 427 | 2; 19.0 s | nothing. At `a5ad47b`, nothing was written in either 36 s |
| in all | | | 945 | 53,718 | | |

A first start of seed 2003 was stopped after four minutes and not judged, to take in the mended check. The 28.8 s was one job that had resumed after 15 s, and then waited for its next
turn: 9 workers on 6 cores had some 40 jobs.

All 27 sabotages were caught, at `176d20e` or near it. Two of them got away at first, and were caught once they were mended.

## The last round

No promise was broken in it. A fault is one act, on one machine or several; on the VMs, on one.

| Where | Run | Commit | Faults | Traces acknowledged | Losses of two; the longest standstill |
|---|---|---|---|---|---|
| 12 VMs, the full load | `python -m chaos.apart`, seed 2009 | `0db7872` | 28 | 7,037 | 4; 16.6 s |
| one machine | `python -m chaos --light --seed 2007 --minutes 13` | `0db7872` | 94 | 2,260 | 3; 15.5 s |
| one machine, a bucket | `--light --seed 2008 --minutes 11 --bucket` | `0db7872` | 66 | 2,039 | 3; 16.8 s |
| one machine | `--light --seed 2010 --minutes 6` | `7d27646` | 44 | 1,079 | 2; 15.9 s |
| in all | | | 232 | 12,415 | 12; 16.8 s |

The VMs had 15 power cuts, real partitions, two old and two empty stores' disks, and an operator's word across a partition. A store or a coordinator had one core,
and nine workers had six. Such VMs differ in speed by up to a factor of two. Every refusal that was timed came within about a second.

The flood was not run again in this round.

## A check with nothing at stake

Once short searches had stopped reporting along the way, `results-never-grow` said "kept" of runs in which no job had two results. It now says `UNTRIED` then. We first tried a plot that submits ever longer
searches until one reports twice, so as not to depend on the search's policy. Under the light load such a job had 88 replays in four minutes and no result at all, where it would have needed hundreds. So `--early-results` changes one
decision in a copy of the search: it certifies its first lead too. The test suite runs that through takeovers, and fails if no job reported twice.
