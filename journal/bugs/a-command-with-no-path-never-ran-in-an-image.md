# A command with no path never ran in an image

**How it showed.** An entry point such as `sh` did not start, and a `prepare` or `ready` command with such a name counted as a success.

**Found by.** An independent check of images and routers at 8c64a323.

**Cause.** `execvp` imports `warnings` when it searches `PATH`, which it did after the root had changed. The error escaped the reaper's child, which then exited with 0.

**Fix.** The module is loaded beforehand, and whatever keeps a command from starting gives status 127.

**Test.** `test_a_command_with_no_path_is_sought_in_its_image_and_can_fail` in `tests/builds/test_images.py`.
