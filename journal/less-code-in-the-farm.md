# Less code in the farm

The coordinator, the API, the pages, the operator's tools and their commands held 8,850 lines of code, not counting comments and docstrings. The aim was 1,450 fewer, with every promise kept.
**That was missed: the changes below removed about 900.** This entry says what each one saved, and what was looked at and kept.

| Change | Lines saved |
|---|---|
| A night on one machine runs the real coordinator and workers, in place of a second scheduler | 111 |
| A route of the API is a function from records to a record, and the client's calls share two helpers | 287 |
| A farm's configuration is changed in place, and is no longer copied at each step | 124 |
| The three kinds of job share their handling of audits, and one rule divides the shares at every level | 130 |
| One place gives every command `--json`, and reports the farm's refusals | 231 |
| A coordinator tells of its writes in its bulletin, and not in a message of their own | 24 |

About a hundred of those lines are only a change of style: a long list of imported names became the import of their module.

## One scheduler

`winnow fuzz --keep-going` had 325 lines of its own for deciding what to fuzz and what to minimize. Every change to a night had to be made twice, and the fuzzer's figures were taken on the scheduler that a farm does not use.

| Option | New code | Why, or why not |
|---|---|---|
| Start a farm in the folder, as `winnow up` does | almost none | It needs five stores with their NATS servers, open ports, 2 GiB of free disk and three copies of each trace. A command that is killed would leave that farm fuzzing, with nobody watching. Not built |
| **One coordinator and its workers in one process, with SQLite and a folder for storage** | 200 lines | Chosen. Everything ends with the command |

So the saving is small, and the gain is that there is one scheduler. In 300 s on two busy cores, with all of the sample's bugs on and one seed, the old scheduler certified two bugs and the new one three. That shows only that the new one works.

With a single worker it did not work at first. `winnow fuzz targets/kestrel/buggy.toml -t leaf-spine:8 --keep-going --seconds 150 --seed 3` found 17 failures and finished no search, where the old scheduler had finished two. Six searches were taking turns on the one worker. A night now begins no more new searches than the farm has workers. The same command then certified one result, which named the bug of 7 of its 22 failures. With `--seed 4` it certified none: its one search had made 79 replays when the time ran out. These are single runs on a busy machine.

What a user loses: Ctrl-C no longer waits for the runs that are under way, so their counts are missing from the coverage. The folder's layout has changed. And a replay takes a whole worker, where up to three used to share a core. That matters only for replays in real time, since the others no longer wait.

One surprise: on a farm, a controller that cannot start is tried six times for each of three campaigns, with growing pauses, before the night fails. That is right for 600 machines, of which some may be broken, but a user at a terminal would wait for minutes. The command now makes one run with no inputs first, and fails in a second.

## The API

Each route said its types three times: in its signature, in `responses=` and `openapi_extra=`, and in the call that parsed the body. Four parsers differed only in their error's first word. FastAPI derives all of that from a signature, but only for pydantic's models, and our records are msgspec's.
`api/routing.py` now does it for those, in 80 lines. It also gives every route its check of the token, so a new route cannot forget one. The old and the new `/openapi.json` list the same paths, parameters, bodies and answers, and `/metrics` has the same series.

Litestar understands msgspec itself, and would replace about 30 of those lines. That did not seem worth a change of framework.

## Two rules that went

A coordinator used to announce a new job to the others at once, on a subject of its own, and to wake its reader for that. The version of its latest write now rides in the bulletin that it sends ten times a second anyway. A job can start up to 0.2 s later, and takes tens of seconds.

`winnow configure --nats-server` only set one key of `store.json`, which operators edit anyway.

## What was kept

`vulture` found no dead code here, and a search for duplicates found only records of the same shape. What is left is mostly features that were asked for, or rules that a fault test once showed to be needed.

| Candidate | Lines | Why it stays |
|---|---|---|
| The three kinds of precedence in the scheduler, and the refund of stalled time | about 60 | Each mended a run in which work did not resume within 30 s ([breaking the farm](breaking-the-farm.md)). To merge them needs fault runs on separate machines |
| Counting the workers that no waiting job may use | about 35 | Without it, a small farm pre-empts the wrong worker for ever ([not trusting workers](not-trusting-workers.md)) |
| Forgiving the loss of a worker that calls again | 16 | No test needs it. But without it, ten short partitions during one long task would make a healthy job pause |
| The throttle on planning | about 70 | It is what lets three coordinators serve 1,000 workers ([what an attempt costs](what-an-attempt-costs.md)) |
| The account of workers' time | about 45 | Two benchmarks read it |
| One class for following a log, for tokens, workers and bugs | none saved | The class would be as long as the three loops that it replaces |
| A job's progress as a `Job`, and not as a record of its own | 22 | A field that returns to its first value, such as `reason`, could not be told from one that was left alone |
| Loading each command's module only when it is run, so that no import need hide in a function | about 50 | `--help` and completion would have to import everything |
| `async-lru` for the cache of drawings, and `psutil` for a local farm's processes | about 25 | Two more dependencies, for little |

The next real saving is in the product and not in the code: `winnow campaign` and `winnow night --count` do nearly the same by two separate paths, from the command down to the worker.
