# An independent check of a lab, fixes and a night's entries at 721868f1

The check began at 721868f1, and followed the main branch to 1862860b. Its lab, its controller and its false fixes were written from the manual, before any source was read. It ran on two cores of a busy machine, and each case once, so the times are rough. The fixes below were written by the check itself, and nobody else has checked them.

## Wrong answers

| Case | What Winnow said | Now |
|---|---|---|
| A controller damps a flapping link for ever. The "fix" holds only for its first 20 s, like a hold-down after a start | **Fixed,** and that the build had survived 7,500 s. No variation waited *before* the first input | Still there |
| A lab's host has `ip route add blackhole` for another host's subnet | **No violation** | A blackhole |
| A lab's host removes its only route, sets its link down, or has a firewall that drops everything | **No violation.** Nothing of a host runs | Listed |
| A scenario with no inputs, on a lab that forwards over its ISPs after 10 s, and drops half the flows once iBGP is up at 13 s | **No violation.** `check`, a scenario with one input, and `warmup = 20` each found it | Listed |
| A night with three bugs. Two end in a group with no live bucket: the damping, and a port's state that is stale after a reboot | **One entry** for both. Its five results were of the first. 11 of its 74 failures came with only the second bug on, and not with only the first. 67 were never examined | Listed. The check of the first one's fix split off 15, as many as separate replays had shown to have the second bug. It took 12 minutes on two workers |

**The later start.** It waits as long as the long ending, 30 times `grace`. As an ordinary variation it would cost four replays, two on each build. It only searches, so like the many delays it is replayed on the old build only if the new one goes wrong. That costs one replay for a dependable result. A hold-down that is longer still passes.

## The lab

Four FRR routers: two buildings in one AS with two cables between them, and two ISPs. `allowas-in` is missing, so the buildings lose each other once both cables are down.

`init` worked as written, `check` took 13 s, and `fuzz` 12 s. `minimize` had the one input after 16 s, and certified it after 818 s.

- **Certifying took 13 minutes, and did not say why.** A real-time replay took 165 s, since `grace` was 139 s. Eight of them did not count, as Winnow had stood still for 0.3 or 0.4 s while the check ran other work on the same cores. The progress line now says how many did not count, and why. The rule itself is unchanged, though so short a stall can hardly cause a loss of 139 s.
- **The result read as a false alarm.** It said "link 1-2 (north to south) goes down", and the lab survives the loss of one cable. It took a stepped replay to see that the input takes both. A result now says so, and so does the reference.
- `never` cannot be listed under `invariants`, though the manual read as if it must be. That is reworded.
- Of 29 ways to save the lab's file, 21 gave the same target, 2 changed only its name on purpose, and 6 were rightly refused. An empty file is told that it has no `services`, as if it were for Compose. Configuration files with CRLF worked.

With `allowas-in`, the lab passed 129 inputs, with lossy and silent links among them. A host's wrong gateway, wrong mask, narrow route and duplicate address each gave a blackhole, and tc's `tbf` passed. This kernel has no `netem`.

## What held

- **Fixes.** The true fix was fixed in 69 s. Of 16 false ones, the 15 others were refused: 4 as still there, and 11 as inconclusive. They healed only even switches, only once, under some hash seeds or in most starts; let their entries expire after 1 or 20 s, deleted them, or blinked; added a dropping bucket of weight 1 in 1,001, or a meter that the switch refuses; sent everything to the controller; or hung, exited, hung up, or aborted 10 s later.
- **Select groups.** A stale or rare bad bucket was a blackhole, and one of weight 0 was not. The correct controller passed 912 inputs on three seeds.
- **Supervised exits.** An exception and a segfault were crashes, even with their statuses under `restart_statuses`. A listed status passed with a warning, and another gave no verdict. A child that sent itself SIGKILL passed with no warning, which the known issues allow for.
- **Python's segfaults.** Two in one C function, from different Python functions, were told apart. Their descriptions are the same, though.
- **Logs.** A forbidden line that went to a log server by TCP, on two ports, gave no verdict. One that went to syslog by UDP passed, as the known issues say.
- **TLS.** A server that takes no signature that its client can make failed, and one that does passed.
- **P4.** A mapping with its tables swapped, or with one left out, gave no verdict.
- **Evidence.** The API gave a crash's core and packets, and refused a caller with no token.
- **Installs.** From a wheel and from a git URL, outside the checkout, each of the README's commands for its main job gave the status that it should. `minimize` took 19 and 23 s.

Hosts on a target's own data plane, and the speed of replays, were not tried.
