# An upgrade to a 32-bit build lost the clock

**How it showed.** A correct 32-bit build crashed right after its upgrade, since its time of day had gone back by all that was skipped before. And a `clock-jump` after such an upgrade did nothing, so a build that cannot bear one passed.

**Found by.** A lead of an independent check of the testbed, reproduced at 6ab5cabb.

**Cause.** A 32-bit program cannot be given the shared clock. [Only those of the start-up counted](images-lost-the-shared-clock.md), and none spoilt a run in which time had been skipped.

**Fix.** An upgrade is a start too, until its processes are ready and the network has settled. If a program of a start goes by the machine's clock after time has been skipped, the run is made again in real time. A jump that such a build cannot see gives no verdict, whether it came before the upgrade or after it.

**What failed.** An independent attempt to break that fix ran a 32-bit tool as an input, in the same burst as an upgrade, and lost all later jumps. Only the target's own processes count now. So a 32-bit `ready` command still lacks the skipped time, as a second attempt showed.

**Cost.** `fuzz --upgrade-from` a 64-bit build to a 32-bit one needs `--real-time`, and says so.

**Still open.** A 32-bit tool that runs outside any start still reads the machine's clock, since to count it [stopped the fuzzing of correct controllers](images-lost-the-shared-clock.md): `test_a_32_bit_tool_that_runs_after_the_start_up_sees_the_skipped_time`.

**Test.** `test_a_32_bit_build_is_not_blamed_for_time_that_was_skipped_before_its_upgrade` and the two after it.
