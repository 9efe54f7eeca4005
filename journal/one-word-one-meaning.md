# One word, one meaning

**The problem.** The code spoke a private language. After the redesigns, 34 class names were each used two to four times, so a search for `Step`, `Run` or `Plan`
found unrelated things. "Turn" was a pass of the testbed's loop, a job's share of the farm, a worker's change of activity and a slot in a queue. "Fence" and "set aside" had three
meanings each. `trace/` had 34 modules, `cli/` 25 and `fabric/` 24.

| Option | Why, or why not |
|---|---|
| Leave the names, since a module's path tells them apart | That works in an import, and not in a traceback, a search or a sentence |
| Rename everything, stored fields and tags too | Ledgers, results and a night's book could no longer be read, nor old and new nodes be mixed in an upgrade |
| **Rename in the code, and keep every stored or sent name** | Chosen. Where two classes clashed, the one whose name is no tag on the wire gave way |

| Was | Is |
|---|---|
| a turn of the loop, `Testbed.turn` | an iteration, `run_once`. A *turn* is only a job's |
| an attempt is fenced off | it is *written off*. Only a store is *fenced*, before an epoch starts |
| a bug, a damaged file or a superseded ledger is set aside | muted, quarantined, preserved. Only a search is *set aside* |
| `Desk`, `Shelf`, `Lookout`, `Booth`, `Duty`, `Deed` | `Frontend`, `TraceRegistry`, `StoreMonitor`, `ChildHandle`, `Assignment`, `CauseInput` |
| three kinds of keeper | `Tenure`, `BlobSupervisor`, and the *reaper* of a process's orphans |
| the fuzzer's `Author` and `Stage` | `SketchWriter`, `SketchPlayer` |

Older entries of this journal keep the words of their day.

**What is left.** The old words survive where they are stored: `deeds` in a job's cause, the tag `Survey` in a worker's pipe, and the file
`ledger/set-aside-*.sqlite`. Words with no match in the field, such as a night's *book* and *shift*, are in [the glossary](../docs/glossary.md). A test keeps class names
apart, and another checks that each source file that a guide names exists.

**Dead code.** We expected the redesigns to have left much. Vulture, run on `src/` alone so that tests would not count as users, found one method, one type alias, and two stored fields, which stay.
The in-memory storage, which only tests and benchmarks use, moved to `tests/`.

**`make quick`.** The tests that need no farm and no sample controller took over four minutes on two cores, most of it in six files of seeded simulations and fault runs. Marking each slow
test would let an unmarked one make the selection slower unnoticed. So `tests/quick.txt` lists what is in, with a few cases from those files: some 1,000 tests in 38 s.
