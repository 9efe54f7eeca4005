# Too few file descriptors were an internal error

**How it showed.** After `ulimit -n 1024`, a run on 400 switches ended with a traceback.

**Found by.** An independent check of single runs at 8c64a323.

**Cause.** Nothing caught EMFILE.

**Fix.** It loses the run wherever it comes, with the advice to raise the limit.

**Test.** `test_too_few_descriptors_lose_the_run_and_say_so`.
