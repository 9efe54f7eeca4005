# A bundle of 33 kB took 2 GiB of a worker's memory

**How it showed.** A worker unpacks a bundle outside the sandbox. One with a header of 1 GiB took its process from 48 to 2,112 MiB. By reading, millions of small members would have done the same, and a bundle of folders that are nested 1,500 deep could not be cleared away, which stopped all later unpacking.

**Found by.** An independent review of `422eb5c`.

**Cause.** A header was bounded only by the size that the sender had declared, and every member was remembered. Python's removal of folders is recursive.

**Fix.** A header may have 32 KiB. No member is remembered: the file system is asked whether a path is plain. Bundles are removed in the same way as a controller's own folders.

**Test.** `tests/farm/worker/test_hostile_bundles.py::test_a_bundles_header_cannot_take_a_workers_memory`, and `tests/trace/targets/test_bundles.py`.
