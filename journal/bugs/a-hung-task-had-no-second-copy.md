# A search waited minutes for a hung task

**Found by.** The work on [stuck tasks](a-stuck-task-held-a-search.md), which left a test that was expected to fail.

**How it showed.** A hung task was moved only after three times as long as the job's other tasks took. If no machine could be spared, that took up to 40 minutes.

**Cause.** The only remedy was to stop the task, and a task that hangs looks like a slow one.

**Fix.** After 25 s, and a quarter longer than any task of its kind, a copy begins on another machine. The first answer counts, and the others are stopped. The copy of a replay is a further attempt with its own number, and no verdict is sealed until both have ended or stopped. So no replay starts after its verdict.

**Cost.** A task that is slow on every machine takes up to two more workers, out of its job's share.

**What is left.** A replay that has started in real time, for a certificate or of the whole trace, gets no copy, since its hanging counts against the controller. Nor does a replay of a job of replays, a step of the experiments that sort a result, or any replay before the search's first has ended.

**Tests.** `test_a_hung_task_holds_no_search_for_30_s_though_its_others_are_slow`, `test_a_copy_runs_beside_a_hung_task_though_no_machine_can_be_spared`.
