# `--fail-on new` passed a new bug, and failed for old ones

**Found by.** An independent check of the nights at 8211b88c, and a review of the design.

**How it showed.** The first night under a name took every listed bug for old, so with a version in the target's name a new bug passed. Nights with no label, or always the same one, called a reported bug new for ever. A running night failed for an old bug that a later build closed meanwhile, and a night failed for a bug whose replays had all been clean, because a newer build had become current.

**Cause.** A verdict was read off the bugs' present states, and two equal labels were taken for one build.

**Fix.** A baseline has only what nights have reported, under any name. A bug is back only if it was closed before the night began. Whether a build has a bug follows from [the facts about its digest](../facts-about-builds.md). Another digest is a retry only by its commit, or by the same number in its label.

**Test.** `test_a_bug_that_no_night_has_reported_is_new_under_any_name`, `test_a_build_with_another_digest_is_taken_for_a_retry_only_by_its_commit_or_its_version`, `test_an_old_bug_stays_old_for_a_night_though_a_later_build_closes_it` and `test_a_night_of_a_build_that_lacks_a_bug_passes_though_a_newer_one_has_become_current`.

An independent check of this fix found that a build passed which had fixed a reported bug and brought in a look-alike. A bug that comes back in the night's own build is now news, and a bug with several triggers is replayed even if the build has shown one: `test_a_look_alike_that_takes_the_place_of_a_reported_bug_is_news`.

**Cost.** A project's first night fails for the bugs that were listed before it. Outside git, a retry that builds again and has no numbered label counts as the next build.
