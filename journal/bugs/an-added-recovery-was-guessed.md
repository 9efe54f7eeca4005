# The recovery that a plan added was guessed, and its certificate refused

**How it showed.** In three ways, for a crash that came while a channel was down or a disk full. `winnow minimize` exited with 2, since the certificate's check knew nothing of the added input. A crash that a scenario brought every time seldom came back, since the replay ended the fault just after the recorded moment. And a crash that came more than a third of `grace` into a scenario's outage got a result with no recovery, which failed the correct build.

**Found by.** An independent check of [the fix for brief faults](a-brief-fault-was-made-to-last.md), which had caused the first two.

**Cause.** A trace did not say what its scenario would have done next, so the planner guessed from the fault's age. No test took such a plan as far as a certificate.

**Fix.** A recording keeps the inputs of its last burst that never went in, as `unplayed`. Its plans and its export end the fault when the scenario would have, or never if that is what it said. A fuzzed fault lasts for a third of `grace`, or a little longer than it had. A certificate accepts the recovery of a brief fault that its result keeps.

**Test.** `test_a_crash_during_a_brief_fault_has_a_result_that_ends_the_fault`, and the last two tests of `tests/replay/test_demands.py`.

**Left.** An older recording, or one of a scenario that repeats, has no `unplayed`. Its fault is taken to be meant to last if it was older than a third of `grace`.
