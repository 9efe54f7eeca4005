# Results failed with their bug switched off, and the benchmark could not say why

**How it showed.** 3 of 30 replays of Osprey's results [failed with their bug switched off](../the-tail-of-the-search.md). That could have meant that Winnow blames a sound controller.

**Found by.** The project's own earlier notes.

**Cause.** Those traces are gone, so this is the likely cause and not a proven one. `bench.found` switches off only the bug that the controller's notes blame, and leaves the other three on.
The notes blame the bug that fired most often, and `late-watch` is noted for every write that a watch has missed, whether or not that write mattered. A result has three such replays, so one misnamed result would give just that figure.

We made such a failure: two watches break and miss a link's flap, which does no harm, and then comes the trigger of `stale-reply`. The notes blame `late-watch`.

| Switched off | Replays that fail, on an idle core | On a busy one |
|---|---|---|
| `late-watch` | 3 of 4 | 0 of 3 |
| `stale-reply` | 0 of 4 | 0 of 3 |
| all four | 0 of 4 | 0 of 3 |

The fuzzer's own failures did not show it again. Eleven whole traces (seeds 2001 to 2014, but for the three longest) were missed in 22 of 22 replays with their bug off, and four of their results in all 11 replays that were judged.

**Fix.** A result that still fails without its bug is now replayed 20 times with every bug off, and the tables give that count too. Only a hit there is a sound controller's. Nothing in Winnow itself has changed.

**Test.** `test_a_result_can_be_tried_on_a_build_with_no_planted_bug_at_all` covers the new build. The experiment needs etcd and an idle core, and is not a test.
