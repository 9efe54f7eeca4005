# `regress` passed a renamed controller with no bug replayed

**How it showed.** A target had a picture among its files. A build that took a fix out also renamed the target. `winnow regress` said "0 fixed bugs: 0 back", and exited with 0. So it did for a controller in a bundle, whose start script was taken for its source. And a night replayed no known bug after any change of the name, even from `ctl` to `ctl-1.10`.

**Found by.** An independent check of the clients. Another, of the fix, found the bundle and the night.

**Cause.** One binary file made Winnow ignore all of a target's source, so that only the names decided. And a bug that could not be shown to be this controller's was left out as another's.

**Fix.** A binary file that both builds have no longer hides their source. If the files cannot decide, and the farm has no failure under the target's name, the bugs stay in and are inconclusive.
A night under a name that has no bug yet replays the bugs that this controller had fixed under other names. It records nothing of them, since the name may be a branch's.

**What is left.** A night knows only the bugs of its own name once that has any, and none of a compiled controller whose name has another first word. Once the farm has a failure under the new name, a compiled controller that was renamed looks exactly like a second controller: two names, each with failures, and files that do not match.
To call the other's bugs inconclusive would fail every pull request on a farm with two compiled controllers, and to check them all would blame one for breaking another's policy.
So `regress` replays the smallest result of each five times, on its own machine, and counts only a failure that leaves little doubt: the very same crash, or the same violation under the same `[check]` by a program with the same arguments.
Any other violation of one of its own invariants counts if the build of the oldest bug under the new name is free of it, in 15 pairs of replays. It is then a new failure, whichever controller this is.
A bug is still forgotten if that build has it too, or if it now needs other timing.

**Test.** `tests/fixes/test_comparable.py::test_a_picture_among_its_files_does_not_make_a_renamed_controller_another`, and `test_regress_does_not_pass_a_renamed_controller_with_no_bug_replayed` in `tests/cli/farm/test_stored_builds.py`.
`test_a_start_script_does_not_show_that_two_bundles_are_different_controllers` and `test_a_night_under_a_new_name_replays_the_fixed_bugs` have the other two cases. `test_nor_once_the_farm_has_a_failure_under_the_new_name` has the replays under the old name, and the last case of `test_and_so_is_another_violation_if_the_arguments_have_changed_with_the_name` is expected to fail.

**Cost.** `regress` of a second compiled or packaged controller is inconclusive until the farm has a failure of it. After that it takes five replays for each such bug of the first, and fails if the second has that very bug too. A violation that needs the earlier build takes 30 more.

An independent check found that the night's new rule made every clean night of a variant with more replicas exit with 3. So a night leaves out another name's bugs if its build cannot be compared with theirs: `test_a_night_of_a_variant_with_more_replicas_passes_though_another_has_a_fixed_bug`.

An independent review found that those five replays ignored a bug that showed [only with the recorded handling](a-new-target-file-hid-a-bug.md), so a new name and a new `ready` together passed it. Such a replay now counts by the same rules as a hit, and makes the bug inconclusive: `test_nor_if_the_bug_is_held_back_by_a_new_ready`. That costs a second controller its verdict, if it has the first one's arguments and `[check]` and has that very violation when it is handled as the first was.

A controller in source of which over a fifth has changed with its name looks like a second one that was begun as a copy. To demand the first one's bugs of it would leave such a copy without a verdict for good. So `regress` tries only its smallest results, and a night leaves them out: the last two cases of `test_a_fixed_bug_is_back_in_a_controller_whose_name_and_source_have_changed` are expected to fail.
