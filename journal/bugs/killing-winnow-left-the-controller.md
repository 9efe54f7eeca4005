# Killing all of Winnow's processes left the controller running

**How it showed.** Under `--real-time`, SIGKILL to Winnow and its children left the replicas that a script had started.

**Found by.** An independent check of single runs at 8c64a323.

**Cause.** Only a command's first process was tied to its reaper's life.

**Fix.** The reaper holds a pipe that sends SIGKILL to the command's process group when it closes. A daemon that has left that group still outlives such a kill, unless the run is traced.

**Test.** `test_what_a_script_has_started_ends_with_a_reaper_that_is_killed`.
