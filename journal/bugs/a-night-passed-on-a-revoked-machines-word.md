# A night passed on the word of a revoked machine

**How it showed.** One machine made all of a night's runs, and was revoked while the night was open. The night passed.

**Found by.** An independent check of the farm.

**Cause.** Only searches and jobs of replays asked who was revoked. Fuzzing did not, and nor did the count of machines that blame a build, or that of witnesses in the check of a fix.

**Fix.** Such a machine's clean runs in a night count as lost, its unchecked run of a campaign is made again, and it is neither an accuser nor a witness.

**Cost.** To revoke machines that have made over 15% of an open night's runs leaves it unjudged. The first fix counted each machine's runs only in memory, which an independent attempt to break it defeated with a restart. Each coordinator's account now has those of its 64 busiest machines.

**Test.** The tests with `revoked` in their names in `tests/farm/simulation/test_lost_runs.py` and `test_unfit_machines.py`. The count of witnesses has none.
