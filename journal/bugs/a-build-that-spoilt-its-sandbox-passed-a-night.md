# A build that could never start again passed its night, as if its machine were sick or busy

**How it showed.** A rare bug left a damaged cache in `$HOME`, and the other 33 starts of that shift died with a traceback. The night put them down to a sick machine, and exited with 0. With the whole farm on one core, it put them down to the load.

**Found by.** An independent check of a fix.

**Cause.** The test for a sick machine took runs for independent draws, but those of one shift share a sandbox. Any error of a start counted as the machine's if Winnow had waited for a core. And a `prepare` that failed after a wipe in mid-run counted as a failure before the first input.

**Fix.** A machine is sick only if chance explains neither its runs nor its whole shifts. A process that exits while it starts is excused only by a stall or a full disk, in replays too. A failure in mid-run is not counted among the starts.

**Test.** `test_a_build_that_spoils_its_own_sandbox_once_is_not_put_down_to_that_machine`, and the last two tests of `tests/night/test_shift.py`.

**Cost.** A machine is excused only after four spoilt shifts, or more on a small farm, so a short spell of sickness makes a night exit with 3. So does a controller that gives up by a time limit of its own while it starts on a busy machine.
