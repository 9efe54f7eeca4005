# A timer's overruns were lost while time was skipped

**How it showed.** `timer_getoverrun` said 0, an ignored signal restarted a socket's timeout, and a late starter's `stat` in `/proc` stayed as it was opened. A controller that went by one of those was blamed.

**Found by.** An independent reading of the documents at 8c64a323.

**Cause.** The timekeeper fires such timers itself, finds such waits only afterwards, and gives out a copy of that file.

**Fix.** It counts overruns, keeps the deadline of an interrupted wait, and has the run made again in real time if the copy stays open over a skip. A first attempt, to begin anew at `timer_getoverrun`, failed because the second run is traced too.

Still open: a question to an outside program by a file or a datagram looks like any write to a log, and its answer comes only after the failure, so a doubt would have to cover every controller that logs outside the run. `sigwaitinfo` and a signalfd give too few overruns, and before Linux 6.13 a file may seem too young.

**Test.** `test_a_controller_that_counts_the_overruns_of_a_timer_is_not_blamed`, `test_an_ignored_signal_does_not_restart_a_sockets_timeout`, `test_a_controller_that_keeps_a_late_starters_stat_open_is_not_blamed`.
