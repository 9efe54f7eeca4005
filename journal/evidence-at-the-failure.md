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

## Stepping and debuggers

`--step` ran untraced and in real time, so that a debugger could attach. Timers ran on at each stop, elections were left to chance, and it missed failures that a plain replay hit. It now is a plain replay whose clocks are set to a speed of 0 at a stop. The processes still answer, so `etcdctl` or `vtysh` works in its shell.

But a process has only one tracer.

| How a debugger gets in | Verdict |
|---|---|
| The timekeeper lets go of the process | Not built. Its filter stays, and every timed wait would fail with no tracer to serve it |
| Nothing is traced, and the others get SIGSTOP | Not built. Their clocks go on, so all leases have run out when they wake |
| **One process is untraced from its start (`--debug`), and the others' clocks stop while a debugger holds it** | It must be named beforehand, and its own clock goes on. If it draws another part than in the trace, the run starts again |

gdb and Delve show as a tracing stop in /proc. A JVM at a breakpoint only looks asleep. Winnow has to pass JDWP on into the process's network anyway, so it counts the suspensions there.

## What a page hid, and what Wireshark did

A binary call of a periodic kind was never shown, since counters make each differ from the last. A call is now shown the first time that it says something, unless over 20 of its kind, and most, are new. Wireshark looks for HTTP/2 only on HTTP's ports, so a capture gives it port 80.

All 19 results of Kestrel's and Heron's triggers had a passing run to compare with. One of Osprey that `--max-seconds` had cut short had none.

## Is a stepped replay as good?

`python -m bench.stepping` made three plain and three stepped replays in turns of each of the 19 results of Kestrel's and Heron's triggers, with a pause of 1 s at every stop. The plain ones hit 56 times of 57, and the stepped ones 57 times. Those results are dependable, so this would not show a small loss on a flaky one. It was not measured with `--debug`.

Delve 1.20 was tried once, on a toy in Go. It attached under `--debug`, held the process at the faulty line for 5 s and printed its data, and the replay then hit. `--keep` left that panic's core.

## From a farm

| Option | Verdict |
|---|---|
| Keep the evidence of every certificate's replays | Not built. Each search would write cores that few ever read |
| A new kind of blob | Not built. It would need its own retention, audit, backup and rule of who may read it |
| **On request, three replays, and each that hits carries an archive in its log** | Chosen. The farm already checks, stores and guards logs. The coordinator takes the archive out as it is downloaded |

The archive takes 64 MiB at most. Each file is a gzip member of its own, the smallest first, so a core that proves too large is left out and named. A second machine checks the log, but cannot check the archive, which is the controller's own output.

## Still open

- Other threads have only their stack pointer and counter, and no thread has its floating-point registers.
- The program is kept, but not the libraries that came with its build.
- A result that `--max-seconds` has cut short may have no passing run, since its search made none. That was so for both of two of Osprey.
- Nobody who has read only the manual has yet found a faulty line in Go, C and Java from this evidence.
