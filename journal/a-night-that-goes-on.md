# A night that goes on

**The problem.** A night was 500 runs, each of which stopped at its first violation. It was over after 189 s, and the rest of the workers' time went to
minimizing the same few bugs. [The fuzzer's entry](a-fuzzer-that-learns.md#the-figures) has the figures for the whole.

## Who keeps it going

| Option | For | Against |
|---|---|---|
| The command submits run after run | no new state in the farm | the night dies with a laptop's lid, and no page can show it |
| A log of its own in the ledger | clean | every coordinator must poll it, and it needs its own status, cancelling and pages |
| **A job that nobody owns, tended by its home coordinator** | status, cancelling and replication are there already; a successor needs only the record | a fourth kind of job |

One job for each run would be 300,000 jobs a night on 600 workers. So a campaign is a shift of many runs, and shifts grow longer as the night goes on. A lesson of
2,200 situations takes a coordinator 21 ms to book, which is why shifts on 600 workers last two minutes at least. In simulated time, 600 stand-in workers then
fuzzed for 98% of a five-minute night's fuzzing time. That has not been tried on 600 real ones.

What is learned lives in one blob (300 kB for Kestrel), and the job's record names it together with the ledger version up to which it is complete. So each lesson is booked once,
whichever coordinators die. A shift gets the book when it is dispatched, and not when it is created, since it may wait for minutes.

## Steering

"Recover and go on" was not built. After a violation the network is in a state that the next violation could not be told from, and a cold start costs a second.

A trigger is avoided by leaving out the input that would complete it. The danger is a trigger that is too general: "reboot a switch, fail a link" may fail one time in a
hundred, and hide every other bug behind those inputs. A fixed share of runs that ignore it is too many for one bug and too few for the next. So the share follows the harm: it
halves with each return. Muted bugs need no rule of their own.

Three things went wrong in the first nights on Kestrel:

- **Waiting for the result is too late.** On one core a search takes one to seven minutes, and some certify nothing. One crash had come 17 times before its first search ended. Runs now
  steer round a search's smallest hit as soon as there is one. That needs no proof, since it only chooses inputs.
- **A result keeps its trace's accidents.** Ten moves had happened to come in pairs, and only runs with the same pairs were steered. Five or more inputs of one kind are now taken for a count.
- **A drop may be laid anywhere in its burst,** so one bug had a cause for each place. Traps are now unordered within a burst.

## Duplicates

The probe that ordered a flood now also settles one. It needed a stronger second half: a duplicate must *not* fail without the cause, so the trace's last burst and its other
suspects are replayed less one input of the match, and less all that could stand in for it. An inconclusive replay does not count.

We guessed that a match would often miss for lack of its scenery, such as a host that had moved long before, and replayed it with that first. It was worse. Of five
failures that the probe then did not settle, the bare match was exactly the later result in all five, and the scenery had added moves to three. It is now the second try.
Earlier link failures were part of the scenery too, until a test showed that this settles a bug that needs one more fault as a duplicate.

Two searches of one group at once were mostly two searches of its commonest bug (in three groups of five), so a group's first search now runs alone.

## A night on one machine is short of cores for settling

The first whole nights on eight cores fuzzed for a fifth of their time, and were mostly idle: the load was 2.3. After 1.7 core-hours, 58 of Kestrel's 70 failures were still waiting, and 64 of Heron's 84.

| What we saw | Change |
|---|---|
| A search had a core to itself, and used a quarter of it. One took over ten minutes | It has up to three replays at once, and three probes share a core. A search then took 25 to 200 s. 4% of the probes' replays were short of CPU, and were discarded |
| The shortest queue went first, so a group with 35 failures was never probed, and never steered round | Probes go first, and then the group whose searches have had the least time |
| Failures that ended like a known bug, but that no probe could settle, were searched for 30 to 270 s each. On Kestrel, every one that we could name was that bug | They get a twentieth of the time of fuzzing, and the end of the night. So do crashes with a known error |
| On Osprey, five long searches kept every other group waiting for half an hour | A search gives way after two minutes, and later after half the time that it has had |
| One crash that steering could not avoid piled up, and that stopped all fuzzing | A group counts towards the pile only up to the number of cores |

Counting a search as a third of a core would have wasted fewer replays. But its result would have come no sooner, and until it comes, its bug keeps coming too.

Hardly any of this is in the farm, whose scheduler already divides the workers among groups, and whose workers make one replay at a time.

## What a duplicate does not prove

A second bug with the very same violation, whose inputs lie outside the last burst and the ten likeliest suspects, is missed in that trace.
The trace is kept.
