# Not taking a worker at its word

**The problem.** One faulty worker among four answered every replay with "reproduced", and every request for a result with an unrelated
trace. The job ended `done`, with 0 inputs and "5 of 5". The certificate was checked against its logs, but by the worker that assembled it. And a
worker that does no work is always free, so it got nearly every task.

## Who checks, and when

| Option | |
|---|---|
| the coordinator reads the logs | it is trusted, but it is also the farm's bottleneck, and would have to parse strangers' records outside a sandbox. Not built |
| another worker checks the finished result only | one task more. But by then the verdict is sealed and a result may never grow, so the job could only fail. Not built |
| **another machine checks each log of a batch before it counts, and then the result** | six short tasks for each certificate, and a bad log costs one replay. Chosen |

At 400 switches, the check of one log takes 22 to 71 ms where the replay took 1.0 s, not counting the fetch, or the new sandbox on a worker that was serving another job.

No check can tell a well forged log from a true one, so one machine gets two of the five at most. Waiting some time for another machine and then
giving up would hand the batch to the liar just when the others are busy. The rule therefore goes by a count of the machines, and has no time limit.

## What each step bought

`tests/farm/simulation/test_faulty_workers.py`: four workers, one of which answers at once. No step gave a false result. These are the jobs of five that ended with the right one; the rest said
"not certified", which is untrue as well.

| | wrong logs | logs that pass |
|---|---|---|
| batches checked and spread | 0 | 0 |
| and a worker's hits checked until one log has passed | 5 | 0 |
| and a worker dropped that alone hits what others miss | 5 | 0 |
| and its hits forgotten | 5 | 2 |
| and a failed batch that had only its hits taken as "does not reproduce" | 5 | 5 |

On 40 fresh seeds for each of the four lies, all 160 jobs ended with the planted cause. Our wrong guess was that false hits outside a batch would
cost only time. A search that has seen the empty trace fail does not go back to twenty inputs.

On a real farm of three workers and one that lied, three jobs of three ended with the one input that matters, and each named the liar. Killing
all three workers in mid-replay nine times running cost another job 18 replays, and it ended right too.

## What else failed

- **Holding back a new worker's misses as well.** With two workers and replays of a minute, an answer waited for the other's whole replay.
- **The same two workers disagreed twenty times running,** which failed the job: the same honest one was always the first to be free. A pair that has disagreed is now kept apart.
- **A batch waited for ever** when the only idle workers were barred from it and the others ran long campaigns: idle workers meant that nothing was
  pre-empted. A worker that is passed over no longer counts as idle, and nothing is pre-empted to free a worker that no waiting job could use.

## A worker that dies, and a trace that kills

Six tasks in a row that came to nothing failed a job, and a lost worker was one of those. So killing workers failed a job for good. The worker is
the witness: if it reports that its child died, the trace is to blame, and six of those still fail the job. If it vanishes, nobody knows. A
higher limit would only move the problem, and no limit would let one trace bring down a machine every few seconds. So such a job rests, twice as long each time.

## The sandbox

It showed the whole file system read-only, less a list of secrets, and `/tmp` to write in. A read-only mount does not stop `connect()` to a Unix
socket, and no list of secrets is complete. It now starts from an empty root. Java, etcd, Faucet and `pip install` were tried inside both kinds. `/etc` is given
file by file, since that is where passwords are kept. A target cannot ask for more, since its author is the one who is not trusted: only the operator can.
