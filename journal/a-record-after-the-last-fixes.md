# A record of requests after the last fixes

An independent check recorded what clients sent and got back, while a farm's nodes were killed, paused, cut off and given old or empty disks. It found no broken promise.

| | 3eb6f501 | d3bb3c33 |
|---|---|---|
| Requests | 14,451 | 10,292 |
| Faults | 18 | 10 |
| Acknowledged traces, all fetched intact with two stores dead | 1,328 | 1,208 |
| Results, each with five fresh logs and at least three hits | 29 | 28 |
| Campaigns and nights sent in an outage, none accepted | 44 | 69 |

No job reported twice, so the record says nothing of results that grow. It had no packs, mutes, checks of fixes, restores, TLS or damaged disks.

It gave two leads. One night's headline counted 2 lost runs, and [its complaint 9](bugs/a-night-gave-two-counts-of-lost-runs.md).

Nine of 21 nights, each of 20 to 80 s, made no run on the crowded farm. All nine ended with exit status 3. Throughout each, at least three submitted traces and 25 searches in all were open on five workers, and nodes were failing. With no faults, a night of 25 s on three workers got runs and passed, behind 286 queued campaigns and again behind six submitted traces. So this was not taken for a bug.

## With teams, packs and mutes

Two later checks added those, and found no lost data and no false pass.

| | 6ab5cabb | f96ff87e |
|---|---|---|
| Requests | about 24,000 | 15,324 |
| Faults | 39 | 37 |
| Acknowledged traces | 2,570 | 1,452 |
| Nights | 32 | 18 |
| Packed traces | 87 | 100 |
| Later reports of one job, none of which grew | 9 | 1 |

They found five bugs that cost time or a verdict: [stopped replays](bugs/stragglers-added-up-over-a-takeover.md), [a stopped control run](bugs/a-stopped-control-run-costs-the-verdict.md), [an urgent campaign's wait](bugs/an-urgent-campaign-waited-behind-replays.md), [its check](bugs/a-check-stopped-replays-in-a-loop.md), and [another team's duplicates](bugs/one-teams-duplicates-hold-up-anothers.md). The last two were fixed after the second record.

In that record one urgent job took 3.1 s to start, and 24 requests got a server error while no store had a fault. Those that were looked at came while other farms overloaded the same cores. Its checker also flagged four jobs for too few replays, since it left out the inconclusive ones.
