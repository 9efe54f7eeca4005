# To revoke a machine with many workers could hold up one coordinator after another

**How it showed.** By measuring the takeover of a search of 4,985 replays and 1,000 inputs, whose log has 16 MB. That takeover is cheap: 0.5 s of CPU to decode the log, 0.4 s to rebuild the search and 0.2 s to plan.
But the search was rebuilt once for each worker of a revoked machine, at 0.65 s each and with no pause between them. With 16 workers that is longer than the 8 s after which a coordinator is taken for dead,
and the one that took the job over would do the same. The rebuilding was counted in the simulation; the standstill itself was not run on a real farm.

**Found by.** Its author, while reading the code for other cases.

**Cause.** Each `Discredited` entry of a job's log names one worker, and was acted on by itself.

**Fix.** The search is rebuilt only when it is next used, so once for all the workers that were discredited together. A takeover lets the coordinator's other work run after each such entry.

**Test.** `test_a_search_is_built_anew_only_once_for_all_the_workers_of_a_revoked_machine`.
