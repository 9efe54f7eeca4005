# The pages of a bug

**The problem.** A developer should understand a bug in a minute. But a minimal trace of three inputs on 400 switches still has
16,000 events, coordinators must not parse traces, and every word in one may come from a hostile controller.

## What the diagram shows

This is of the first diagram. [The page that says why it fails](../why-it-fails.md) tells how it was redrawn.

A lane for each of 400 switches, or a row for each message, cannot be read. The diagram has lanes for the replicas, for up to four
switches that the inputs or the witness name, and one for all the others. It leaves out what the replayer has learned to be chatter, and draws
a wave of like messages as one row. That gives some 25 rows for a race of three inputs. Time is in order and not to scale: the
events that matter are a millisecond apart, and the violation is judged two seconds later.

Looking at the first pictures showed what no test had:

- Every diagram ended in "connection closes x1200", which was the testbed being torn down.
- A host's move seemed to cause an update out of nothing. Its PACKET_IN was hidden, because the controller's probes make that type
  periodic. A message that an input caused is now always shown.
- A short, busy original had not shown the slow polls to be periodic, and they filled the end of the diagram. What is learned from
  the result's own quiet seconds is now added.

## Who draws it

`winnow report` takes about 2 s on a 400-switch result, its start included. On a coordinator much of that would be time in which
it schedules little, and it would parse hostile bytes outside the sandbox. So the worker that assembles a result also makes an
`Explanation`, a small record of words and numbers. It holds no markup, so the coordinator need not trust it; templates escape every value,
and a content security policy forbids inline scripts and anything from elsewhere. If making it fails, the result is published without it.

## Speed

`python -m bench.morning.pages`: 10,000 jobs, of which 1,000 are being minimized by 100 stand-in workers, and 50 readers who all go to one
coordinator, and pick among the five kinds of page. Every answer was checked, and none was wrong. Seconds at the 99th percentile:

| Version | Machine | A page a second from each reader | No pause between pages | Its slowest kind |
|---|---|---|---|---|
| the triage log read before the jobs | 32 cores, load 28 to 42 | 0.25 | 1.57 | job, 1.78 |
| the two side by side | load 63 to 69 | 0.44 | 1.50 | job, 1.77 |
| also an old chart served while the next is drawn (not kept) | load 65 | 0.36 | 2.01 | job, 2.85 |
| **side by side, two runs** | **an 8-core VM of its own** | **0.11, 0.07** | **0.66, 0.71** | job, 0.75, 0.82 |

A live page asks every 2 s. With no pause, one coordinator is saturated, at 250 pages a second on the VM and 110 on the overloaded machine.
There the page of a running job misses the second: it reads the job's whole log. Reading side by side brought the other kinds from 1.4 s to 0.9 s. We guessed that serving an old chart would cure
the job's page, and it made it worse, probably because a first visit then waits behind redraws that nobody waits for.

## Exports

tshark decodes the capture of a full-size trace, 156,686 frames of OpenFlow, with no warning. The Perfetto export of a small result was loaded into
Perfetto's own interface (v52), which found all 1,554 flows and reported no error; the test suite checks only the format's rules.
