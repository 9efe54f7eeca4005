# An image's default pinned a seed that the target lists

**How it showed.** A variable under `seeds` had the image's value in every run, so a bug that needs another was never found.

**Found by.** An independent attempt to break earlier fixes, as a lead from the code.

**Cause.** An image's variables were laid over the drawn seeds.

**Fix.** They lose those that the target lists, as the target file is read. Stored traces keep theirs, also in the check of a fix.

**Test.** `test_a_seed_that_the_target_lists_is_drawn_though_its_image_has_a_default`.
