# `winnow merge` did not show the mute that it had spread

**How it showed.** A bug was merged into a muted one. The command printed one line, in which only the state said `muted`. The page for a merge says so in full.

**Found by.** An independent check of the nights, as a lead.

**Cause.** The command printed the bug as a list does, with none of its notes.

**Fix.** It prints the merged bug's record with the reason for its mute, as `winnow mute` does. Its help says which mute the merged bug gets.

**Test.** `test_the_merge_command_says_why_the_bugs_are_now_muted`.
