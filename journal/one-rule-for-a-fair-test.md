# One rule for a fair test

At 8211b88c, plain use gave certified results that failed the correct build in five ways. The fuzzer knew what a correct controller can survive. The search had weaker rules of its own, one for each invariant and each kind of edit.

## The options

| Option | Why not, or why |
|---|---|
| A rule in each pass of the search | That is what had failed. There are some thirty passes and stronger faults, and two fair edits can add up to an unfair one |
| Judge the scenario before it runs | It cannot see that a hold has caught a handshake, that a line which waits for an event went in early, or that a switch connected late |
| Make the player wait until a move is safe | A result would then have delays that it does not state, and its export would not be the same run |
| Replay each result on a correct build | Users have none |
| **Measure each failing replay from its records** | Chosen. It knows neither the edit nor the invariant |

`trace/scenarios/fairness.py` has the rules, and the fuzzer uses them. `replay/demands.py` measures a run by them. A person's scenario may break a rule, so each demand has a share, and a replay may go as far as its recording did in that very demand. The measure alone would make the search guess waits again, so plans also keep the recorded calm before a move (`replay/derive/fair.py`).

This replaced the check of racing moves, the check of a run's last state, and the condition that the harm be a lost frame. The mark on a witness that its move was unheard stays. It is an observation, and also sees an election that no input caused.

## Is it the fuzzer's rule?

Of 33 fuzzed failures of Kestrel, Heron, Plover and Osprey on seeds 840001 to 840016, with 10,091 inputs, 31 made no demand that a replay would be refused for. The other two each have one pair of moves between which the fuzzer had given up waiting for an answer. Their replays may do that too. The measure takes about 0.6 µs for each record, and only a failing replay is measured.

## A wrong guess

The first form gave a brief fault one limit, a third of `grace`. But the fuzzer now and then leaves one in force for 1.5 times `grace`, and some stronger faults wait until the controller has noticed. So the lower limit holds only for a violation that comes while the fault is in force. Once it has ended, the controller must recover.

Refusing alone also made results worse. Kestrel's `tenth-move` went from 10 events to 20 and 41, since its old results had moves that raced, and the search had to find an ordering for each pair. A plan now parts such moves itself. And the measure refused stronger faults on Plover and Osprey. Two of those were unfair, and were changed. The third resets a call to the store soon after a move, which does no more than a `drop` of the fuzzer's, so the rule was too strict.

## Before and after

The toys are `python -m bench.fair_hits --seeds 9002`: six bugs under seven kinds of invariant, with one core and 120 s for each search. The samples are 11 fuzzed failures of Kestrel, Heron, Plover and Osprey, with one core and 150 s each. They were audited by ten replays with idle time skipped. Other work loaded the machine throughout, so replays are counted, and not seconds.

| | 8211b88c | Now |
|---|---|---|
| Toys: hits that fail the correct build | 54 of 166 | 0 of 205 |
| Toys: good results | 15 of 38 | 36 of 38 |
| Samples: hits that fail the correct build | not measured | 0 of 40 |
| Samples: certified with a dozen events at most | 11 of 11 | 11 of 11 |
| Samples: back in nine of ten replays | 11 of 11 | 8 of 8 that could be judged |
| Samples: replays of all searches | 451 | 434 |

The two other toys had no result in time. Their bug comes in every second life, and their invariant takes all of `grace` in each round. Of the 15 replays that audited Osprey's three results, 5 hit, none missed, and 10 were inconclusive while the machine was overloaded. The samples' figures are no blind test, since the changes above were made for some of those very failures, and were measured as they were made. Gannet, Tern, the gRPC samples, Faucet, OVN and 400 switches were not measured.
