# Less code in the switch, the users' files and the testbed

**The problem.** The source had to shrink while it gained new parts. The emulated network, the trace and the files that users write, the testbed without its gate and clock,
and the local commands had 12,400 lines of code between them, not counting comments. They had to lose 1,300 without getting slower, and without changing what
any controller sees, since most controllers that meet Winnow will be ones that we never tested.

**What we expected, and what we found.** We expected dead code, and rules that the clock for skipping idle time had made needless. There was almost none of either. A dead-code
finder named nothing but constants from the OpenFlow specification. What a coverage run of these folders' tests left unrun was mostly error messages, and code that runs in child processes or
for other folders' tests. Nearly all of the saving came from things that were *said twice*: a record and its copy for the file, a result and the object that computed it, a request's type and its reply's.

## What was removed

The figures are lines of code, net of what replaced them. They come to 1,320, which is counted from the commits. Its division among the rows is rough, since one file often had several of these changes.
Some of it, perhaps a tenth, is only shorter import lists and expressions that were given a name so that they fit on a line.

| Before | Now | Saved |
|---|---|---|
| Each handler of an OpenFlow message took the switch, the connection, the time and a record of effects as arguments, and built its own reply's header | The switch holds the time and the effects of the current call. A handler returns only bodies, since the type of every reply is its request's plus one | 140 |
| A frame's way through a switch was collected in lists, copied into a result, and then gone through again to count it | One passage fills the result as it goes, and counts on the way if the frame is real | 50 |
| Fourteen multipart replies, each with its own list, length field and counters, and an enum beside their table | A generator for each, named as in the specification. Entries, groups, meters and ports share one class of counters | 100 |
| Message types as an enum and again as names; header layouts as bit offsets worked out by hand; three caches for short inputs | The names alone; a header as its fields in order; one decorator | 120 |
| The check of the invariants kept three sets of faulty walks, every dead end of a walk, and the links in use, which nothing read | One set, and only the dead end that is to blame | 85 |
| Tables, groups, meters and wiring: an `add` beside each `modify`, and a toggle for each thing that can go down | One of each | 65 |
| The target file and the `Target` record listed the same fifteen keys, and copied them one by one. Functions checked each range | Both inherit from one record. A range is part of a field's type, so msgspec enforces it in files, in traces and in the farm's requests alike | 215 |
| Three records that mirrored a scenario's line, ordering and selector under the file's keys, with conversions both ways | They are made from the real records and one table of renamed keys. A new key is now one field | 95 |
| A row in the table of inputs for each recovery, which repeated its failure's fields | A recovery has only its words | 80 |
| The testbed's classes took up to eight collaborators each, and stored them one by one. There were two ways to open TLS, to split output into lines, to run under a reaper and to lock a folder | They take the exchange, which has the others. One of each | 185 |
| The local commands: a class for a folder of logs, a live display from a library, options spelled out in each | Plain functions, and shared options | 185 |

`testbed.py` had grown to 505 lines, and is now two files. `deployment.py` builds the parts of a run and says which replicas are healthy, and never waits. `testbed.py` is the loop, and all that waits on it.

The bug's page and the check of a fix then lost 150 more. Every function of the page took the run, the suspects and the numbering of the steps, and a run now carries the other two.
`winnow replay` and the check of a fix each had a loop that ran replays side by side, and now share one. What is left there is rules of presentation and of evidence, which we did not touch.

## How we know that nothing changed

- **The switch.** `bench/same_switch.py` sends 80,000 random messages, of which 30% are damaged, and hashes every byte that comes back, every description and warning, and the verdict on each invariant after each message.
  That is 440,200 observations. The hash is the same before (`422eb5c`) and after.
- **The users' files.** We made 6,600 random mistakes in four target files, a topology and the scenario lines of the tests, and gave each file to the old loader and to the new. Neither crashed.
  They disagreed on three files, because the new one refused a duration of over a billion seconds, and that limit was then removed. Every other file that both accepted gave the same build's hash, or the same scenario line.
  277 errors are worded differently, and most of those now name the key. 98 name another line, and in each of the sorts that we looked at the new line was the right one. The old code found lines with regular expressions,
  and lost its way under a dotted key or in a second `[process.env]`. The new code parses ever longer prefixes of the file with `tomllib`, until the key appears.
- **The pages.** For 87 traces, 40 of them certified results, the page, the packet capture and the timeline are the same byte for byte.
- The comparison of the loaders caught one real mistake. With the records shared, an empty `ready` of a process was left out of the encoding, since msgspec omits a default only if it is the very same object. That would have
  given OVN's target, and any like it, a new build hash.

## Speed

The two versions ran at the same time on one core of a busy machine. Each figure is the best of twelve, from the messages of `bench.fabric` on 400 switches, in two such runs.

| | `422eb5c` | Now |
|---|---|---|
| A FLOW_MOD with a new entry, µs | 4.0, 4.2 | **4.4, 4.8** |
| A barrier, µs | 1.4, 1.3 | 1.4, 1.5 |
| The statistics of 32 or more flows, µs | 35, 35 | 37, 36 |
| A packet-out over one link, µs | 10.7, 10.5 | 9.1, 9.0 |
| The first check of the invariants, ms | 18.7, 18.7 | 15.4, 15.6 |

The first version of the rewrite was 1 µs slower for each FLOW_MOD and 0.4 µs for each barrier, because it looked an entry up twice and sent barriers through the general path. Both went back to what they were, for seven lines.
Flow statistics also went back to one `pack` call for each entry.

A whole replay costs what it did. `bench.own_cpu --seed 1` gave 80, 82 and 89 µs of Winnow's own CPU for each event of a long replay before, and 81, 85 and 97 after. A small replay took 247, 269 and 316 ms before, and 234, 237 and 293 after.
The machine's other cores were busy, and the later version also has other changes of the same day, so those differences mean nothing.

We looked for a simple gain, and found none. A profile is as flat as [it was](winnows-own-cpu.md#where-it-goes): the dearest single line is the `send` on a socket, with 7%. The one lump is the start of a reaper for each replica,
which is a quarter of Winnow's own time in a small replay. About half of that is Python's own start. Loading the reaper from cached bytecode saved 1 to 2 ms of its 15, which is under 1% of a replay, so we left it.
One reaper that forks the others would save about 6% of a small replay, by our estimate. It was not built, because the timekeeper adopts each reaper by its process id, and the CPU time of a run is counted through them.

## What was considered, and kept

| Part | Lines | Why it stays |
|---|---|---|
| Finding idleness from `/proc`, crowds of threads, spinning, and the count of stalls | 230 | Certificates are earned in real time, and the timekeeper does not run on every machine. Without these, a run in real time would end too early or never |
| Learning the controller's batching delay | 110 | We had hoped that skipping would make it free to wait for half of `grace` in every settle. But the heartbeats of that time still cost CPU and fill the trace, and in real time the wait is real |
| Sharing one walk among the addressees of a flooded frame | 50 | [The check is 20 to 35 times as slow without it](incremental-checking.md) |
| Asking the kernel who holds a socket | 30 | It is the only way to know a caller in a container that forbids diverting |
| The facts in `winnow check --json`, beside its remarks | 60 | They are not documented, but the tests of real controllers assert on them, and would be weaker if they searched sentences |
| A process for each switch | 45 | It was asked for as an option |
| The `Action` type, which lists the kinds of input a second time | 30 | The type checker finds a misspelt kind through it, and msgspec refuses one in a trace |
| Pydantic for the users' files | | Its errors have exact paths, but the records must be msgspec's for the trace, so every record would exist twice again |
