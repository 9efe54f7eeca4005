# Campaigns of branches misled the farm's bisection

**Found by.** An independent check of the nights at 8211b88c.

**How it showed.** Seven clean pull requests had been fuzzed between the build that brought a bug in and the one in which it was found. The bisection named the later build.

**Cause.** It took all stored builds for one line, and looked back over only five to make sure.

**Fix.** It also tries the build of the last night before its answer, or every earlier build if there is none.

**Test.** `test_campaigns_of_branches_do_not_mislead_a_bisection`.

**Cost.** Five replays, or five for each earlier build in a project with no nights.
