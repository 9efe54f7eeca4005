# A controller that mends everything, and still has bugs

## The problem

The sample controller has two jobs that pull against each other. With no bug on, it must mend any
overlap of faults within two seconds, so it polls and reconciles. With a bug on, the damage must
still be there two seconds later, and a poll that compares the whole network with the truth would
mend nearly any bug that one can plant.

## Options

Neither of the first two was built; they were ruled out on paper.

- **Switch reconciliation off along with the bug.** Then each bug is really two, and replay never
  has to cope with a controller that keeps polling while it is wrong.
- **Poll more slowly than `grace`.** Then a lost PORT_STATUS is a violation with no bug on.
- **A pipeline, with each poll checking one stage** (chosen). Ports are polled against what was
  reported, and tables against what was planned. Reports become conclusions incrementally, as in
  real controllers, and nothing checks that step. Seven bugs live there, two are crashes, and one
  is a request that is not followed up.

## What had to be added

**Hosts that answer ARP.** A move is announced once, and no port changes state. If the announcement
is dropped, or the new switch is rebooting, nothing at all tells a controller of it. Copying every
delivered frame to the controller would have satisfied the checker and helped no user. So emulated
hosts answer ARP requests, and the controller probes and searches for them.

**A loop needs a hairpin.** Two switches that point at each other do not loop: output to the ingress
port is dropped, which is a blackhole. In a fat tree or a leaf-spine the shortest true cycle has
four switches, and stale shortest-path entries do not reliably form one. So the loop bug is in
handover entries, which use IN_PORT for a good reason.

**A link that is sure to be in use.** The choice among equal paths must differ from run to run, yet
a trigger has to fail a link that carries a route. With a purely random choice, seven routes miss a
given one of four uplinks 13% of the time. So an edge switch spreads its routes evenly, at random:
every uplink is used, and which route takes which still varies.

## What failed

**Retries every 0.3 s.** The fuzzer piled up drops that ate seven tries of one request in a row,
which is more than `grace`. No rate of retries survives any number of drops, but 0.3 s had been
chosen only for fear of a storm when 400 handshakes are slow on one core. Now a request is repeated
after 0.1 s plus 1 ms for each other open request. Seven lost in a row is a test, and the clean
seeds run with the fuzzer's bound on drops lifted.

**Split votes at start-up.** All three replicas are busy with handshakes for longer than the spread
of their first timers, so they all stood at once; the first run at 400 switches lost 0.12 s to it.
Replicas that canvass together now draw lots.

## With no bug on

`python -m bench.clean_seeds`, each time on fresh seeds, on a shared machine of 32 cores:

| Build | Seeds clean | Inputs | Load |
|---|---|---|---|
| first | 24 of 24 (2 at full size) | 14,444 | 16 |
| quicker retries | 100 of 100 (10 at full size) | 59,577 | 55 |
| the same, all on one core | 8 of 8 (4 at full size) | 5,506 | 53 |
| any number of drops | 100 of 100 (10 at full size) | 75,739 | 63 |
| final, any number of drops | 100 of 100 (10 at full size) | 75,093 | 53 |
