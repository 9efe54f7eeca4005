# Evidence at the failure

A trial of the daily loop at 984b4db8 found that a crash left no core and no state folder, and that the 2,000 lines in a trace covered the last 230 of OVN's 1,340 seconds. `winnow replay --keep` now leaves those things.

## When it is taken

| What | When | Why then |
|---|---|---|
| Logs | line by line, as Winnow reads them | A process's output and its log files come in one order, with the run's clock beside them, and outlast its restarts and wipes |
| `collect` | after the last settle, before the processes are killed | It must ask living daemons. A crash that it causes is put aside, or the evidence would change the verdict |
| State folders | after the kill | A copy of a running store is torn. After a kill it is what the store would recover from |

One replay can take several runs, as when skipped time has misled it, or a crash has a random word. The last run is not always the one that is judged. So each run keeps its evidence under its id, and the command keeps the folder of the run that it reports.

## Cores

| Option | Verdict |
|---|---|
| Raise `RLIMIT_CORE`, and pick up the kernel's file | Not built. `core_pattern` belongs to the whole machine, and on most distributions is a pipe to systemd or apport. Go's runtime exits with 2 and leaves none |
| `gcore` | Not built. It needs gdb on the machine, and cannot attach to a process that the timekeeper traces |
| **The unwinder writes it** | It already has the dying process stopped, its memory and its registers. The format takes about 100 lines |

gdb shows the faulty line through a signal's handler, the data on the heap, and the other thread's stack, on either clock (`test_gdb_finds_the_faulty_line_and_its_data_in_the_core`).

## Still open

- Other threads have only their stack pointer and counter, and no thread has its floating-point registers.
- The program is kept, but not the libraries that came with its build, and a core that is cut to 1 GiB does not say so.
- A bug's page does not offer this yet, and `--step` has no shell.
