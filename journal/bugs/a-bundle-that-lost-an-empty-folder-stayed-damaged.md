# A copy of a bundle that had lost an empty folder stayed damaged

**How it showed.** Each later run recorded the build's crash.

**Found by.** An independent check of single runs at 8c64a323.

**Cause.** A layer's list had no folders.

**Fix.** It lists them too.

**Test.** `test_an_empty_folder_that_a_bundle_has_lost_is_put_back`.
