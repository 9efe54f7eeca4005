# Stronger faults

**The problem.** Beside a store, a failure often rests on an accident that takes a hundred orderings to repeat. [The rules](../docs/stronger-faults.md) put a few sure inputs in its place.
