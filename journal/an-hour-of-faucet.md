# An hour of fuzzing Faucet 1.10.12

Four workers of a local farm fuzzed unmodified Faucet for 64 minutes, on `leaf-spine:6` and `leaf-spine:8`, with its clock running ten times as fast as a real one.
The machine was shared, with a load of 20 to 100 on 32 cores.

<!-- not run: it needs a farm, and an hour -->
```sh
winnow campaign targets/faucet -t leaf-spine:6 --events 100000 --count 65 --weight host-move=0
winnow campaign targets/faucet -t leaf-spine:6 --events 100000 --count 36
winnow campaign targets/faucet/three-replicas.toml -t leaf-spine:6 --events 300000 --count 32
```

| Target | Runs | Events | Violations |
|---|---|---|---|
| one replica, hosts that stay | 65 | 6.7 million | 1, which was Winnow's own fault |
| one replica, hosts that move | 36 | 1.5 million | 29 |
| three equal replicas | 32 | 8.0 million | 12 |

The 42 violations were sorted by their symptoms, and some of each kind were minimized with `winnow minimize`, most of them on
separate VMs. The traces were recorded before the target file had its `warmup`, a wait for Faucet to set the network up, and were minimized with that added.

| | What happens | Runs | Fewest inputs certified | Whose | Scenario |
|---|---|---|---|---|---|
| 1 | after a move, the old leaf keeps its entry | 27, with the next | 3 of 40 | a limit of Faucet's design | [move-old-leaf](../docs/case-studies/move-old-leaf.jsonl) |
| 2 | after a move, the root points at the old leaf | | 3 of 54 | a bug in Faucet | [move-root-looks-back](../docs/case-studies/move-root-looks-back.jsonl) |
| 3 | a leaf that is cut off drops local traffic | 1 | 3 of 69 | a limit of its design | [lone-leaf](../docs/case-studies/lone-leaf.jsonl) |
| 4 | after two spines reboot in turn, no leaf finds the root | 2 | 7 of 220 | a bug in Faucet | [stale-graph](../docs/case-studies/stale-graph.jsonl) |
| 5 | a replica wipes a switch, and dies | 3 | 3 of 72 | a limit of its design | [wiped-tables](../docs/case-studies/wiped-tables.jsonl) |
| 6 | replicas choose different roots, and make a loop | 8 | 11 of 62 | a bug in Faucet | [two-roots](../docs/case-studies/two-roots.jsonl) |
| 7 | a reload kills a replica that is starting | 1 | not minimized | Winnow's own, and mended | |

Scenarios 3 and 4 are for `leaf-spine:8`, the others for `leaf-spine:6`; 5 and 6 need `three-replicas.toml`. Those for 2, 4 and 6 were
written by hand from what minimization had shown. The rest are exports of Winnow's results, and may pass now and then, because they depend on a race. Each of 1 to
6 also came back in real time, so none of them is an effect of the fast clock. None has been reported upstream.

Three of the six look like limits of the design, which a user should know of and a maintainer may well keep: 1 and 3 follow from flooding by
way of the root, and 5 from programming each switch from scratch. The other three (2, 4 and 6) look like bugs that nobody has reported.
[Each of those is written up](../targets/faucet/upstream-reports.md) so that it can be filed.

## 1 and 2: a host moves

A host that moves announces itself with one broadcast. On a stack with two spines, Faucet floods by way of the root, and a leaf
does not learn from a broadcast that comes down from there. So **the old leaf never hears of the move**, and its own hosts send to an
empty port until the moved host sends them something. That is a choice in Faucet's code, but it loses traffic.
Eleven of the failures after a move shrank to a dozen inputs or fewer, and nine of those had this cause.

The other two of those failures went by way of the stack's root, where there is a plain bug. The root does
report the broadcast, and Faucet asks which leaf has that host on an edge port. Now two
have, and `_non_stack_learned` takes the first in a set. If that is the old one, **the root goes on sending there**:

```text
Inputs (3 of 54, on 6 switches):
      34  host h4 sends a frame to h2
      42  host h2 sends a frame to h4
          (the network settles)
      53  host h4 moves to port 3:4

Violation:
  blackhole after input 53: A frame from h2 to h4 leaves by port 6:3, where no host is.
  path: 4:3 > 1:2 > 6:1
```

A move from switch 6 to 3 failed in 9 of 9 runs. The other way, the set's order happens to be right, and yet 3 of 12 runs failed:
Faucet had read the root's packet-in before the new leaf's. With the leaf's held for 50 ms, 6 of 6 failed.

## 3: a leaf on its own

With both its uplinks down, a leaf has no way to the root. All flooding goes through the root, so a frame for a host on the same
leaf is dropped, unless that host has been learned already.

## 4: two spines reboot in turn

Each switch has its own copy of the stack's graph, and Faucet updates only the copies of switches that are running. Let the root be
down long enough to lose its links, and the other spine be down just while they return. That spine's copy then lacks them for good,
and so has no path to the root. The leaves compare their neighbours by the length of that path, and an empty path is the shortest of
all. They end with no port towards the root, and drop every flood, although the root and its links are up.

The scenario failed in 6 of 6 runs, and in 0 of 3 once Faucet was patched to update every copy. Of the two fuzzing runs that met this bug, one
had three replicas; it has the same inputs at its end and the same symptom, but could not be shrunk in seven minutes.

## 5: a replica wipes a switch, and dies

```text
Inputs (3 of 72, on 6 switches):
      64  replica 1 is killed
      68  replica 1 starts
      71  replica 1 is killed

Order and timing:
  - replica 1 starts only after 0.34 s
  - replica 1 is killed just after the next MULTIPART_REQUEST to switch 4

Violation:
  blackhole after input 71: A frame from h1 to h3 matches no entry at switch 3.
```

A replica deletes all of a switch's flows when it connects, and installs its own a moment later. If it dies or hangs in between, the
tables stay empty. The two healthy replicas never read them back, so one failure takes a switch out.

## 6: two roots

Replicas share nothing, and each keeps its root for as long as that is healthy. Let the first spine fail and return while one replica
is down. The others have moved to the second spine, and the one that restarts picks the first. As soon as one switch is programmed
by one side and the rest by the other, the flood rules form a loop. The scenario did so in 3 of 3 runs.

In all seven runs with a loop, the replicas' logs ended with different roots. So did those of an eighth, with a blackhole. That one
never replayed (0 of 8), so it is counted here on that evidence alone.

## 7: a fault of Winnow's own

The fuzzer started a replica, paused it before it had run at all, and had it reload. SIGHUP then killed it, as it would any program
that has no handler yet. Winnow now waits until a replica listens before it runs a command that uses `{pid}`. That was mended nine minutes into the hour, and the remaining 55 minutes
had no such crash.

## A second hour

We fuzzed the same release again, with the fuzzer that [goes on past known bugs](../docs/nights.md), on four cores of a VM for each target. Each command was stopped after 26 minutes, and
carried on from its folder for 34 more with a newer Winnow.

<!-- not run: it installs Faucet, and takes an hour -->
```sh
winnow fuzz targets/faucet -t leaf-spine:8 --keep-going -j4 --seconds 3600 -o one
winnow fuzz targets/faucet/three-replicas.toml -t leaf-spine:6 --keep-going -j4 --seconds 3600 -o three
```

| Target | Runs | Faults and recoveries | Failures | Certified | Duplicates | Still being minimized at the end |
|---|---|---|---|---|---|---|
| one replica | 175 | 23,712 | 65 | 11, of 3 to 5 inputs | 18 | 36 |
| three equal replicas | 104 | 11,951 | 22 | 2, of 3 inputs | 1 | 19 |

**No new bug is certain.** Eight of the minimized failures are of stale entries after a move (1 and 2 above), three are the leaf on its own (3), and two are the wiped tables (5).
What is new:

- **A stale entry does more than lose frames.** If another host has since moved to the old port, a frame for the first is handed to that host (one run), or, if that host
  sent it, is dropped as going back the way it came (17 runs).
- **A leaf can drop its floods with every link and switch up, on one replica** (two runs). One shrank from 145 inputs to 8, and was not yet certified after 20 minutes. In it Faucet
  restarts, the root goes down, and the other spine's channel drops and returns before the root does. That looks like another way to the stale graph (4), but we have not shown it.
  The other never came back in 90 replays.
- **Three replicas are harder to minimize than to break.** Eleven loops and eight dropped floods look like case 6, in which the replicas choose different roots, but none was certified within the hour. Three Faucets on a
  fast clock are also short of CPU at times, which moves their roots by itself, so we claim nothing from these.
