# A space in Winnow's path hid a forbidden line

**Found by** an independent check of one run's verdict at 8211b88c.

**How it showed.** A start script set `LD_LIBRARY_PATH`, and its C program printed a forbidden line before a `controller-crash`. The line died in its buffer, and the run passed.

**Cause.** `LD_PRELOAD` cannot hold a space, so from such a path the library that flushes lines is found through `LD_LIBRARY_PATH`. The timekeeper restored only the first variable, and a traced run read no buffer before a kill.

**Fix.** The timekeeper restores both. And before a kill, the buffer of any process that has not loaded the library is read from its memory, whatever the reason.

**Test.** `test_they_are_sent_from_there_though_a_start_script_sets_the_loaders_path` and `test_a_kill_loses_no_forbidden_line_of_a_program_that_could_not_load_the_library`.

**Cost.** A target with `never` has each process's memory map read before a kill.
