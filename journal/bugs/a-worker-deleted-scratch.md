# A worker deleted `scratch/` in the folder that it was given

**Found by** an independent review at 8c64a323. A worker's first start deleted a user's trace.

**Cause.** The worker removed the folder by its name. It did the same to `core-*/cache` and `core-*/scratch`, and evicted any file from `cache/`.

**Fix.** It clears `scratch/` only if it has marked that folder, leaves the other two alone, and evicts only files that are named like blobs.

**Test.** `test_a_worker_clears_a_scratch_folder_only_if_it_has_made_it`.

**Cost, and what is left.** What a killed worker of an earlier release has left stays until the operator removes it. The worker's log says so.
