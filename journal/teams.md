# Teams

**The problem.** One team's `submit` token could cancel another's night, mute its bug, and fetch a trace that holds its source.

**Bugs.** The first plan was one list of bugs, with the team as part of the project's name and a filter on the way out. But a bug's state also depends on when each build first appeared, and on which build the latest night had.
Two teams that fuzz one open-source controller would so have reopened each other's bugs. Each team now has its own sorter, and all share one log of decisions.

**Files.** Blobs are named by their content, and two teams may send the same bytes.

| Option | Why not |
|---|---|
| Take knowledge of the hash as permission | Ids are pasted into tickets and chats. |
| A namespace for each team in the stores | Workers, repair, backups and every stored id would have to know the team. |
| Record an owner for every replay's log | That is one more write for each attempt, on the busiest path. |
| **Go by the records that there are** | A log has no record, and must be parsed. |

A trace or a bundle is a team's if that team has sent it, or one of its jobs names it. A log first went to every team with a job on the build in it. An independent check then fetched another team's topology and inputs that way. So where teams share a build, the log must now be in the history of one of the team's jobs.
The same check guards the ways to have a file run or copied without downloading it: a replay of it, a target that names its bundle, and a slim trace that names its files. A farm with one team skips the check.

One test walks every route and page with a stranger's token and each of a team's ids, so that a new route is covered without being listed.
