# A check on an old version with a new digest closed a later bug

**How it showed.** An image v0 was fuzzed under 8c64a323, and a bug was then found in v1. After the upgrade, `winnow fixed BUG --target v0 --build v0` closed the bug, though nothing had fixed it.

**Found by.** An independent check of the upgrade at 9623d6fa.

**Cause.** The farm orders builds by when it first saw them. [The upgrade gives an image a new digest](an-image-is-a-new-build-after-the-upgrade.md), so v0 seemed the newest. So does any old commit whose build is not reproducible.

**Fix.** If the project's other builds with that label were all fuzzed before the bug's first build appeared, the order is unknown, and a clean check is saved as inconclusive. The command says why. A night on the build closes the bug as before.

| Option | Why not |
|---|---|
| Close no bug of the earlier release by `winnow fixed` | Every true fix of such a bug would wait for a night, which is far commoner than a check of an old image |
| Apply the rule when states are worked out from the log | It would reopen bugs that stored checks have closed |
| Count `-dirty` labels too | A working tree has one such label before a bug is found and after it is fixed |

**Cost, and what is left.** A true fix that has the label of a build fuzzed only before the bug, such as `main`, needs a new label or a night. An old version with no label, with another label, or that was never fuzzed still seems the newest.

**Test.** `test_an_old_version_that_has_a_new_digest_closes_no_later_bug`.

**Later.** This rule was deleted, since [only the current build closes a bug](../facts-and-not-history.md#what-closes-a-bug).
