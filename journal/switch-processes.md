# One process for all switches, or one each

**The problem.** A process for each switch isolates them and could use more cores. But Winnow must see
every message in one order, decide on it, and walk every table, so all traffic passes through one
process whatever we do.

Both are built, as `--switch-processes shared|each`. With `each`, the sockets stay with Winnow, and a
call on a switch is a round trip over a pipe.

`python -m bench.recording --seeds 1 2 --switch-processes shared each`, on an idle 8-core VM: the
sample controller fuzzed for 200,000 events on `fat-tree:400`.

| | Seed | Run | CPU an event | Memory | Start-up, with the controller's |
|---|---|---|---|---|---|
| shared | 1 | 29.9 s | 26 µs | 60 MB | 0.50 s |
| shared | 2 | 27.8 s | 29 µs | 59 MB | 0.52 s |
| each | 1 | 45.8 s | 140 µs | 1,086 MB | 3.0 s |
| each | 2 | 43.4 s | 141 µs | 1,102 MB | 3.4 s |

**Shared is the default.** A switch spends 2 to 11 µs on a message, and a round trip costs ten times
that, so there is nothing to gain from more cores. Memory is the proportional set size: the forks
share little for long, because Python writes to every object whose count it touches.

Not built: switches that own their sockets and ask Winnow about each message. It has the same round
trip, and would make the order of the recording a guess.
