# Tickets and pull requests

**The problem.** A team copied each bug into its tracker by hand, and had no ready check for a pull request. The choices below were made by argument, and only the chosen ones were built, so there are no figures.

| Who talks to GitHub | |
|---|---|
| The coordinators, as for the webhook | Issues would appear at once. But the farm would need the token and a way to the internet, and three coordinators could file one bug twice |
| **A command, run after each night** | Chosen. It compares the farm's bugs with the repository's issues, so it can be run again after any failure |

A hidden marker in an issue's text names its bug. The command lists the issues by their label and does not search for them, since GitHub's search can lag behind a write.
An independent check found two mistakes after a merge of bugs was undone: one bug's issue could be closed for another's fix, and a live bug's issue stayed closed. Both are mended.

The Action fuzzes a pull request, and so also finds the bugs that its base already has. To fail on any failure would fail every pull request, and to run a night on the farm would change the states of its bugs.
So it bisects each bug that it finds, and fails only if the base is free of it. **It can still pass a change whose new bug looks like a common bug of the base:** in one trial it bisected 4 of 340 failures. It now says how many it did not bisect.

Neither the command nor the Action has been run against GitHub itself.

## Rate limits

Only `Retry-After` was heeded, and each filed bug cost two reads a run, so an Action's 1,000 calls an hour ended at 500 bugs. Conditional requests would need ETags kept between runs, which an Action lacks.
The listing already has every issue's text, so a bug with no news is now judged from that: one call for a hundred. An issue that must change is still read afresh, and the second between writes comes after each write, so that it does not widen the time in which a person's edit can be lost.
