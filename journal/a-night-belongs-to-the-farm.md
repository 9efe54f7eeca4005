# A night belongs to the farm

## The problem

On 600 workers at 984b4db8, a night of six minutes left the farm idle for 181 s, and its command ran for 11.5 minutes. The command replayed the known bugs before it asked for any fuzzing, and bisected after the end. It also had to stay alive for the night to pass, since only it replayed the bugs that were listed meanwhile. And of 7,400 runs, only 717 were on the network that was asked for.

## Who makes the replays

The check of a fix is some 3,000 lines of blocking code, which `fixed`, `regress` and `bisect` share. It decodes users' traces.

| Option | Outcome |
|---|---|
| Rewrite it as a core that the coordinator's loop drives, like a search | Not built. There would be two drivers of the rules that say "fixed", and a trace that takes seconds to decode would stall a coordinator until its peers took its jobs |
| Run it in threads of the coordinator | Not built, for the same stall, and since a thread cannot be killed when a night is cancelled |
| Make it a task for a worker | Not built. It closes bugs, and the farm takes no one worker's word |
| A child process of the night's coordinator, which uses the API | Chosen. It is started only while a check is due, so a night with no known bug has none |

The child keeps no state. Which checks are due follows from the night's record and the list of bugs (`nights/due_checks.py`), and each replay's job has a key that is made from the night's id. So a child of another coordinator asks for the same jobs, and gets their answers at once.

## What fuzzing beside the replays changed

- **A check made itself needless.** Once it had noted "still there", the bug was known in the build and so no longer due, and the night could end before the finding was reported. The record now lists the bugs that were due at the request, and those stay due until they are reported.
- **A finding's name depended on a race.** A fixed bug that tonight's fuzzing had just reopened was "still there" and not "back". So was one whose first child had died between its two writes. The name now goes by the state at the request.
- **Silence could have passed.** The command used to report each check that it could not finish. A child that never ran reports nothing, and only open bugs counted as undecided, so a fixed bug that was back could have passed. Every check that is still due at the end now costs the verdict.
- **A small farm seemed idle.** Replays go before fuzzing, and may take all of three workers for minutes. Their time now counts as work.

## The end

A night ends at its time. Replays that are unfinished then leave it unjudged, and the same command has them made again. Bisections change no verdict, so they go on for 20 minutes with nobody waiting. They begin only while no possible new bug is being searched, since their replays would go before that search.

In one night of 144 s on three workers, with one known bug of a toy controller, fuzzing began after 2.8 s. The bug was found gone within 53 s, and the command ended after 133 s, with a pass.

## Thousands of tiny jobs

That night's bisections made some 2,900 jobs of one replay each. To clear one build takes up to 300 variations of a result, and each was a job. Leaving the variations out would blame the commit that only moved a race, so one job now replays up to 100 of them. Each keeps its own limit of two replays in five for a machine, and its own second witness. The check of a narrow race of Kestrel then made 337 replays in 11 jobs, where each of its 293 delays had been one. And five quick replays steer the bisection, so that only the last build which seems good gets the whole check.

## The topologies

The network that was asked for had one shift in seven, since small ones fail five times as often. It now has four in seven, and the first. That costs failures on the small networks, which get half as many shifts.
