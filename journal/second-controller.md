# What a second controller showed

**The problem.** Every figure so far came from Kestrel, and the replayer and the search were tuned
on it. Users will bring other controllers. So an independent check wrote one, Heron, from the file
formats alone and before reading Winnow's code: no leader, binary gossip, a thread for each
connection, debounces of 40 to 150 ms. Its nine bugs went through the command line, buried in 20 to
1,000 inputs of noise on 6 to 400 switches (`python -m bench.second_controller`).

## What held

With no change to Winnow, on `leaf-spine:16` with 100 inputs of noise, all nine bugs were certified
with no needless input, in 35 to 95 replays. Whole traces reproduced in 26 of 27 replays (the miss
was the flaky bug), results in 45 of 45, and none with its bug off. Eight fuzz seeds with no bug on
were clean. Some 70 odd or wrong target, topology and scenario files brought no traceback and no hang.

## What broke

Each was an assumption that is true of Kestrel, and that nobody had noticed making.

| Assumed | What happened | Before | After |
|---|---|---|---|
| Heartbeats come from one timer | Three timers together keep no beat, so heartbeats were raced and held like work. Now a beat on one channel counts | a replay took up to 1.4 times its recording (1.8 on a loaded machine) | 1.0 to 1.2, on other topologies |
| A controller has a few threads | One look at 1,200 outlasted a 10 ms tick, and the idle clock ran at 2% of real time. Now a crowd is looked at in full only when it was sent something | 2.2 s a settle early in a run at 400 switches | 0.6 s |
| Most inputs bring work | In a large network few links carry a route. With no pause seen, the batching delay fell to 4 ms, and settles ended inside a 150 ms debounce. Now such inputs hardly count, and pauses before writes are judged by themselves | delay 4 ms | 63 ms of the idle clock; Kestrel's stays at 17 |
| Two backups are alike | With shares of the switches they are not, and "backup" named the wrong one, or both ends of a message | export fired in 0 of 15 runs | 15 of 15 |
| Only a fault changes the master | A reboot changes who has the most switches | 173 of some 200 replays inconclusive | 0 of 70 |
| A state change is one moment | Every replica logs it, and the race was with the master's | export fired in 9 of 15 runs | 26 of 30 |
| A violation is there when the last settle begins | A timer fired during that settle, and replays ended too soon | 1 of 3 whole replays | 4 of 4 |
| A settle takes as long in the next run | An export's last wait left out what the timer had run during a loaded replay's slow settles | export fired in 0 of 10 runs | 10 of 10 |
| Filler takes as long as it did in the recording | A lead keeps just enough filler for its timer, so a gap of the recorded length is just too short. Now it is twice that, and is shortened later | one trace still at 12 inputs after 360 replays, another at 2 after 330 | 2 inputs after 39 and 30 |
| An input that cannot go is a cause | Later inputs only kept the replay going until a timer fired. Now each check is also tried with time at the end | a fuzzed trace ended at 30 inputs; at 6 with the two fixes above | 2 |

The right delay has a price: the 400-switch run that took 18 s with settles that ended early took 95 s
on a loaded machine.

One more was found by reading: any line with "error" or "default" in it near the end of a log named
the crash, so a crash could have passed for another once its noise was pruned.

## What is still weak

- A fuzzed crash that needed a reboot within a millisecond of a 120 ms timer, inside one replica,
  came back in none of 11 whole replays. Nothing on any channel marks that moment.
- `early-move` races a state change inside the master, which no gate can hold. Two of its last six
  results fired in only 3 of 5 exports, about as often as the scenario that found them.
- The flaky bug once kept 17 orderings where 2 will do, after 319 replays.
- A timer bug is slow to minimize, since each replay sits out its timer: 2 to 4 minutes at 4 replays
  at a time.
- A debounce of more than 0.12 s is learned only once it delays a repair. `quiet` under `[check]` says it
  outright.

## A wrong guess

A blackhole "before any input" at 400 switches looked like a fault of the new idle probe. It went
away once Heron no longer let the late thread of a closed connection displace the new one.
