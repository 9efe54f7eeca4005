# Wheels lacked the library that flushes lines

**How it showed.** A wheel had no `line_buffers.so`, so an installed Winnow missed forbidden lines that stayed in a controller's buffer.

**Found by.** A check of the wheel's contents.

**Cause.** The rule that keeps the timekeeper's own `vdso.so` out of the wheel matched every `.so`.

**Fix.** It names that file alone.

**Test.** `test_the_demo_runs_from_the_wheel_in_any_folder` in `tests/deploy/test_deploy.py`.
