# A daemon outlived a SIGKILL to all of Winnow

**How it showed.** Under `--real-time`, a process that had left its group ran on after Winnow and its reapers were killed together.

**Found by.** An independent check of one run's verdict at 8c64a323, whose first fix left this open.

**Cause.** A reaper had the kernel kill only its command's group.

**Fix.** Whenever a command is found idle, Winnow ties each of its processes to a pipe that sends SIGKILL as it closes. A PID namespace would change `{pid}`, and is often denied. A daemon that has only just been started can still escape.

**Test.** `test_a_daemon_of_an_untraced_run_ends_when_all_of_winnow_is_killed`.
