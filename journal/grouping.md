# Telling bugs apart

**The problem.** A night leaves hundreds of failing runs of a few bugs. A rare bug that is filed under a common one is never looked at,
which is what users of other farms complain of. A bug that is listed twice costs a minute. So merging is the worse mistake.

## The options

`python -m bench.morning.night -o night --first-seed 2000`, then `python -m bench.morning.grouping night`: 200 failing traces of the ten planted
bugs, mixed 80, 45, 25, 16, 10, 8, 6, 5, 3 and 2. They are of the small size (16 switches, some 110 inputs), with all ten bugs on. Each was
minimized by `winnow minimize` and sorted by the farm's own code. All 200 were certified.

| Two failures are one bug if they have the same | Groups | Groups that mix bugs |
|---|---|---|
| violation (invariant, kind of witness, and a crash's error) | 8 | 1 |
| violation, and kinds of input in the result | 10 | 1 |
| violation, shape, and orderings in words | 14 | 0 |
| **violation and shape** | **11** | **0** |

Three bugs send frames onto a dead link, and two of those need nothing but one link that flaps: three inputs in one, five in the other.
Only the shape, which has the order, the count and which inputs touch the same thing, tells all three apart. Orderings split bugs and told
none apart, since one race can be pinned down in many ways. The losers are in `bench/alternatives/other_groupings.py`.

The eleventh group was a result that had kept a `release` with no hold. Releases are now left out of a shape, which gives 10 groups on the same
traces; that figure is after the fact.

## That test is too kind

A planted cause is always the same few inputs. So we also let the fuzzer find the failures: `winnow night` with 60 runs on `leaf-spine:16`, on
16 workers on 8 cores, stopped after 22 minutes. `python -m bench.morning.fuzzed` then asked the controller's own notes which bug each result fires.

All 60 runs failed. 28 had a result, 7 ended with none, and 25 were still being minimized. **The 28 results were of 8 bugs, and made 17 groups.
None mixed two bugs.** The nine extra groups:

- One bug has several true causes. A lost role request does its harm after a reboot of the switch, and after a break of its channel.
- Most were results that had kept inputs which the bug itself does not need. No two such results are alike, so each is a group of one, and their
  number will grow with the count of failures. Five of the six groups of one crash were of one result each.

An earlier look at such traces showed a drop that was set before its channel went down, where the planted cause sets it in between. A drop or a
hold now counts at the moment when it catches its message.

**Filing a shape under a smaller one that it contains** would be the obvious cure. Worked out by hand on these 17 groups, it absorbs three of the crash's five
extra groups. But it also files two other bugs under the link that flaps once, since their shapes contain that one. We did not take it.
Crashes with the same error are listed side by side instead, and `winnow merge` takes several bugs at once. The real cure is smaller results.

**Hosts that make room.** In `python -m bench.night` with 100 campaigns on 100 one-core VMs, 19 results of 6 bugs made 17 groups, and none mixed two. The bug
that needs ten moves of one host had five results and five groups. The fuzzer moves a host to ports that others have left, so those
others' moves cannot be cut, and they differ in every run. A shape now leaves out a host that comes to no harm and whose own port another
takes, and only says that there were such. Eight more traces of that bug, cut down to those moves by a script and replayed, had eight shapes before and one after.
The other bugs' extra groups remain: one crash had six, most of them other true ways to reach it.

A larger night made 110 groups of eight bugs, and containment [came back with a guard](variants.md).

## Where the answer is kept

The list of bugs is not stored. It is a function of the jobs' records and of one log of what users decided, and does not depend on the order in which the
two are read. So there is nothing to repair after a crash, and no coordinator that owns it. A worker works out the shape as it assembles a result, and it is saved by the
same compare-and-set that publishes that result.

Workers are still shared out by violation, since a shape is known only when a job is over. The cost: a rare bug that looks like a common one
waits in that one's queue, until [a probe](floods.md) picks it out.
