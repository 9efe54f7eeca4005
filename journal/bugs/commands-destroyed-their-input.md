# Commands deleted or overwrote their own input, a smaller result, or other files

**How it showed.** An independent check found six cases. `winnow minimize m.uncertified.trace -o m.trace` deleted its input. `--work DIR` deleted every file in DIR with
`attempt-` in its name. A second `minimize` with a small budget replaced a result of 4 inputs by one of 12. `replay --logs` and `export -o` wrote over the trace that they had read.
`minimize -o FIFO` replaced the pipe by a plain file. And `record` renamed its trace without syncing it.

**Found by.** An independent review of `422eb5c`.

**Cause.** There were five ways to write a file, and each command made its own checks, or none.

**Fix.** `trace/saving.py` is the one way. It writes a draft, syncs it and renames it. The readers of traces, scenarios, topologies and targets note what they read, and no output
may be one of those files, under any name. Only a plain file is ever replaced. The search reads the result that is already at `-o`, and keeps it unless its own is no larger.
Its logs have a subfolder of their own, where it deletes only those that its entries name, and it refuses an `entries.jsonl` that it did not write.

**Test.** `tests/cli/local/test_files_are_kept.py` and `tests/trace/test_saving.py`.

**Cost.** Two syncs for each output. The logs of replays that are not kept are not synced.
