# Runs that were not traced were still misjudged

**How it showed.** An unflushed forbidden line was missed if its static program used musl, or was killed in mid-run. A refused `rename` that was not logged was blamed. Later code passed outside a repository, and in a replay with `--real-time`.

**Found by.** [The first fix](untraced-runs-were-misjudged.md) left those open.

**Cause.** As before.

**Fix.** musl's buffer is read too, and both are read before a kill. The preloaded library notes each `EXDEV`, which takes a failure's verdict unless something has taken that name since. If a recording has noted no file, any newer code counts. A miss of such a recording under `--real-time` is followed by one traced replay, which is asked only what it opened.

**Cost.** Such a miss takes twice as long.

**What failed.** An independent attempt to break that fix lost a crash's verdict to a true `EXDEV` from /dev/shm. One of the two names must now lie in the build.

**Still open.** A static program loads no library, and `--real-time` traces nothing, so a refused `rename` that it does not log leaves no sign. To doubt every such failure would take all verdicts from controllers in Go. A traced second run could show the refusal, but it would double the time of each such failure, come after its trace has been saved, and do nothing where `ptrace` is denied. That was reasoned, and not built.

**Test.** `test_a_line_that_a_static_program_never_flushes_counts_in_an_untraced_run`, `test_a_rename_that_an_untraced_run_refuses_is_not_blamed_on_the_build`, `test_a_recording_that_was_not_traced_does_not_pass_on_later_code`.
