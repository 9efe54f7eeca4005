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
