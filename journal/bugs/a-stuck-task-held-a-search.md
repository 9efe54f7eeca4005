# A task that hung on one machine held its search for up to 40 minutes

**How it showed.** Searches on real farms had stood still for over 20, 31 and 45 s, and those runs kept nothing that shows why. So we had each kind of task hang in turn, on two of five simulated machines that kept calling. A survey that hung for 100 s held its search for all that time. So did the making of a result, and four hung replays of one certificate. We cannot prove that these were the causes of the earlier standstills.

**Found by.** An independent reading of the documents at 8c64a323, and that simulation.

**Cause.** Only a replay that had started in real time was ever compared with its like. Any other task was taken back after twice its limit and 20 minutes. Two sick machines can also hold four of a certificate's five replays. Only three could be stopped, and only once three others had ended.

**Fix.** A task that is held for 12 s, and three times as long as the job's other tasks took, goes to another machine (`health/stuck_tasks.py`). A job gives up on two machines at most, and only while three others are left.

A certificate's replay may also be compared with a single hit, but must then take ten times as long. The first three that are stopped count against the certificate, as before. The fourth is merely lost, as on a dead machine. All five replays that are judged must then be hits.

The first form of that fix forgot a machine after five minutes, and then stopped the third try too. So a task that takes longer on any machine never ended. The third try is now always waited for.

**Cost.** A task that is far slower than all before it, on any machine, is begun three times. That wastes 24 s, or six times the longest earlier task. An installation goes on meanwhile. Five hits of nine starts can now certify, and the stated rate is then five of eight. That takes four hung replays on two machines, and five hits with no miss. A controller that hangs at random on every machine does that in under 15% of its batches whatever its rate, and far more seldom on five machines.

**What is left.** A hung replay whose like take over 10 s is waited for three times as long, since until then it looks like a slow one. On a farm of three machines, no machine can be spared. The job's status names the worker in both cases.

A shortage of CPU looks much the same from outside. On four workers whose cores were taken by other work, three searches together made about one replay in 2 s, while a worker was told to rest for up to 113 s. The earlier standstill of 20 s came with much unexplained use of CPU, so it may have been such a rest.

**Since then.** [Every stopped replay counts again](a-fourth-hung-replay-was-not-counted.md).

**Less patience was tried.** With a limit of 28 s, or a quarter more than the slowest task so far, a hung task is moved after 28 s in place of 60. But a healthy task of 50 s after others of 20 s is then begun three times, and its search takes 140 s in place of 83. Slow tasks are far commoner than hung ones, so this was not kept. It is in `bench/alternatives/less-patient-scheduling.patch`. Running a second copy beside the first would cost no time, and has not been tried.

**Test.** `tests/farm/simulation/test_stuck_tasks.py`.
