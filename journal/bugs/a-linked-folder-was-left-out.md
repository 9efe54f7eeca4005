# A linked folder was left out of a target in silence

**How it showed.** `files` named a folder of plugins, one of which was a link to a folder. The run lacked it, and `record` said "No violation" of a controller that crashes.

**Found by.** An independent check of the clients.

**Cause.** `rglob` does not go into linked folders.

**Fix.** They are followed, unless a link leads back to a folder above it.

**Test.** `test_a_linked_folder_travels_with_the_folder_that_it_is_in`.

**Cost.** Such a target is larger, and its build has a new digest.
