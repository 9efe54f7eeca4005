# A broken build's campaign waited behind long ones

**How it showed.** On four machines, of which three ran long campaigns, an urgent one on a build that could not start was still open after 120 s.

**Found by.** An independent check of the scheduler.

**Cause.** It takes three machines to blame a build, and no fuzzing was stopped for other fuzzing. With several coordinators there was a second cause: only tasks beyond their share could be stopped, and those could all be on machines that the job may not use.

**Fix.** A campaign that waits for another machine's word is served as the check of a run is. And for a job that stands still, a task within its share is stopped in place of those that are of no use.

**Cost.** A campaign that is stopped for it begins its run again.

**Test.** `test_a_broken_build_is_tried_on_other_machines_though_long_campaigns_hold_them`.
