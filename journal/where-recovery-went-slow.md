# Where recovery went slow

[Two runs of the check](checking-clocks-keys-and-limits.md#after-the-last-mends) on an overloaded VM broke promises of recovery: a refill took 196 s, a job stood still for 34.7 s, and a coordinator counted 11 workers of 12.
Their logs were gone. So each cause below was found by making the same thing happen again, and we cannot prove that it was the cause of that one run. Each cure has a test that fails without it.

## The farm that was not healthy for 180 s

The check had reported a coordinator that counted 11 workers. We found two real faults behind such a count, mended them, and thought that we were done. Then the same seed was run again, passed, and took nearly 180 s over the same round.

**A flipped bit had gone unnoticed for 183 s.** The check waits for a store to find such damage, and when its time is up it names only the first thing that is wrong. So the count of workers had probably just flickered at the last look.
The scrub rested for 20 times as long as each of its 256 folders had taken. On a busy machine nearly all of that is waiting for a core, and a round of 20 s took minutes. It also drew a new order for each round, so a folder could wait for two.
It now keeps one order, and rests for its CPU time, unless it really had to read the disk. To go by CPU time alone would let it saturate a slow disk. A run that passes can hide a fault: look at how long each round took.

The other two faults:

**Its connection to the stores had died, unnoticed.** A fake store that greets a client and then resets the connection killed over half of 100 clients within ten seconds. nats-py writes to the closed socket, uvloop
answers with `RuntimeError` where asyncio would raise `OSError`, and nobody awaited that task. A cold start does just that to the real NATS servers. The "Authorization Violation" in the log was only the last thing to be logged.

| Cure | |
|---|---|
| Catch `RuntimeError` too | Done, but it mends one fault of a class |
| Put every task in a `TaskGroup` | Not enough. A group ignores a task that returns, or that ends because it awaited someone else's cancelled future. It also waits for the other tasks, which may hang |
| Restart the task that died | Its state is unknown, and so is that of whatever waited for it |
| **End the process at once** (`farm/tasks.py`) | Chosen. The farm must survive a crash at any moment anyway. Under `winnow up` nothing restarts the node, but its log says why it ended |

A node also gave each store 1.25 s to let it in, while NATS allowed the check of its key 2 s. If every store was that slow, no worker ever got in. After one round of failures it now waits 5 s.

**The count itself was wrong.** It was the sum of what each coordinator had at its last bulletin, and a worker that is moving between two is in both or in neither. In the simulation, with 40 jobs on 12 workers, 7% of the answers were wrong,
and 19% on a slow bus, from 6 to 14. The check wants about ten right answers in a row. Workers are now counted by name.

## The job that stood still

Our first guess was a slow takeover. That was a real fault, but not this one.

**A coordinator that was cut off from the ledger alone kept its workers.** It fell silent to the other coordinators after 10 s, and they took its jobs 8 s later. But it went on answering workers, and gave them tasks for which it could
never write a permit. In the simulation, 4 to 9 of 12 workers stayed with it for good. Now a coordinator that cannot read the ledger while another says that it can, resigns after 4 s.

| 40 jobs, 12 workers, three seeds: the longest wait | Before | Now |
|---|---|---|
| one coordinator loses the ledger | 24 to 30 s | 12 s |
| the same, during an election of 9 s | 23 to 27 s | 19 s |

A shorter timeout would not have done, since in an election every coordinator loses the ledger. The other coordinators' success is what tells the two cases apart.

**But that run's seed blocks other ports:** the leader's port for workers, and a coordinator's for blobs. We played its first three rounds again on half the cores. (That run also broke `farm-recovers`: on four cores, the workers never stopped resting for want of CPU. Eight losses on all the cores had shown 17.2 s at worst.) `python -m chaos.timeline` then showed a standstill of 24.5 s with no outage in it at all.
Replays began throughout, and the same job had waited 24 s before the fault. It was waiting for its turn among 40 jobs. After a loss, jobs that have waited for 10 s go first, whatever their shares. But that rule came into force only when a store
stopped serving or a coordinator fell silent, and a machine that half works does neither.

| Option, with 40 jobs on 8 workers of which four have long replays | Longest wait | |
|---|---|---|
| as it was | 34 to 38 s | |
| always let those go first that have waited for 10 s | 14 s | A flood would get a turn for each of its jobs, and 16% fewer replays were started |
| **let any sign of trouble start that rule, at every coordinator** | 12 s | Chosen. The signs are a store that reports anything amiss, and a busy worker that is silent for 2.5 s |

We first took a gap in the numbers of a worker's calls for such a sign. Those gaps come all the time, as workers move between coordinators, so the rule never went off. That is how the second row was measured.
A fault that nothing notices has also cost nothing, and a job then waits as long as it would have without it. On a crowded farm that can still be over 30 s.

## Two more standstills

A run with five more losses of two machines, after the cures above, still showed standstills of 22.2 and 28.4 s. Both had new causes.

- **A night took every worker.** Nights had just been given nine tenths of the farm, which three coordinators each round up. Forty submitted jobs got no worker at all for 14 s. A night now keeps that share only of the workers that users' own jobs leave over.
- **A store turned workers away, and was not asked again.** After a partition and an election it had not read the list of revoked machines for 30 s, and rightly refused. With two other stores frozen, each upload then waited 15 s for those, though the
  third was ready a moment later. It is now asked again each second, and it tries its own store first for that list.

## The refill

Raising the fetches from 4 to 16 at a time had been a guess that they wait for the disk. They wait for the CPU. Each small blob cost an HTTP request, about ten passes to another thread, and four syncs. Each pass waits its turn
on a busy machine. Small blobs now come 64 to a request, and are read, checked, written and synced in one pass each.

`python -m bench.storage.blobs refill --blobs 4000 --busy-loops N`: two stores lose their disks, on one 8-core VM and an ext4 image. One run each.

| | Idle machine | With 8 busy loops | CPU of the five servers, idle machine |
|---|---|---|---|
| one by one, 4 at a time | 11.3 s | 65.2 s | 33.6 s |
| one by one, 16 at a time | 7.7 s | 41.9 s | 24.2 s |
| **in batches, 4 at a time** | 2.6 s | 17.7 s | 8.8 s |

With 24 busy loops, the first way fetched 12 blobs a second. We went back to 4 at a time, since a fetch takes one of the dozen threads that also save users' traces.

## An upgrade from efcab87

Stores of that release cannot hear today's, its workers share one password, and its `store.json` has a key that is gone. To make it roll would mean keeping all three. So it is refused: a store's report has a protocol number, `winnow stores`
names those that differ, and the playbook asks before it switches anything. With every node stopped, the upgrade keeps its traces, results and bugs. Trying it showed two things to mend: the logs of old jobs
could not be read, and old bugs got new ids, and so lost their titles and tickets. Of two jobs that were open, one went on. The other failed, and said why: candidates with orderings now have other identities.

The playbook was run over SSH, on five Debian 12 containers with systemd on one machine, with TLS: efcab87, the refusal, the upgrade with `all_at_once`, a repeat that changed nothing, a rolling upgrade while
twelve submissions were all accepted and three of them minimized, and a new key for a revoked machine.

## Sabotages that got away

All 41 were run, and 39 were caught. The other two depended on luck in a short run. A farm that never repeats a post to the webhook passed, probably because the one post that failed was of a bug that was muted later; the webhook now refuses the first four.
A farm that trusts one machine had only 20 s in which to certify something; that sabotage was given three rounds. Both were then caught. But a real run plays that plot once, so three rounds showed more than a real run would find. The plot now leaves one machine alone for 80 s and not 40, and one round caught the sabotage in three tries of three. We had first tried seven sabotages at a time on eight cores, and gave that up after one had ended in eight minutes. Four at a time is right.

## Counting a night's runs

Clean runs were worked out as runs less failures. But runs came from the workers' reports, and failures from the saved traces, so a report that was lost took a clean run away. And a campaign that failed, lost its report and then ran clean was counted
by its last word. Each is now counted by itself, in one function for `winnow night` and `winnow bugs` (`farm/run_tally.py`). The clean runs of a report that was lost are not counted, since nobody has seen them.

## A connection that never came back

**This has [since been mended](bugs/a-route-between-two-stores-was-lost-for-good.md).** In a run of all the tests at 3cfbf5b, `test_a_store_with_a_dead_end_is_not_whole_until_it_has_caught_up` failed. Stores 1 and 2 woke from a pause, were whole half a second later, and the test then killed
stores 3 and 4. The three that were left answered no read in 120 s. The test is unchanged. Twenty more runs of it, side by side, all passed, so the fault is rare.

What the logs show:

- As store 2 woke, one of its NATS routes to store 5 was closed in the middle of its handshake.
- From then on store 5 dialled store 2 once a second, and store 2 closed each connection as a "Duplicate Route". In 120 s that happened some 115 times, where it otherwise happens only a few times as a cluster forms.
- NATS still elected store 1 as the stream's leader. Store 2 also warned twice that a catch-up had not begun with a snapshot, as it does in runs that pass.

Our reading, which we have not proved, is that nats-server 2.15.1 kept a record of a route that was gone. Stores 2 and 5 then did not hear each other's hellos. A store applies nothing while it hears fewer than two others,
so only store 1 could answer, and an answer needs three. With a fourth store running, nobody would have noticed.

| Option | |
|---|---|
| Restart the NATS server that refuses the route | Its log is in memory. With only three running, that ends the epoch, and the farm waits for all five |
| Restart it as soon as a route is missing, while four or five are running | Safe, but in this run there was only half a second for it |
| Let a store count those that the leader hears, or send hellos and receipts over HTTP | It removes the need for a full mesh. It touches the rule that protects against a reverted store, so the model must be changed and checked first |

A test can make the fault on purpose, by blocking the route between two of three stores.
