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

Two leads were not followed. Nine of 21 nights, each of 20 to 70 s, made no run on the crowded farm and ended unjudged. One night's headline counted 2 lost runs, and its complaint 9.
