# Cheaper small requests

## The problem

On 600 workers the stores were at 90% of their cores, the blob server busiest, and the slowest hundredth of the uploads took 9.2 s. A blob of 50 kB cost twelve syncs, and a lone append eleven HTTP exchanges.

The hardware needs far less. Hashing and copying 50 kB three times takes about 0.3 ms, and a lone append needs six syncs and twenty-two packets. The rest is Python: HTTP, and handing work to threads.

## What was changed

- **Small blobs are saved in groups.** A worker's upload took six turns of a thread on each store, and now shares one with whatever else is waiting. Nothing waits for a group to fill.
- **A copy takes two syncs, and not four.** The two outer folders are synced at a folder's first use, and again if anybody else has touched it.
- **A small read takes one turn of a thread, and not four. A listing takes one, and not sixteen.** We had not suspected the listings. But uploads change every folder, so every store asks every other for all of them in each pass of repair.
  After the first two changes, they had 26% of the samples in which a blob server held Python's lock, and saving had 17%.
- **Orders and heartbeats go over WebSockets,** one call at a time on each, so the protocol is as it was. The ledger already committed in groups.

## What it gains

`python -m bench.storage.small --seconds 4 put get append`, three runs of each in turns on a quiet machine of 32 cores. The six stores shared one disk, without TLS. The CPU is that of all six, less what they use when idle, and includes the repair that the requests bring about.
One client process limits the rates of the crowds. The first three rows are the blob server's changes, and the last two the WebSockets alone.

| | CPU before, ms | CPU after, ms | Requests a second before | After |
|---|---|---|---|---|
| Put 50 kB, alone | 15.6; 14.3; 14.7 | 12.6; 10.9; 10.8 | 98; 102; 100 | 116; 116; 131 |
| Put, 32 at once | 17.6; 18.1; 17.5 | 8.7; 9.5; 8.0 | 300; 302; 321 | 470; 464; 508 |
| Get, alone | 4.1; 3.2; 3.4 | 1.9; 1.3; 1.7 | 330; 377; 356 | 549; 580; 558 |
| Append, alone | 11.2; 8.7; 9.2 | 6.0; 5.2; 5.5 | 156; 193; 190 | 287; 329; 316 |
| Append, 32 at once | 0.70; 0.59; 0.58 | 0.51; 0.48; 0.49 | 3,208; 3,744; 3,888 | 4,568; 4,941; 4,592 |

The median of 32 puts at once fell from 101–108 ms to 54–61 ms. Their 99th percentile did not move: 183–227 ms before, and 183–232 ms after, at the higher rate.
In one run on two busy cores, the groups and the fewer syncs by themselves took such a put from 8.0 to 6.1 ms. The 600 workers were not run again.
These runs saved two groups at once. That was then raised to four, for disks that are slow to sync, and was not measured again.

One run of `python -m chaos --light --tls --seed 481207 --rounds deaden-a-ledger-route speak-without-tls blackout` on two cores kept all 22 checks that it tried, and all of 417 traces.

## What did not help, or was not built

- **Asking a further store later when all are slow.** We guessed that extra copies feed an overload. With 250 puts at once on two cores, one run gave 134 a second without it and 124 with it, so it was dropped.
- **A log for small blobs, with one sync for a group.** Python, and not the kernel, had most of the blob server's CPU (1.19 s against 0.73 s). A log would also have to be replayed before a crashed store could serve.
- **`syncfs` for a group.** It waits for every other writer on that disk.

A put is still some twenty-five times above the hardware's bound. Next would be repair that lists only what has changed, and several blobs in one request.

## NATS and S3

| It was | It is |
|---|---|
| A login was abandoned after 1.25 s, and repeated after 50 ms | It is kept for the server's 5 s while the next store is tried. After a round of failures, stores are asked one at a time, with pauses that double to 1 s, and jitter |
| After any revocation, each store listed up to 10,000 connections every 0.4 s for good | It lists all of them, for 10 s after each revocation |
| Dropped messages and slow consumers were silent | They are warnings |
| Eight of the largest messages cut a slow reader off | It takes 32 |
| A download from a bucket failed after 30 s in all | It fails after 30 s of silence |
| `503 SlowDown` was an outage after 0.3 s | A download or an upload in one part is repeated for about 8 s |

Every gatekeeper still decodes every store's logins, and answers expired ones. Looking for a blob's later generations in a bucket still lists a whole page, since obstore takes only whole folders as a prefix.
