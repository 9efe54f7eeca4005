# Winnow's own clone renamed a target that had no `name`

**How it showed.** For a compiled controller whose target file lay at the top of its repository, `bisect` said `"clone" is not a build of "myctl"`, and the Action failed an innocent change.

**Found by.** An independent check of the clients.

**Cause.** A target with no `name` is called after its folder, and the clone's folder had another name.

**Fix.** The clone is named as the repository's folder is, in `bisect` and in the Action.

**Test.** `test_an_old_bug_fails_no_change_to_a_controller_that_its_target_carries`.
