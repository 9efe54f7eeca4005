# An independent check of reclaiming, evidence and rolling upgrades at 1f2220dc

It recorded 138,211 requests among 263 faults. It was made on the commits from a487ea67 to 1f2220dc, on six cores, of which other programs used two at times. In the runs of `python -m chaos`, each node had a network and a disk of its own. Every seed was new, and was run once, but where this says otherwise.

| Run | Requests | Faults | What held |
|---|---|---|---|
| `--half --tls --haste`, beside `backup --reclaim` | 28,479 | 80 | Every check that was tried. All 1,973 traces came back, 452 of them submitted as they were being reclaimed. No replay of 2,981 began twice or after its verdict |
| `--half --tls`, upgraded node by node from e5950e67 | 38,750 | 42, of which 15 were the upgrades | All but J1. 2,601 traces came back, and 71 tries of what was revoked failed. Refusals took 0.1 s, and work resumed 13.3 s after two machines were lost |
| `--light --tls`, upgraded likewise from 984b4db8, with that release's clients and checks | 5,984 | 31, of which 12 were the upgrades | All but J1. 418 traces came back |
| `--half --bucket --early-results --haste`, beside `backup --reclaim` before that refused buckets, and clients of evidence and tokens | 30,965, and 2,652 of those clients | 23 | Every check that was tried. 2,024 traces came back, 229 of them raced. No result grew in 61 jobs that reported twice. None of 1,587 tries of 114 revoked tokens worked, nor any of another team's 381 requests for evidence. Seven jobs for evidence all gave it. Work resumed after 21.9 s |
| `python -m chaos.flooded`, for four minutes | 2,575 | 40 | All 469 failing traces were kept and counted once, also after a restore. One check was wrong: see below |
| `--half --tls --early-results` at e42ea2cd, after both fixes, with all those further clients | 16,550, and 1,607 | 19 | Every check that was tried. 1,011 traces came back, 192 of them raced. Refusals took 0.1 s, and work resumed after 13.1 s. No revoked token worked in 913 tries, and no stranger got evidence in 276 |
| `--half --tls`, for two minutes each, at bf6cf64f and at 1f2220dc, after further changes to the search | 3,983 and 5,271 | 7 and 7 | Every check that was tried, which leaves out refusals and deadlines |

The faults were kills, pauses, partitions both ways and one, closed ports, power cuts, wrong clocks, flipped bits, and empty, old, full and slow disks. During an upgrade they struck while stores, and then coordinators and workers, were of two releases.

**How reclaiming was tried.** The command ran in a loop, with its day cut to 25 s and with random pauses of up to 2 s between the steps of a deletion. In the first run it was killed 13 times and frozen 4 times, and so seldom got as far as putting anything back. A client left valid traces on the stores as abandoned uploads, and submitted each just before its mark was written, between the mark and the deletion, or just after.

**A farm of 984b4db8** with nine ended jobs, two results, a renamed and muted bug, and kept and revoked tokens was stopped in the midst of a search, and started with this release. The search ended with 3 inputs. Of 72 earlier answers none differed in a field that it had, but for the time and that search's failure. Its results verified and replayed, and the one that was asked gave evidence. Reclaiming with no wait took two logs of missed replays that no record names, and changed no answer. The 15 `winnow` commands of that release's README and tutorial all ended with the statuses that they give.

## What did not hold

The first two were found by reading, and then shown on real stores. No run under faults met them. [Both are fixed](bugs/junk-is-never-removed.md).

- **The retention deleted an acknowledged build** if its bytes had been an abandoned upload whose reclaiming was interrupted.
- **Reclaiming deleted the acknowledged traces of another farm in the same bucket.**
- **J1, during both upgrades.** One version of a job had two answers, for 18 and 76 versions: one from the old coordinators and one from the new, whose records have more fields. The check keeps the main fields and a hash of the rest, and only the hash differed. No status went back. Earlier checks saw this too. It stays in the known issues, since a release that may add no field could hardly change.

Three complaints were no faults of the farm.

- **`chaos.flooded` said that J60 was broken,** with 245 traces by the list of bugs where there were 247. The list had 247. The check subtracted two packed traces that it had submitted by their ids, though the farm counts each once, as J60 promises. The check now demands just that. It then passed on the same seed, in a run of one minute, with 1,395 requests and 14 faults.
- **The checks of `chaos/` know no jobs for evidence,** whose target has another name. One crashed, and one counted 55 starts of a controller for 27 attempts. The other 28 were the recorded replays of those jobs. With their target's name put right, both passed.
- One job for evidence gave two different archives at different times. It offers that of its first replay that has hit so far, and nothing promises that this stays the same.

## The tests that were changed since e5950e67

| Test | Finding |
|---|---|
| `57 <= watches < 82`, for a true fix of a dear controller | The bound was right for its design: one whole watch for each of 57 delays, and the 25 of before. It was deleted with the short watches, and nothing then bounded that check's cost. Restored as 57 to 110 replays. It takes 106, all of them whole |
| What stands at the end of a `grace` of 60 s | Three cases with real processes went with the short watches, though half of each was about whole ones. Restored |
| A late harm in an early round | Its replacement is stricter, but had lost the case in which the harm must not show. Restored |
| A flood ends as duplicates | 57 of 60 with no replay became 49, with a new bound on the cost of all. That is a change of design: samples now end as matches. A line again demands that 57 end as duplicates or matches |
| Fuzzing keeps its share in a night's first minutes | Reversed on purpose, and listed under J23 |
| A supervised controller's plain exit is a crash | Now no verdict, on purpose. The changelog says so, and eight new cases cover it |
| Junk goes with the retention, an expected failure | Replaced by tests of a command that the operator must run |
| A second night's first failure is a duplicate | It came to accept any failure of the first night as the original. It again demands one with a result |
| All others | As strict as before, or stricter |

39 tests got names that stand alone.

## What was not tried

- Real machines, more than six workers' machines, `--flood`, `--families`, and most of the scripted attacks.
- An upgrade by the playbook, or of a farm with a bucket.
- Reclaiming with a real day's wait, or across a restore under load.
- The loss of every ledger, for the revocations that coordinators keep. Only the project's own test covers that.
- Thousands of callers at once at a blob server, and evidence near its 64 MiB.
- Whether the entries of real controllers' bugs are right, and how good the search's results are.
