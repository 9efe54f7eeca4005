# A search kept one of two other crashes that it met

**Found by** an independent check of the search at 8211b88c.

**How it showed.** A search's replays died three times each of a KeyError and of a ValueError. One was saved as a finding. The other was not mentioned, and its logs were deleted.

**Cause.** Findings were keyed by invariant and kind. That is "status 1" for every Python crash, and one kind for all forbidden lines. A look-alike of the recorded bug was lost in the same way.

**Fix.** Crashes, exceptions and forbidden lines are told apart by the comparison that tells a hit from a miss, and look-alikes by their diagnoses. A search keeps at most 20 findings of one kind, since a crash with random last words looks new every time.

**Test.** `test_each_crash_or_forbidden_line_is_a_finding_once` and `test_a_look_alike_is_kept_beside_another_violation_of_its_kind_at_any_place`.

**Cost.** A few more files beside a result.
