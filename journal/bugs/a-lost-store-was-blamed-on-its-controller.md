# A controller was blamed while its store was down

**How it showed.** With no `needs`, four of Plover's first six runs failed when the fuzzer left its store's machine down.

**Found by.** An independent reading of the documents at 8c64a323.

**Cause.** Replicas had to do without any machine that they did not list.

**Fix.** If the replicas have called a group that now has no majority, a lasting violation of a built-in invariant gets no verdict, and the run names `needs`. A crash still counts.

**Cost.** A controller that should do without such machines, and cannot, gets status 4 in place of 1.

**Test.** `test_a_controller_is_not_blamed_while_the_only_machine_of_its_store_is_down`.
