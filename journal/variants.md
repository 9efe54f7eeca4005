# One bug, many shapes

**The problem.** In [a night of 500 campaigns](../docs/performance.md#a-night), 286 results of eight bugs made 110 groups, since
[two results were one bug](grouping.md) only if they had the same shape. The crash alone had 63.

## Why one bug's results differ

We read all 110 shapes. Nothing volatile was in them: each bug had one violation, and the crash had one stack in all ten traces that we opened.

- **Which message was held or dropped** to win the race. The crash needs a link to fail in the middle of a handshake, and stalling any of eight kinds of message makes room for that.
- **Other true roads.** A switch is cut off from its master by a reboot, or with its channel. A link fails by itself, or with a switch.
- **Inputs that only made the timing right**: a master that is cut off slows a commit down, and so does another link's failure. They are not surplus that a better
  search would cut, since the trace's own orderings rest on them. No two results have the same, so the groups grow with the failures.

## The rule

A new shape joins an earlier bug if one does all that the other does, and the harm is the same ([the details](../docs/morning.md#variants)).
Containment alone was turned down before, because a link that flaps twice contains one that flaps once. What is new is to ask first what was done *to the thing
that is hurt*, and to let results differ only elsewhere. Where that says little (fewer than three steps, and no stack), only holds may differ: "link down"
is contained in nearly everything.
