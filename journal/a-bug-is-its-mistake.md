# A bug is its mistake

**The problem.** Winnow knew a bug by its witness and by the inputs that led to it. Three bugs of Kestrel have one witness, frames sent onto a dead link, and one's inputs can hold another's.
So a search [could slip from a race to a timer's bug](two-bugs-one-witness.md), and [8 of 509 duplicates](a-fuzzer-that-learns.md#the-figures) seemed to be filed under the wrong bug.
[The diagnosis](../docs/diagnosis.md) asks what the controller did wrong instead.

## What a long recording can and cannot say

We began by printing, for each failure that the fuzzer had found, every change in the fate of the witness's frame. Three things showed, and each changed the design.

- **The tables often do not show when the mistake was made.** In 6 of the first 8 failures of `damping-expiry` the timer fired among other news, or put back a link that no route needed yet.
  One failure of `lost-update` showed 0.11 s after its news, and one of `damping-expiry` 0.26 s after. No threshold of time parts those. So a course may be *unclear*, or not *certain*, and two diagnoses are
  compared for a contradiction and not for equality.
- **The controller's own words do show it.** `damped` and then `up` is the timer, and `down` and then `up` is the race, in every failure that we have. That is luck in what Kestrel logs, so
  every figure below is also given *mute*: with the same state changes, but no longer naming their link.
- **A recording has more circumstances than its bug needs, and never fewer.** A cut can only add one by moving inputs closer together. So a hit differs if it has a race that the recording lacks, but not the other way round.

A rest is told by the testbed's own measure (a settle, or twice its patience with this controller), so the diagnosis has no threshold of its own in seconds.

## Wrong guesses

- **That the history of a link is its own ups and downs.** Of 7 searches of `lost-update`, two still slipped to `damping-expiry`, though both said so. In both, the earlier change of the race was the reboot of a switch at the
  link's end, which the scene left out. And a long scene can be damped where the recording was not, so the last two changes are now replayed alone as well.
- **That a new generation id is a takeover.** Heron uses a new one whenever it claims a switch that has come back.
- **That the controller's notes can label failures.** Kestrel notes a bug only if its harm is there 0.3 s later, so a third of the first failures had no note, and those are the hard ones.
  The bench records with one bug on, and replays with all three.
