# A controller could hide files from the limit on its disk

**How it showed.** The documents admitted two ways: a folder that the controller had made unreadable, and a folder that the operator had listed under `writable`.

**Found by.** The project's own earlier notes.

**Cause.** A worker that is not root cannot list the first. The second is shared by all jobs, and nothing says who wrote a file there.

**Fix.** An unreadable folder is measured from a user namespace, in which its owner may read it. **The second way is still open.** To charge a shared folder's growth to a job would blame the innocent jobs that run beside it, and what was written could not be taken back.

**Test.** `tests/farm/worker/test_limits.py::test_a_folder_that_the_controller_has_made_unreadable_is_measured`. `test_what_a_controller_writes_in_a_shared_folder_counts_too` is expected to fail.
