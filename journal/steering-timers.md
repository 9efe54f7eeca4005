# Steering timers

**The problem.** Only 38% of the fuzzer's whole traces of three-replica Faucet [come back](one-causal-graph.md#why-faucet-misses). The aim is 85%.
This entry sorts the misses by cause, and tells of a trial that removes the first cause and uncovers a second. [A second look](#a-second-look-with-a-clock-for-each-replica) tried what that trial had proposed, and gained nothing either.

All figures are from 28 failures of tuning seeds 200 to 243, as they came, with replay as in `fda9a1d`. Each replay had one core of a busy machine.
Twelve *short* traces (14 to 32 s) were replayed twice, and the trial was designed on those. The other 16, the *long* ones (27 to 78 s), were replayed once. These are few runs.

## Why they miss

Each replica logs its stack's root, so a replay's log shows where it parted from the recording. In 27 of the 28 recordings the replicas end with different roots.
Plain replay hit 15 times in 40, which is the 38% again.

| At the end of a miss | Of 25 | Cause |
|---|---|---|
| All replicas have one root | 15 | In 14 there were *more* changes of root than were recorded: a replica noticed an outage that it had slept through |
| They disagree, but not as recorded | 8 | Another replica's timer came first, or the root moved once more |
| They have their recorded roots | 1 | Presumably another replica's write came last |
| The recording's replicas agree too | 1 | Not known |

So **23 of 25 misses had gone wrong in the roots**, and mostly by a change that should *not* have come. Waiting for a timer cannot mend that.

- Where the last change of root in the recording was a timer's, 2 replays of 20 hit. Where it was a restart's, 13 of 20 did.
- **A replay is slower than its recording:** from the first input to the last it takes 1.2 times as long at the median, and 1.85 at most. In one replay a link that had been down
  for 0.07 s was down for 0.83 s. A longer outage is noticed by more replicas.
- **7 of the 15 hits came before the last input.** They are the same loop, reached by another way. So the rate flatters how well a replay follows its recording.

## The options

| Option | Why, or why not |
|---|---|
| Pause a replica until its timer and a message are both due | That makes a timer fire, and most misses need one not to. A paused replica's timers are all due when it wakes. Not built |
| Seed the controller's random numbers | Faucet draws its jitter from the generator that also shuffles its flow-mods, so one more message shifts every later timer. Not built |
| Start again when a choice went the other way | It makes a miss cheaper, but no rarer, and a trace has up to a dozen such choices. Not built |
| **A clock for each replica** | Tried. Winnow [already publishes the time](racing-only-when-idle.md) to this target. A replica whose clock crawls still reads and answers, but its timers wait |

## The trial

The trial was built on libfaketime, and went with it when [idle time came to be skipped](skipping-idle-time.md). At `efcab87`, `python -m bench.alternatives.steered_clocks TRACE` knows only the `[[state]]` changes in the recording, and has four rules.

| Rule | |
|---|---|
| cap | once the replay has taken longer over an input than the recording did, all clocks crawl, at a twentieth of their speed |
| spare | around a change of state that a replica sat out in the recording, its clock crawls |
| owed | an input waits for the changes that came before it, and meanwhile only those who owe one have time |
| hurry | just before a change of its own, a replica's clock runs twice as fast |

| | Short: roots as recorded | Short: hits | Long: roots as recorded | Long: hits |
|---|---|---|---|---|
| Plain replay | 5/24 | 6/24 | 9/16 | 9/16 |
| All four rules | 21/24 | 13/24 | 12/16 | 7/16 |
| Only `cap` and `spare` | 11/12 | 7/12 | | |
| All but `spare` | 10/12 | 8/12 | | |
| All but `cap` | 9/12 | 8/12 | | |

**The roots can be steered:** they end as recorded in 33 of 40 replays, against 14. **The hits do not follow:** 20 of 40 against 15, which chance could give,
and on the traces that the trial was not designed on there is no gain. Five steered misses met another violation, and six plain ones.
Every set of rules that we tried does about as well, so these runs do not say which rules are needed.

## The second cause: who writes last

Of the 20 steered misses, 15 have the recorded roots. A loop also needs a certain mix of the replicas' writes. We compared the flood entries on the witness's path in nine of those misses.

- In all seven that sought a loop, the entry that was needed *was* written after the last input, and another replica then wrote over it.
- In the two that sought a black hole those entries were as recorded. We do not know why they missed.

The [`late` rule](late-messages.md) is meant for this, and the two logs that we read in full show two ways in which it falls short. It holds one writer for each switch, but two entries
of one switch can have different last writers. And it holds for a fixed time, after which the other replicas wrote a fresh wave. We suppose that the hold causes that wave, since it also holds the LLDP probes on its channel.

## Why it is not in replay

It has not been shown to bring more failures back. It cannot be written in a scenario, so an export would be less dependable than its result. It works only with `speed_when = "idle"`, and takes replicas by their numbers.
And a clock that falls behind is a fault that the recording did not have: with no mended Faucet at hand, we have not shown that it never makes a sound controller fail.

## A second look, with a clock for each replica

The first trial ended with a plan: hold the last writer entry by entry, and make a replica's clock something that a scenario can slow. Replay has since got [such clocks](../docs/time.md#deciding-an-election), to decide elections.
So we tried both. `python -m bench.alternatives.equal_replicas TRACE` has the two trials. **Neither brought more failures back, and neither is in replay.** One rule was deleted.

### Where the replays part from their recordings

We replayed 11 failures of tuning seeds 200 to 213 as they came, 16 times in all, and 6 replays hit. In all 10 misses, some replica had noticed an outage that it had slept through in the
recording, or the reverse, and 8 of them ended with other roots than were recorded. Two of the hits came long before the last input, by another way.

### Last writers, without the roots in the way

To measure the order of writes alone, we gave replica 0 the opposite preference of root in a copy of the target, so that the replicas always disagree. The fuzzer then fails within a few dozen inputs. These are seven of its failures, replayed four times each.

| Replay | Hits |
|---|---|
| as it was: the last writer's flow-mods are held once, for about 3 s, and every round of writes to every switch is ordered too | 23 of 28 |
| **the hold alone** | **22 of 28** |
| a *standing* ordering in place of both: the last writer's flow-mods always wait until the controller is idle | 22 of 28 |
| the same for every switch on the failing frame's path, without looking whether the writes differed | 23 of 28 |
| none of these | 14 of 25 |

So the order of writes matters, and the hold that replay already had gets as much out of it as anything that we tried. We had expected the standing ordering to win. The hold also delays that replica's LLDP probes, and in one log
that plainly caused a fresh round of writes. On one trace of another set the standing ordering did hit 5 times in 5, against none. But it loses where another replica writes *alone* a second later, when its own LLDP timer fires, and there a long hold helps.

We did not go on to single entries. Faucet rewrites all flood entries of a switch in one go, so two entries of one switch have different last writers only when two replicas write within the same millisecond.

**The rule that ordered every round of writes is gone.** It made a quarter of the orderings in Faucet's replays, and the search had to get rid of each. On the 18 failures of Heron and Osprey in whose last three bursts it made an ordering at all,
replays of those bursts hit 38 times in 85 with it, and 39 in 88 without. On 18 of Kestrel's it made one ordering in all.

### Stopping the clocks

A replica's root depends only on the last time that its timer found the old root unhealthy. So we ran each replica's clock fast just where it had last changed its root, and then nearly stopped it. The roots ended as recorded in 7 replays of 13, and 3 of the 13 hit.
An earlier version, with the standing ordering too, hit 4 times in 9. Plain replay hit 6 times in 16.

It cannot work, for a reason that we saw too late. Faucet proves its links with LLDP probes, which a timer sends, so at least one replica's timers must run. That replica then notices outages by chance, just as before.
The timer that sends the probes and the one that checks the root are in one process, and from outside they cannot be told apart.

### What is left

These failures toss a coin: Faucet draws each period of that timer from `random.random()`. We know of no way to bring 85% of them back from outside. A result can still be dependable if its replicas are set apart by a restart or a long outage,
as in [the scenario that was written by hand](../docs/case-studies/two-roots.jsonl). The search does not look for such a way on purpose. A first step would be to keep the burst before each replica's last change of state in its first guesses.
