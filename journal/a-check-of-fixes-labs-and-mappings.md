# An independent check of faster fixes, labs and P4's mappings

An independent check of 88e647ee9, with toy controllers of its own, written from the manual. `7b136cb1` told a regression from an old bug. The machine was busy, so the times are rough.
The false fixes were written before the check's code was read, and then aimed at it.

## Wrong answers

| Case | What Winnow said | `7b136cb1` | Now |
|---|---|---|---|
| A race that exists only in a controller's first 12 s, with a start of 2 s. The "fix" moves its window from 0-50 ms to 300-360 ms | **Fixed.** The old build's bug survived one undone round, so the delays shared starts, and 301 ms was the fifteenth round of its start | Still there | Still there, since each delay has a fresh start again |
| A wrapper restarts a child that an input has asked to reload: SIGHUP and status 129, SIGUSR2 and 3, or SIGTERM through `sigwait` and 143 | **A crash,** in all three | No violation | Excused |
| A controller audits 80 switches after a link fails, and dies if that takes over 0.6 s. It takes about 2 s | **No result** in 90 s, twice. Slowed replays missed 4 of 4, and those in real time hit 2 of 2 | Certified in 14 s | Only the start is slowed: 4 hits of 4, and certified in 19 s |
| A lab's host whose only route leads elsewhere | **No violation,** since its gateway was guessed | | A blackhole |
| A P4 ACL drops everything. The "fix" only lists that table last | 23 clean replays and no doubt when its 200 s ran out | | Refused, as are other `defaults`, `first` and `cpu_port` |
| A gNMI route has a good and a bad next hop | A blackhole or **no violation,** by the ports' numbers | | [A blackhole](every-way-of-a-hash.md) |

The last needs the search for the worst path that routers have, which asks a kernel for each way. An emulated switch gives one answer for a frame.

To list a P4 program's tables in the program's order, with the ACL last, also passes a network that drops everything. No check can see that, so the manual now says which table goes first.

**The slowing.** One could slow until a replay of all inputs has missed, but a farm's workers would have to share that finding. Nearly all of [the gain](what-a-replay-costs-at-400-switches.md) was in the start (20 s of 20), so only that is slowed now, and not if the recording failed in it. A timeout at the start whose harm shows later can still be missed.
Heron on 400 switches, with a restart of a replica and two replays to a core, took 12.1 to 14.0 s with all slowed, and 12.0 to 15.0 s with only the start (four each, side by side, all without a verdict for that sharing). An earlier try, on a core with other work, was spoilt.

**A miss under load.** A race moved to a window of 20 to 24 ms, with its harm 7 s later, passed all 57 delays on overloaded cores. The check was stopped after 220 of 357 replays, with no hit. On a calmer core both delays in that window hit, with and without a glance. So the load probably blurred them, and each has only one replay. `7b136cb1` was not tried.

## What held

- **Fixes.** A moved race whose crash comes at a random time up to 6 s later was still there. A reload by SIGTERM, or with status 0, passed.
- **A lab.** Three FRR routers with OSPF and iBGP, whose core has no BGP, which shows only once the direct link fails. `init`, `check` and `fuzz` worked as written. The search cut 14 inputs to that link in 46 s, and certified it after 9 minutes, since five replays waited out a `grace` of 139 s, two at a time. Half a fix reproduced, the whole was called fixed in 6 minutes, and the mended lab passed 188 inputs. A BIRD node passed. A wrong gateway, a wrong mask, `no ip forwarding` and a firewall that guards only the direct link were found. Since a host's routes count, one that sets some with `ip` and others with `route` or a script is blamed, with words that say why. No images were tried.
- **P4Runtime.** A controller on plain grpcio passed 598 inputs, and got a certified result once it forgot a rebooted switch. Eight partial or misspelt mappings gave no verdict, and named the part. Two that fit the P4Info but are untrue blamed it, as the manual warns.
- **gNMI.** A manager on pygnmi passed. One that needs `/system` first got no verdict.
- **Debugging.** `--step` with shells and `vtysh`, `--debug` with gdb held at a breakpoint for 8 s, and `--keep` with a core.
- **A wheel** in a new environment wrote eight examples. BIRD's and Kestrel's passed `check`, and gNMI's named the missing extra.

## Where the manual failed

The example of `[p4runtime]` lacked `defaults`, without which a P4Info that names no default action gives no verdict. Nothing said which table goes first, or how equal next hops are judged. A lab's `fuzz` was silent for four minutes after its failure, while it replayed that in real time. At 2872d6ca1 the same seed ended in 25 s.

## Afterwards

**A host's routes.** `route add` is now read too. To run a host's commands in a namespace would read everything, but needs its image, and most labs' hosts only set an address. So Winnow notes the first command that it can neither read nor knows to leave routes alone. If such a host lacks a route, or its gateway does not answer, the failure has no verdict, and names that command. An image's own entry point is still not seen.

**The order of P4's tables.** A P4Info does not tell it. It does tell which tables have priorities, and which can only drop or punt.

| Option | Why not, or why |
|---|---|
| Doubt any frame that two tables would decide differently | That is every frame which a correct ACL drops |
| Sort the tables by their kind, and ignore the target's order | A wildcard table behind an exact one is a common design, and would be blamed |
| **Doubt a filter or a table with priorities that follows a plainer one, once both have entries that decide** | The case above has no verdict. The common design says `on_miss`, and is judged |

An entry that forwards or drops in a table that is called `unrelated` is a doubt as well. Two tables of one kind in the wrong order, or an action that is mapped to the wrong effect, leave no trace in a P4Info, and stay a known issue.
