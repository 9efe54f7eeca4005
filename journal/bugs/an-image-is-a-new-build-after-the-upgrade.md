# An unchanged image is a new build after the upgrade from 8c64a323

**How it showed.** A bug of an image was fixed under 8c64a323. After the upgrade, a new trace of the same old image reopened it, and a campaign's key was refused.

**Found by.** An independent check of the upgrade at 9623d6fa.

**Cause.** A target now holds an image's permissions and volumes, and drops its variables that are seeds. All three go into the build's digest.

**Why it stays.** Two cures were weighed, and neither was built. If a target stated its earlier digest, anyone could state another build's, and a farm that runs only listed builds goes by the digest. If the digest left the three out, a fix by `chmod` would be the very build that had the bug, for ever. The present harm comes once, to those who go on running a superseded image.

**What users do.** The changelog has the step. A check on a superseded image [no longer closes a bug](../facts-and-not-history.md#what-closes-a-bug).

**Test.** The second case of `test_an_unchanged_image_is_the_build_that_it_was_at_8c64a323`, which is expected to fail.
