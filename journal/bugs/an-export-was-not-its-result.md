# An export was not its result

**Found by.** An independent check of results and exports at 8211b88c. In each case the result itself was sound.

| How it showed | Cause | Fix |
|---|---|---|
| The manual's example could never pass, on any build | Its one switch has no hosts, and a run has no verdict if an invariant has nothing to judge | In a scenario with `only`, the other invariants decide if the hosts are too few |
| Faults of two backups hit the same one | `"other"` avoids replicas that have a name, and names that no line used were removed | They stay once a line says `"other"` |
| Of five replicas, a middle backup could be the master next time | It kept its number | All backups then keep theirs, tied to the master's by `part` |
| A result that repeats failed the correct build in its fourth round | A variant halved the wait before a move, which only a replay's plan could forbid | No later round of any scenario shortens its waits if a move could then be lost |
| The result of an exported test, or of a result, passed the buggy build | Only the last search's `only` and `starts` were written | A replay's header has those of all its ancestors |
| A `drop` that the plan had disarmed was live | A scenario cannot disarm one | It gets a `hex` that no message has |

**Test.** `tests/report/test_round_trip.py`, `tests/report/test_scenario.py`, `test_no_later_round_shortens_the_calm_before_a_move_or_draws_a_brief_fault_out` in `tests/replay/test_rounds.py`, and `tests/bench/test_fair_hits.py`, which runs each export on both builds.

**Cost.** A stored result of a result still lacks its first ancestor's `starts`, and must be minimized again.
