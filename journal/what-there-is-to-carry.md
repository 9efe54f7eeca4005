# What there is to carry: code, old formats and the checks' time

Three aims of this release were to end with less code than `984b4db8`, to convert stored formats in one place, and to run all checks in 15 minutes. **All three are missed.** This says what was tried, and what is in the way.

## Code

| | `984b4db8` | Now |
|---|---|---|
| Lines of Python and C in `src/`, without blanks, comments or docstrings | 75,034 | 89,400 |
| Branches in 100 of those lines: conditions, loops, handlers, cases, and each `and` or `or` | 28 | 28 |
| Numeric constants at the top of a module | 1,494 | 1,790 |

Every package has grown. About half of the growth is in `testbed/` and `fabric/`, which gained routers on real links, P4Runtime, gNMI and the reading of crashes.

| Attempt | Lines saved |
|---|---|
| [One judge](one-judge.md) | none. The code moved |
| Names that nothing uses, by vulture. Of 29 functions and attributes, most are called by a library | under 20 |
| Passages of six lines that stand twice. There are 14 pairs, and those that were read are imports, signatures and lists of fields | none |

So the size is neither dead code nor copies. It is rules, each with a test that shows a wrong answer or a loss without it. Only a promise that is withdrawn would take many of them along, and none was.

## Stored formats

Some 30 files mention an earlier release. Reading those places gave three sorts.

| Sort | Examples | Can it be converted on loading? |
|---|---|---|
| The old record says the same in another form | a trace's speed, flags and judges (`trace/old_*.py`, `targets/old_judges.py`), a night's book, a job's verdict, a pack in an outbox | Yes, and these are |
| The old record lacks a fact | a crash's stack and remarks, a bug's build, who made a survey | No. The field is None, and the reader must know what it may then conclude |
| The fact can be worked out, but only from other records | the runs of an old night, from its shifts, its book and the traces that name it; an old split or duplicate | Only by a migration that reads and rewrites the whole ledger |

That migration was **not built.** It would replace branches in about five files by as much code of its own, and would rewrite users' only copy of their history, which today is only read.

## The checks' time

Each test [reserves cores](sharing-cores-among-tests.md). On 20 cores, 7,582 tests took 34 minutes 51 s, or 42,000 core-seconds. The cores were idle for about a third of that, with no tail to speak of: the last test ended a minute after the machine began to empty.
So the work is about 27,000 core-seconds, which is 14 minutes of 32 cores with none idle, before two minutes of installing and linting.

| Option | Gain |
|---|---|
| Compile the tests once, beside the lint, and not in each of 40 processes | a process collects in 7 s, where it took 23. Kept |
| Reserve fewer cores | at most a third. Not tried again: tests of replay [failed](sharing-cores-among-tests.md) whenever they were crowded |
| Shorten the fault tests | not allowed. [A split of two](sharing-cores-among-tests.md#on-a-host-that-is-three-times-slower) was found less strict, and undone |

Even perfect packing would miss the aim. The tests would have to share farms and recorded traces.

## The demo

It should end within 90 s on two cores. With all of Kestrel's bugs on, three runs took 85, 100 and 117 s, mostly on a bug that needs ten inputs. With only five of its short races on, five runs took 59, 60, 61, **98 and 125 s**. That was kept. The host was busy, and each run has a seed of its own. In one slow run it took twelve fuzz runs to find a failure, and in the other the search was slow.
