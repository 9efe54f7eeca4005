# A held answer was forgotten with its coordinator, or counted only because its machine was busy

**How it showed.** In the simulation a build dropped its switches once, and the coordinator died while that machine was retried. The campaign then said "no violation", and a job of replays had nothing against the build.
The other way round, a sick machine took a long campaign between two retries, and the sound campaign that waited for it failed after 120 s. And two campaigns that waited for a lost machine kept all others from starting for that long.

**Found by.** Its author, while reading the code for other cases.

**Cause.** Held answers were only in the coordinator's memory. The wait ran whether or not the machine was there. A free worker was offered only to the two oldest campaigns.

**Fix.** A job of replays writes a held answer to its log, and a campaign to its record. A campaign waits for up to an hour while the machine keeps calling. Campaigns that need another machine are passed over.

**Test.** `test_a_held_answer_outlasts_its_coordinator`, and three tests of `tests/farm/simulation/test_sick_campaigns.py`. `test_a_sick_machine_that_vanishes_before_its_retries_fails_no_campaign` is expected to fail.

**Cost.** Each held answer, and each retry of a campaign, is one more write to the ledger. If the machine is gone for 120 s before its retries, nobody can tell whose fault it was, and the campaign still ends with no verdict. That is open. To drop the answer would pass a build that fails to start now and then, which `test_such_a_run_counts_if_its_machine_is_lost_before_it_can_be_retried` forbids with the very same answers.
