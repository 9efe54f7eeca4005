# A replica that only waited for a core failed its campaign as "busy without a pause"

**How it showed.** Other programs crowded one worker's core, while a second worker was idle. Two of three campaigns of a sound controller ended as `failed` at once.

**Found by.** An independent check of a fix.

**Cause.** It came with [the mend for hangs that were run again](a-hang-was-run-again-until-it-passed.md), by which no run was made again if a replica had seemed to spin. But a replica that waits for a core looks busy too.

**Fix.** Such a run is made again if the spell passed by itself, and other programs had crowded Winnow out. A loop that lasts, or that only a fault has ended, still counts.

**Test.** `test_a_busy_spell_that_passes_is_made_again_if_others_have_crowded_its_machine` in `tests/farm/worker/test_endless_loops.py`.
