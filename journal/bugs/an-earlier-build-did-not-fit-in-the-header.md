# An earlier build did not fit in a trace's header

**How it showed.** A controller had 10 MiB of `files` and an invariant of its own. `winnow replay --target` and `regress` on a farm gave no verdict on any build, since "the trace's header would be too large".
And a hostile trace could nest hundreds of earlier builds, each of which costs a folder in every run.

**Found by.** An independent check of [a fix](a-laxer-limit-in-a-variable-passes-for-a-fix.md).

**Cause.** The recorded build's files were written with the rest of the target, in a block of at most 8 MiB. Nothing limited the nesting.

**Fix.** They are written in the block of files, with a slash before the path for each step back. A target holds at most 16 earlier builds.

**Test.** `test_the_files_of_earlier_builds_need_not_fit_in_the_header` and `test_earlier_builds_cannot_be_nested_without_end`.

**Cost.** An earlier version refuses the log of such a replay, which it would have misjudged. The builds' files together must fit in 64 MiB, as they always had to.
