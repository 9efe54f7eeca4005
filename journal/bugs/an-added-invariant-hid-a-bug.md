# An added invariant passed for a fix

**How it showed.** A controller crashed if a link came back within a second. Its target gained an invariant whose command took 1.2 s, and `winnow fixed` called the very same controller fixed. A night then recorded the bug as fixed.

**Found by.** An independent check of the clients.

**Cause.** The new file's invariants judge the new build too, and the next input waits for their commands. So only the new build never got its inputs in time for the bug.

**Fix.** If the new file adds an invariant that runs a command or a function, each replay is made without those as well, and the worse outcome counts. That uses [the same means](a-new-target-file-hid-a-bug.md) as a changed `ready`.

**Test.** `test_nor_an_added_invariant_for_which_the_inputs_wait`.

**Cost.** Such a check takes twice as long. The log of the second run still lists the added invariants, so a replay of that log may miss. Replay the original with `--target` instead.
