# Images shared the machine's /dev/shm

**How it showed.** A lock in /dev/shm outlasted the run, and replicas saw each other's, so a correct controller failed.

**Found by.** An independent check of images and routers at 8c64a323.

**Cause.** /dev was bound with all below it.

**Fix.** Each process has its own /dev/shm, which is empty at each start. /dev/mqueue and System V IPC are still shared.

**Test.** `test_each_life_of_a_process_has_its_own_shared_memory` in `tests/builds/test_images.py`.
