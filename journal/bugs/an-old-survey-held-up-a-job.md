# A job that was open in an upgrade waited for ever on two workers

**How it showed.** The farm was stopped between a job's two surveys. After the upgrade, the job said that it needed another machine.

**Found by.** An independent check of the operator's tools at 8c64a323.

**Cause.** The earlier release's outline had fewer fields, so no new one agreed with it, and its maker was barred from surveying again.

**Fix.** A coordinator that takes a job over ignores unconfirmed surveys.

**Cost.** One survey more, if a job changes hands between its two.

**Test.** `test_a_survey_from_before_an_upgrade_does_not_hold_up_a_job_on_two_workers`.
