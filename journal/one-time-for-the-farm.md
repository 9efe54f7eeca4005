# One time for the farm

**The problem.** An independent check set one coordinator's clock a year ahead, on a farm with a retention of 30 days. It deleted 20 of 20 fresh
traces within 30 s. The same clock could end a night at once. A clock that was behind did as much harm more quietly: it stamped new traces as old, for any other
coordinator to delete, and it dated a fix before the failures that came earlier, which reopened the bug. Our own fault tests had skewed clocks from the start, but
they set no retention, gave every night a month, and stopped judging fixed bugs at the first skew.

## The options

None of this is a matter of speed, so only the last was built.

| Option | |
|---|---|
| A rule for each use: a second coordinator confirms a deletion, and so on | three rules, and none of them mends a wrong stamp |
| The ledger's order in place of times | it says which came first, but not when 30 days or 8 hours are over. A trace that a user recorded last week has no place in it at all |
| Count elapsed time on monotonic clocks, and keep the count in the ledger | no wall clock matters, even on one machine. But the count stands still while the farm is down, so a night would run on past the morning, and pages would show no real dates |
| The median of the coordinators' clocks | there may be only one left, and the farm must work then |
| **The median of the five stores' clocks** | whoever can write hears three stores, and already asks each for a report four times a second. Chosen |

The time belongs to the ledger's client, which takes no call until three stores have told theirs. So whatever follows a read or a write has the farm's time, and no caller
needs a case for not knowing it. A test lists the few files under `farm/` that may read their own wall clock.

Two details came from thinking about faults. A coordinator that is frozen between a store's answer and its reading of that answer would take every store for slow. So an answer only bounds the
offset, between the moments of asking and of hearing, and the offset moves only when it falls outside those bounds. And a silent store keeps its last vote, or two wrong clocks would be a
majority as soon as two right ones were down.

## The date in a trace

A failure of a build that the farm has never seen reopens a fixed bug if it was recorded after the fix. That date came from the machine that recorded the trace. For what a campaign finds, the farm now uses the time
at which it made the campaign. For a trace that a user submits there is no second witness. We considered having the client send its own time, to cancel its error, but the machine that submits is often not the one that
recorded, and then a second clock could do harm. A date in the future used to be read as "just now", which is the reading most likely to reopen a bug. It now counts as no date.
A wrong date in the past cannot be noticed, and [the guarantees](../docs/guarantees.md#clocks) say so.

## What it cost

The stores' clocks used to matter to nothing. Now three wrong ones set the farm's time, and two can at a coordinator that has not heard all five. The check `fixed-bugs-stay-fixed` used to stop judging at the first
skew of any coordinator or worker. It now goes on through those, and stops once two stores are skewed together.
