# Log lines were cut at 4,096 bytes before anything read them

**How it showed.** Two replicas logged a table of 11 kB in one line. If the tables differed at the end, the run was clean. If they were equal, and the times in front had different widths, the replicas were blamed. Two crashes whose JSON lines quoted deep stacks were taken for one.

**Found by.** An independent check of the running farm, by reading. A test then showed it.

**Cause.** One limit served both what is kept of a log and what is searched in it.

**Fix.** Patterns see 64 KiB of a line, and so does the reading of a crash for the last hundred lines. A value that runs into that limit is not taken for a state, and the run warns. A pattern is tried on a long line only if the line has the pattern's plain text, since one that begins with `.*` would take seconds to fail. An independent check of this fix found ordinary patterns that still took tens of seconds, so one that begins with a repeat is now tried only once in each run of such characters. An older trace's crash is compared as before if its last lines were cut.

What lies past 64 KiB is still not searched, since some limit is needed against a controller that never ends its line. A run whose replicas disagreed only there was at first called clean, with a warning.
Now, if such a line has all the plain text of a pattern that an invariant rests on, or is over 1 MiB long, the run has no verdict. The earlier values of that process are forgotten, so that it is not held to them.

An independent check of that found two flaws. A greedy group backed up from the cut, so a piece of a value passed for the whole, and a sound controller was certified. A match in a cut line now counts only if the uncut line gives the same groups at that place.
And the plain text was not looked for within groups, branches or `(?i)`, so any long line cost such a pattern its verdict. It now is.

**The plain text was the wrong idea.** A pattern with none had no verdict after any such line, and to find the text took Python's private `re._parser`. Now the whole line is really searched, by an engine that can afford it.
RE2 takes linear time, but has no lookarounds or backreferences, and its `\w` is ASCII, so alone it would have refused or changed users' patterns. `regex` reads all of Python's syntax and takes a time limit, but is as slow as Python on `\w+ \d+`.
So lines of up to 1,000 characters go to Python, longer ones to RE2 where it means the same, and the rest to `regex` for half a second at most. Only a search that runs out of that time, or a line of over 1 MiB, still costs the verdict.

**Test.** `tests/testbed/processes/test_long_lines.py`. Its test that the replicas are found to disagree past the limit has given way to `test_a_run_is_not_called_clean_if_a_state_lies_past_64_kib`.

**Cost.** Up to 7 MiB more of memory for each process. A state whose value an older recording cut short no longer matches it in a replay, so record such a trace again.
