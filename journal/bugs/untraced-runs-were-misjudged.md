# Runs that were not traced were misjudged

**How it showed.** Under `--real-time`, a forbidden line that a static program never flushed was missed, and a `rename` that the build's overlay refused was blamed on the controller. Such a trace, or one of an earlier release, passed on later code.

**Found by.** An independent reading of the documents at 8c64a323.

**Cause.** Only the timekeeper flushed lines, made renames and noted files.

**Fix.** As a run ends, the buffer of glibc's stdout is read from each process's memory. A failure whose log names a cross-device link gets no verdict. A whole replay that skips time is traced anyway, so it notes its files, and does not pass if one in a repository is newer than the recording. To trace every recording was rejected, since `--real-time` is the way to run what cannot be traced.

**Test.** `test_a_line_that_a_static_program_never_flushes_counts_in_an_untraced_run`, `test_a_rename_that_an_untraced_run_refuses_is_not_blamed_on_the_build`, `test_a_recording_that_was_not_traced_does_not_pass_on_later_code`.
