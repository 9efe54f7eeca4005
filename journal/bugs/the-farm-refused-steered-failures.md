# The farm refused the failures of steered runs

**How it showed.** Nights of a minute on Gannet and Osprey lacked 7 of 7 and 8 of 10 failing traces, and the first got no verdict. The workers kept those in quarantine, with "it is not a run of what its job fuzzes". Three in four runs of a controller with a store are steered, so most such failures were never minimized.

**Found by** a trial of the scripts for 600 workers, on three machines. It was in no release.

**Cause.** A coordinator takes a worker's trace only if its seeds are those that the target draws. The seed of steering is Winnow's own, and came later. A farm that trusts one machine, as under `winnow up`, skips that check.

**Fix.** That seed is allowed too. It is only a number, and names no program.

**Test.** `test_the_farm_takes_a_steered_runs_failure_but_none_with_a_seed_that_no_fuzzer_draws`.
