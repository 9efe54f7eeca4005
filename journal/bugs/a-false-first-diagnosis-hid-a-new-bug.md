# One machine's false first diagnosis made a new bug a duplicate

**How it showed.** In the simulation one machine found a new bug, and attached the diagnosis of a known one to its trace. The job ended as a `duplicate` with no search. It worked the other way round too: three traces of a known bug
that carried a new bug's diagnosis kept that new bug from being searched when another machine found it.

**Found by.** The project's own earlier notes. The second way was found by the fix's author, while reading the code for other cases.

**Cause.** The diagnosis that comes with a failing trace is made by the machine that found it, and nobody checked it.

**Fix.** A job remembers which machine made its diagnosis (`guessed_by`). Before such a job ends without a search, another machine diagnoses its trace (`job_runs/guess_run.py`). If that machine objects and a third agrees, or if the check
cannot be made, the failure is searched. A search needs no such check: the outline on which two machines agree holds a diagnosis, which replaces the finder's.

A machine can still keep a failure to itself, and nothing can show that it has. The other machines fuzz the same controller, so that costs only its share of the night.

**Test.** `test_a_false_first_diagnosis_does_not_make_a_new_bug_a_duplicate` and the two tests after it; `test_the_diagnosis_that_came_with_a_failure_is_worked_out_again`.

**Cost.** Each duplicate takes a worker for one reading of its trace, and two more writes to the ledger. The checks share the workers that samples get, so in a flood duplicates end later. A farm that trusts one machine makes no such check.
