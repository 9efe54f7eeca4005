# A bug that came back by the same shape was never replayed

**How it showed.** v1 crashed when a link of switch 1 went down, and v2 fixed that. v3 had the same crash for switch 3, and the farm listed the bug as back.
Yet `winnow regress` called v3 clean, and `winnow fixed` called it fixed. When a later build made v3's mistake again, a night said "still fixed".

**Found by.** An independent check of the clients.

**Cause.** Only the bug's smallest result was replayed, with the results of other shapes. A shape is only words, such as "link A down", so the result of the return was left out.

**Fix.** The check also replays the latest result of the bug's own shape from each other build that has one, up to eight. If the bug has failed in the very build that is being checked, that failure
is among them, by its original trace if it has no result. Both are measured as the first result is.

**Test.** `tests/cli/farm/test_stored_builds.py::test_a_bug_that_came_back_by_the_same_shape_is_checked_by_the_result_of_its_return`.

**Cost.** Seven more pairs of replays for each such build. If one of those results is really another bug with the same shape and diagnosis, the first stays open until both are fixed, or until `winnow split` parts them.
Eight later results could still [push a return out](later-results-pushed-a-return-out-of-the-check.md), which has been mended since.
