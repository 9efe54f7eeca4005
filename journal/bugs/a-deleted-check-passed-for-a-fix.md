# A deleted check passed for a fix

**How it showed.** An invariant's script ran every file in a folder, and saved a report by renaming it. A build that only deleted one of those files was called "Fixed". A true fix that renamed one broke the invariant at its start.

**Found by.** An independent check of [a fix](a-recorded-invariant-missed-a-fresh-dump.md).

**Cause.** Since a file had come and gone, the script was run again in the new build's folder. That run counted unless it had read a changed file, and a missing file is never read.

**Fix.** A script can see without reading that a file was added, dropped, emptied or filled, or made executable. So for the second run those files are [put as the recorded build had them](a-recorded-invariant-missed-a-fresh-dump.md).
To let no pass count once any file differs was considered. But every fix changes a file, so none would pass a command that insists on a fresh dump.

**Test.** `test_nor_does_a_change_to_a_file_that_the_script_never_opens` and `test_a_fix_may_move_a_helper_of_a_script_that_saves_a_report`.
