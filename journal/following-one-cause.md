# Following one cause

**The problem.** A replay counted as a hit if any of its witnesses matched any recorded one. A Faucet failure had two witnesses with
two causes. The search dropped the trigger of the first, certified the second, and `winnow fixed` then rejected the correct upstream fix.
The opposite error was there too: on another controller, five of ten misses were the same bug showing on another path.

| Option | Why not |
|---|---|
| All recorded witnesses must come back | A result would keep the triggers of both causes, and a smaller topology has fewer witnesses |
| The first witness, by kind and place alone | One withdrawn route has a witness at each switch where a frame ends, and which is the commonest changes with the path |
| The first witness, with the loose rules that there were | They accept any place after the same burst, so a second cause of the same kind still passes |
| Compare each hit with the lead's own witness | The witness could drift, one small step in each round |
| **Match each seen witness to the recorded one that it is most like** | Chosen |

The other recorded witnesses thus serve as counterexamples. The loose rules can stay loose, and be loosened, since they only decide where no other
cause fits as well. Two were loosened. A stale route to a host ends at an empty port, at another host or back at the ingress port, as the path has it, so
those are one manner. And if only one addressee suffers, the place is an accident even where an input of the burst named that switch: on 16 switches
a fuzzer's burst names most of them.

**Renaming needs no table.** A witness notes the number of the input that failed its link or switch. An input keeps its number when the search
rewrites it, so the witness follows.

**Left as a miss:** a frame that runs into another dead link of the same burst. It may be the same bug, but its trigger is another input, and on the
sample controller three different bugs end that way.
