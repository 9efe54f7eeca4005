# An hour of each fabric, and what its failures were

## The problem

No shipped fabric had been fuzzed for more than 21 minutes, and the samples for gRPC for four. Three failures had no explanation, and only two real bugs had a result within ten minutes.

## The hours

Each run was `winnow fuzz TARGET --seconds 150` on one core, with a new seed from 71000 up. Routers took `leaf-spine:4`, `ring:4` and `leaf-spine:6` in turn, and the two samples `leaf-spine:8`, with their bugs off. Searches and tests often shared those cores, so the minutes of CPU are fewer than those by the clock.
The first runs were at e5950e67. The later ones were at 721868f1, where routers also got `--weight link-lossy=3 --weight link-silent=1`. IS-IS lost the second weight again once it had failed seven times for that.

| Fabric | Minutes | Of CPU | At 721868f1 | Runs | Inputs | Failures |
|---|---|---|---|---|---|---|
| FRR, unnumbered BGP | 61 | 45 | 37 | 25 | 41,008 | 0 |
| FRR, OSPF | 62 | 47 | 38 | 25 | 47,050 | 0 |
| FRR, IS-IS | 61 | 40 | 35 | 31 | 32,176 | 10 |
| FRR, EVPN | 61 | 46 | 36 | 25 | 36,693 | 0 |
| BIRD, OSPF | 61 | 43 | 36 | 29 | 92,926 | 10 |
| Petrel, on P4Runtime | 61 | 47 | 34 | 26 | 55,731 | 1 |
| Fulmar, on gNMI | 62 | 46 | 38 | 26 | 70,184 | 0 |

No run ended without a verdict. **One failure was Winnow's.**

| Failures | Whose | How we know |
|---|---|---|
| Petrel, once: a host's move was never learned | Winnow's | After a move and a dropped message between replicas, the fuzzer waits for half of `grace`, so that the news can spread. A hold stayed in force for all that time, on the announcement and on the heartbeats. The election that followed lost the announcement. The fuzzer now releases its holds first, and the later runs were clean |
| IS-IS, three times: zebra's "assertion (dest) failed" | FRR 8.4.4's | It aborts by itself. FRR's pull request 14142 fixes an assertion in that function, which was met in 8.4.4 when a connected route came and went quickly. In our result, a host's route does that while zebra is paused |
| IS-IS, seven times: a route over a link that is silent in one direction | FRR's | The deaf router gives its neighbour up, and its Hellos say "Down", as their bytes show. The other still lists it as Up in `vtysh`, and routes by it. In the version of `isis_adj_process_threeway` that we read, such a Hello changes only the three-way state, and never the adjacency's |
| BIRD, each of its failures: a black hole or a loop | BIRD 2.0.12's | In each, a router on the packet's path logs "Cannot find next hop for LSA" after the last flaps, and its routes stay wrong. Two flaps bring it back, if the second comes just after the router has renewed its LSA. We take it that the next renewal, five seconds later, then equals that one, and so starts no computation |

None of these was tried without Winnow, or on a build that has a fix.

## The three that had no explanation

Their traces had not been kept, so none of these is proof.

| Failure | What we found |
|---|---|
| One of BIRD's seven lacked its usual complaint | Every failure of this hour had it. The odd one did not come again |
| A missing route with OSPFv3 | It did not come again in four runs of 30 s, and stays unexplained |
| A public lab with LDP had a black hole | This machine's kernel cannot switch labels, so a core that relies on them loses its packets here, and Winnow blamed the routers. That may be the cause, and was a false alarm either way. Routers that speak LDP on such a kernel now get no verdict on a failure. Labels from BGP or segment routing are not noticed |

## Real bugs, minimized

`winnow minimize --max-seconds 600` with three or four jobs, once each, on three or four cores that each ran a fuzzer too. The audit is 20 replays in real time, of which inconclusive ones were replaced. No build with a fix was at hand, so that part of a *good* result was not tried.

| Bug | Found by | Inputs | Certified after | Audit |
|---|---|---|---|---|
| IS-IS routes over a one-way link | the fuzzer | 269 to 1 | 6.1 minutes | 20 of 20 |
| zebra, restarted alone, lacks routes | the fuzzer | 46 to 2 | 9.0; with 6 inputs, 5.0 | 20 of 20, after 7 inconclusive |
| FRR's report 22623, of graceful restart | a scenario | 3, and no fewer | 0.8 | 20 of 20, after 2 inconclusive |
| BIRD's next hop | a scenario, written from the fuzzer's failures | 4, played up to 18 times | 5.9 | 18 of 20. The others had the loop at the link's other end |
| zebra's abort | the fuzzer | 521 to 6 | within 10 | **12 of 20** |
| BIRD's next hop | the fuzzer | 541 to 46 | **never** | |
| The same | the fuzzer | 379 | **no hit** in 67 replays, and stopped at 4 minutes | |

So five bugs have a certified result within ten minutes, and four of those are good, where the aim was five.
zebra's abort came back in 113 of 116 replays that skipped time, so the search saw no reason to repeat it. BIRD's depends on the phases of three timers, which every cut of a long trace shifts.
A replay in real time keeps one of the search's jobs while it sleeps, and takes 40 to 170 s with these timers. That, and not the shrinking, is most of each search.

## The labs of the independent check

`winnow check` passes its unnumbered BGP, OSPF, both cases of EVPN and the graceful restart with `hitless`, as they are. The last took 165 s on shared cores, with BFD and a `grace` of 400 s. It finds the invariant that is always false.
The manager beside routers, and the lab with named nodes, now run, and rightly have a black hole, since their BIRD has no protocol. The Compose stack is imported with its replicas, networks and `net_admin`. It and the image that changes its user were not run again, for lack of their images.
