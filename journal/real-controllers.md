# What real controllers needed that the sample did not

Faucet, Open vSwitch's test controller and a learning switch on os-ken all passed `winnow check` at the first try, and the
switches refused none of their messages. What went wrong was subtler. Figures are from 32 cores at a load of 45 to 100,
unless they say otherwise.

## Which clock is the fast one

Faucet gives a link 15 s and a root 30 s, so it runs under libfaketime at 10x. Either all of Winnow follows that clock, or
only the switches do. The first would make a trace's seconds the controller's, which is tidy. But Winnow's small constants
are about the machine (a wave of messages is 1.5 ms, a freeze is 0.25 s), and would all be ten times too tight. So Winnow's
times stay real, and `replay --speed 1` stretches a result instead. Only that one was built.

libfaketime 0.9.10 had three surprises. It leaves two files in `/dev/shm` for each killed process, so the keeper removes
them. Each process starts its fast clock afresh, so a restarted replica would go back in time; it is now given the lead that
the others have built. And Python's `threading.Event().wait(2)` never returned under it, which the guide says.

## A start that seems to be over

Faucet programs its switches, falls silent, and only a second later, once LLDP has proved the links, programs the stack.
Until then every frame goes to the controller, so every invariant holds, and the first settle ended 0.2 s after the
connections. In a long recording that does not matter. In a replay of three inputs, all three met a stack that was half set
up, and hit or missed by chance: one search spent 429 replays, mostly on a lead of 3 inputs, and could certify only 14.
`warmup` cures that, and `winnow check` notices flow-mods that come after the first settle and suggests a value.

## A frame that goes hop by hop

A reactive controller passes a frame on by packet-out, gets it back from the next switch, and so on. The gate waited for the
first packet-in of that wave and went on, so on a busy machine the next input came in mid-way. One trace of
`ovs-testcontroller` replayed in 17 of 20 tries. Its log showed a second fault: the packet-in that an input causes at once
was taken for a later one from that switch, and held for 44 ms. With the gate waiting for a cascade that had ended in the
recording, and such reflexes kept out of races, it replayed in 20 of 20. The two were not measured apart.

## One frame, several packet-ins

The dead-root trace replayed in 10 of 10 tries, but its three needed inputs in only two of three, and three searches that
were stopped after 4 to 15 minutes had certified 8, 9 and 16 inputs. The traffic was lost every time. But a leaf and a spine each report the
same frame, on their own connections, and if Faucet reads the spine's first, the spine learns nothing and goes on sending
frames to the controller, which is no blackhole. Delivery was in the same order every time; the order of reading was not.
The gate now hands such packet-ins over one by one, in the order in which the recording answered them. A scenario of 3 inputs
that failed in 6 of 8 recordings then replayed in 12 of 12, at a load of 20. This is not counted as an ordering, on purpose: the search would find that
the bug often comes back without it, and drop it. It helps only where the recording shows both answers; in the dead-root trace it does
not, so that result came back in 15 of 20, and in 20 of 20 only once it had been minimized again.

## A timer that can be seen

Faucet's crash comes when a flow expires, and the timeout is jittered differently in each process. A replay waited at its
end for as long as the recording had, which could be too short, so the search kept two inputs whose only use was to pass time
(5 inputs, 237 replays and still going). Now a flow that timed out just before the violation gives a replay twice its
lifetime: 3 inputs in 121 replays. The whole trace went from 9 to 10 of 10, which is too few to call a gain.

## Storms

On a ring, one broadcast kept a learning switch flooding for ever, with "no violation" after 44,575 events; on `mesh:4` the run
was stopped at a million. The `loop` invariant reads tables, and this loop is in the controller. It is now cut after 32
rounds, with a warning (795 events). It was not made a violation, since the invariants' meaning is fixed.

## Wrong guesses

- Two runs of 200,000 events did not find the `use_idle_timeout` crash, and shorter timeouts and more hosts did not help. The
  switches reported *hard* timeouts: a stack ignores that setting. With trunks in place of a stack, the fuzzer found it in 53 s.
- The fuzzer's first two "crashes" by SIGHUP were ours. A replica was started and paused before `nohup` had run, and then told
  to reload. `{pid}` now names a replica only once it listens.
- The first findings with moves all ended in two quick moves, so we took them for the fuzzer being unfair. Minimization showed
  that one move on a quiet network is enough. See [the case study](an-hour-of-faucet.md).

## What is still weak

Three Faucets that write to the same switches race on every event, and the gate keeps only the order of the first message of each type.
Of seven such traces, with about nine minutes and 4 to 7 replays at a time each, three shrank to a dozen inputs or fewer. Two had leads of 5 and 9
inputs that came back too seldom, and ended at 59 and 56. One did not get under 132, and one never replayed.
