# A job stood still a minute after a loss

**How it showed.** Under the full load, a job with costly replays started one every 11 s for a while, and then none for 32.7 s in one run and 34.7 s in another. Two workers were lost each time. In the simulation such a job stood still for 59 s.

**Found by.** An independent check of the running farm.

**Cause.** For a minute after a loss, any job that has waited for 10 s goes first, whatever its share. It was charged for those turns like any others. When the minute was over, it got no worker until it had paid for them.

**Fix.** When that minute ends, each coordinator sets what its jobs are owed to nothing.

**Test.** `test_a_job_does_not_stand_still_to_pay_for_the_turns_that_it_had_after_a_loss`.

**Cost.** A job with a large share is not made up for the time that it gave to others in that minute, or was owed before it.
