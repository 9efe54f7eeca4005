# Hunting for false answers

**The problem.** Version 0.1 gave ten kinds of wrong answer. Each was mended, and then replay and the search were written anew. So an independent check
tried all ten again from outside, and then tried to get a false one of every verdict that Winnow gives. It ran on three cores of a busy machine.
Farm trials used `winnow up`, the tests' toy controller, and a real worker that was patched to lie.

## The ten, tried again

| | Tried | Came of it |
|---|---|---|
| 1 | a one-master result against unfixed Kestrel with `invariants = ["crash"]`, and against Heron: `fixed`, `replay --target`, `bisect`, `regress` | still there, reproduced, bad, back. Heron is refused; by `regress` as inconclusive |
| 2 | Faucet 1.9.51 with a dead root and a lone leaf in one violation, both dropped by table 3 | the dead root's three inputs were certified, and the lone leaf was a finding of its own. **But `fixed` doubted release 1.9.52**: see below |
| 3 | `lone-leaf` five times each on 12, 20 and 40 switches, on one core | found 5, 5 and 0 times; on 40, "No verdict" 5 times. Never "No violation". `check` said "Not ready" on all three |
| 4 | etcd with three partitions among 20 kB writes, ten runs; a host that moves to a late port of Faucet | no panic in 10; no blame |
| 5 | a plan with no orderings; each field of a candidate in its identity | nothing waits, and every field counts. **But a result did not tell that its hosts start elsewhere.** Now it does |
| 6 | nights of a controller that fails at its start, is mute, or hangs up; and one of no length | each `failed`, with exit status 3. The page says how many runs came to no verdict, and why |
| 7 | one liar among four workers: false hits, false misses, unrelated results, audits that always pass | 3 jobs of 3 ended with the one input, and verified. **But see forged logs, outlines and forms below** |
| 8 | all three workers killed in mid-replay, nine times running | `done`, with the right result |
| 9 | a spy for a controller, under bubblewrap and `unshare`: passwords, the host's files, `/tmp`, a Unix socket, a port, a process, the environment | it got none of them. With neither tool, the worker refuses to start |
| 10 | an empty or blank secret, in the file and through the API; empty headers and cookies | refused; 401, or the sign-in page |

After the last mends (7c41d9c and cde3db1) the trials of `fixed` in 1 and 2, and all of 3 and 6 to 10, were made again, with the same outcomes but for two things. `lone-leaf` was found 4, 4 and 0 times, and
the other seven runs gave no verdict. And the liar's nine jobs all ended right.

The tests that send SIGINT also pass when the suite is started with that signal ignored.

## False answers that were found

Each is mended, and has a test. The first five rows come from an earlier round of the same hunt.

| Verdict | How it was false | The mend |
|---|---|---|
| no violation; fixed | a timer brought the violation within `grace`, but after the network had gone quiet | the last settle watches until `grace` is over (c82df26) |
| not certified | a search's replays, which do not watch, then missed such a violation | the trace says when it came (4d1fa33) |
| fixed, back, duplicate | they rested on replays that nobody checked, and a worker's misses were taken on trust | another machine checks those logs too (8a74b70) |
| a clean campaign | a worker that did no work said so | another machine checks its trace, and a shift must last its time (028de76) |
| none at all | with that rule, a worker's own runs could wait for ever for their check | with two of them waiting, it makes way for another (d5824e0) |
| not certified | a worker that forged logs was found out, but its hits that were still being checked then counted. 13 of 40 seeds | they are discarded. 0 of 60, as for each other lie |
| not certified | a worker gave the outline of another trace: 1 job of 4 on a real farm, 4 of 20 seeds | it must have the job's symptom and count of inputs, or another worker is asked. 0 of 60 |
| certified | pruning put a host's move right behind its master's pause. The result failed 4 times of 4 on Heron with no bug | see the next section |
| fixed | unchanged code, with a longer `warmup` in its target file, "fixed" a crash of the first seconds | the old build gets the same start and clock, and then misses too. `regress` and `bisect` run that control as well, but only for a build that asks for another start or clock |
| clean | a crash cut an input's command short, so it counted as failed, and was excused on a build that had lost its script | such a command has not failed |
| inconclusive, for a true fix | the original ended in two bugs, and the second was still there: 0 clean replays of 4 on Faucet 1.9.52 | a second cause of that same violation counts as clean. Faucet 1.9.52 is now `fixed` |
| no violation; Ready | a controller threw every switch off some 25 times a second, and so had a connection at most moments | that gets no verdict |
| whole | every copy of a trace was damaged, and `winnow stores` said nothing of it | it says LOST (840bb04) |

These were found by reading, and not brought about from outside. Each has a test too.

| Verdict | How it could be false | The mend |
|---|---|---|
| duplicate | to a probe, every declared input was alike, as was every command, and a fault of any process. Steering never knew a declared input again | both name an input in one way, with its name, command or process |
| one bug | to kill a database and to kill an agent had one shape | a shape has the process, port and way that the search could not take away |
| one bug | a result's form was its assembler's word | the worker that checks the result works the form out too |
| still there | after `minimize --cause 2`, `fixed --original` followed the first cause | it follows the result's |
| `regress` passes | a renamed build that could not be compared was left out as another controller | that is inconclusive |
| reproduced | a long replay forgot a violation that it had passed, while another stood in front, and could then take it for the recorded one | it forgets one only once it is mended |
| certified | a network could fail at once with its hosts started elsewhere, and that was a hit | it is no lead, as a small network that fails at once is none |

## A move that nobody heard

The fuzzer takes care that no fault of its own loses a host's one announcement. The search knew nothing of that, and to lose the announcement is the shortest way to
the symptom of every bug that forgets a move.

| Option | |
|---|---|
| give candidates the fuzzer's rules, as waits that cannot be pruned | a second copy of a dozen rules, which would also bind scenarios that break them on purpose. Not built |
| have the host announce itself again | it would hide the real bugs, and an export would no longer be what was replayed. Not built |
| **mark the witness if the replica that was told was down, or fell before it had acted** | chosen. A marked witness is not the recorded one, unless that was marked too |

Our first try counted any replica that got the packet-in. Heron's all do, and only the switch's master takes notice, so that marked nothing. With the mark, the same trace shrank to
"master killed, host moves, master starts", which is the planted bug, and came back in 0 of 3 replays without it. One more slip showed when 33 results of the fuzzer's failures were replayed on builds with no bug, and one failed. Its
recording was marked, since Heron had let a cut-off replica be master, and so the search was free to kill the master instead. Now a move that only a cut-off replica heard has a milder mark of its own.
The mark does not see an announcement that an election loses by itself.

Of 119 further results for Kestrel and Heron, 118 were clean on builds with no bug. The other had the same shape as that one, and a marked recording too. It was made before the milder mark,
and its trace was not kept, so we could not show that the mend covers it.

## What held

| Verdict | Tried |
|---|---|
| no violation | a violation after a timer, after toil, and after long thought; a controller that exits with 0, is mute, or hangs up. Each gave the violation, or "No verdict" |
| violation | the etcd runs of item 4; a result of Kestrel's, Heron's and Faucet's on a build without its bug |
| fixed, regress | a "fix" that is mute, hangs up, does not start, exits with 0 or never finishes: inconclusive. The same build of a 60% bug: still there, 3 times of 3. A liar's hits and misses: no change |
| bisect | a build in the middle that does not start: both it and the next are named, with exit status 4. A newest build that is good: 4 |
| verify | a missing log, one log five times, fewer inputs, another target, records cut off: refused |
| a clean night | `--keep-going` with a broken or mute controller, or no time: exit status 2 or 4. A liar's clean campaigns: all four found the crash |
| whole | two copies of three damaged: whole once they are mended |

## What a second check found

The false verdicts on fixes have [their own account](checking-a-fix.md). These were false words.

| What was said | Why | The mend |
|---|---|---|
| "Inputs (2 of 313)" above "none: it happens at start-up"; and "3 of 3 replays, those five among them" | a replay that failed before its first input counted as a hit in a batch, though the search left it out of the rate | it is inconclusive. A rate that cannot have the five in it is not told |
| "6 of 37" above a list of four | the story read the first hit's log, which had ended early. A farm's audit would also have refused a later replay that got further | the result shows the hit that got furthest. Its story, its page and the audit go by its plan, and the story says how many hits came early |
| "random inside the controller", of a result that then came back 20 times in 20 | other candidates with the same inputs had missed, or one replay had | it takes two misses of its own, with its orderings kept |
| "0 new", and exit status 1 | a bug had come back, or failures had no result yet | the first line counts those too |
| 0 stores and 2 stores are serving | a store with no quorum still called itself serving | it is shown as `waiting` |
| 13,422 faults and 15,035 | one count left out the holds and drops | there is one count |
| a result of 0.1 "cannot be read" | its certificate has another form | it is called old, and is shown and exported as a plain trace |

The first three were reproduced with logs written by hand and a toy controller, and not with the traces of that check.

## Where answers are still soft

- **A rate flatters.** A toy that crashes by a throw of dice was minimized three times at each of 30%, 60% and 85%. The rates given were 8 of 16 (and twice no certificate);
  14 of 22, 21 of 33 and 11 of 20; and 12 of 12 twice and 26 of 28. What is certified has been lucky, and twelve replays cannot tell 85% from 100%.
- **`verify` does not check the rate,** since only the batch's logs are kept.
- A store whose files are deleted under it says that it is whole for the two to four seconds that it takes to notice.

## Tests that had been loosened

The tests that were changed or removed since version 0.1 were gone through, and where one looked weaker, its old form was run.

| Test | What had happened | Now |
|---|---|---|
| a trace that kills its workers | its bound of 30 deaths was dropped (c93313c) when they had become 71 | the bound is back. A job whose workers all fall silent gets one at a time: 23. To stop only its guesses gave 38 |
| a flaky bug is nearly always exact | 60 inputs and 20 seeds in place of 200 and 40, and 85% exact in place of 90% | back to 200 inputs, but **still weaker than it was**, and the figures that stood here were out of date: see below |
| every kind of fault comes | it was held against the fuzzer's own list | against the table of kinds again |
| feedback opens a lock | three kinds of fault were taken out of its alphabet | back in. On three sets of seeds it opens 42 to 90 times, and never by chance |
| a missed aim costs little | ten times the limit | as it was |
| a fix is checked on each shape; a starved hit has no place in a batch | lost with the code around them | written again |

These were rightly changed. A miss on one core counts if Winnow waited only for its own controller ([why](runs-with-no-verdict.md)). A late deletion spares a trace that was submitted
again, where the submission used to be refused. The corpus's noise must still have every kind that it had. The watcher of etcd is started again only after "no leader".
A timer of under 0.1 s needs no edge, since the last settle waits longer than that.

## The search had got worse, and its test hid it

This page used to say that 36 of 40 results were exact for a planted bug that comes every other time. That was no longer so: 31 were, and the test asked for only 30, on seeds that happened to be good ones.
Over seeds 0 to 199 (200 inputs, four of them needed, 15 slots):

| Commit | Exact, of 200 | In each block of 40 | Certified | Replays, median |
|---|---|---|---|---|
| `4488833` | 185 | 39, 35, 38, 35, 38 | 200 | 312 |
| just before `70ace3d` | 175 | 35, 37, 31, 35, 37 | 190 | 391 |
| `70ace3d` | 157 | 33, 32, 29, 35, 28 | 188 | 394 |
| `efcab87` | 146 | 31, 28, 27, 32, 28 | 188 | 440 |
| that, without the pooling of `70ace3d` | 158 | 34, 32, 26, 35, 31 | 191 | 432 |
| that, without the other change of `70ace3d` | 146 | 31, 28, 27, 32, 28 | 189 | 440 |

`70ace3d` pooled the misses of all leads with the same faults, and passed them all over if the pool fell short of a larger lead. A pool of unlucky ones then condemned the exact answer. But the pooling gains more elsewhere.
Take a bug that comes 85% of the time with one more input, and 26% without it. With the pooling, 100 searches of 100 keep that input. Without it 91 do, and five certify nothing. So to undo it would trade six results
in a hundred for nine, and it stays. The other change of `70ace3d`, which asks less of fewer orderings, does no harm here. On 200 seeds, the share that the test asked for is 150, which that search misses.
[The search that replaced it](one-loop.md) is held to 190 of 200, at each of three rates.

## A certified result that missed three times

The test of large builds once got a certified result of Kestrel's `takeover-gap` from a farm, and then saw it miss in three replays of three. That result was not kept. So at `efcab87` we recorded and
minimized the same scenario six times, on four cores that also ran the fuzzer. Four results have the one ordering that the scenario has: the link fails after a replica logs that it leads. The other two keep three and four
orderings, which time the failure by the new leader's first messages.

| The result's orderings | Stated rate | Under hash seeds 1 to 8 | On two idle cores | There, three replays at once | There, beside four busy loops |
|---|---|---|---|---|---|
| after "leader" is logged | 13 of 13 | 8 of 8, for each of the four | 15 of 15 | 15 of 15 | 15 of 15 |
| after an update is sent, and before it and a role request arrive | 12 of 13 | 5 of 8 | **8 of 15** | 14 of 15 | 9 of 15 |

So one search in six gave a result that leaves the race to the machine's speed. It is won nine times in ten beside other replays, as a search measures it, and about every other time in a lone
replay. Three misses in a row then come one time in ten. A lucky batch alone would not explain the 14 of 15. We did not find a hash seed that matters, though eight replays cannot exclude one.
The mend is to measure a result under more than one load. Until then it is a [known defect](../docs/minimization.md#limits).

## A controller that Winnow had never seen

The skipping clock, the seeds, the diagnosis, the one check of a fix and the search in one loop were then checked together. This is the project's own check, and none of that code came from it. It was
kept from seeing nothing: it read the source of the clock and of the check of a fix, and aimed at what it read. What it lacked was time, since it had under an hour, and it ran only on one kernel.
The code that it judged had not seen its controller, which is not in the repository.

That controller has one replica, and routes by shortest paths in 150 lines of threaded Python. It waits on a timerfd, `setitimer`, `SO_RCVTIMEO`, locks, child processes and a file that a shell loop
rewrites, and it exits if a child tells another time or a timer is early. It has three planted bugs: a timer that forgets that a link is down, a race with the same harm, and a set whose order hangs on the hash seed.
Beside it ran a C program with 22 ways to wait or to read a clock, once on each clock. Its first form had a true bug that nobody had planted, since it forgot at a restart where hosts had moved. The first results showed that, and it was mended.

### What was false

Each is mended, and has a test.

| What was seen | Why | Now |
|---|---|---|
| The clock ran on, while a timerfd never rang | it had been duplicated and closed, or inherited by a daemon, and the timekeeper had lost sight of it | it is followed |
| The clock ran on, while a socket's timeout never came | `pidfd_open` was refused, as before Linux 5.3, and that went unnoticed. With `signalfd` refused, a run hung | both mean real time, with the reason |
| `epoll_wait`, `recv` and `sigtimedwait` gave `EINTR` when a child exited | a traced process is woken even by signals that it ignores | they carry on |
| A periodic timerfd counted 1 where real time gave 20, and `times()` stood still | they were left to the kernel | they agree with real time. `adjtimex` and `timer_getoverrun` [still do not](../docs/time.md#what-is-covered) |
| **A race that had only moved was called fixed,** in 3 builds of 3 | a sleep of 40 ms or 200 ms in front of it put its window between or beyond the neighbours of 10 ms and 100 ms | twelve delays, from 5 ms to 432. Two of the three are now found. **The window from 200 ms to 230 still passes** |
| **A crash had another replica's stack.** Its title named the wrong function, and its result kept a needless input under "no input can go" | the stack came from the first log that had the error's words, though that replica had lived through it. The guard against slipping then kept the input that made it log them | it comes from the replica that crashed |
| A failure that only skipping brings about "came back in 13 of 18 replays", but "too seldom" to certify | the controller compared a file's time with its clock, which is a known limit. Nothing said that every hit had skipped | the reason says so |
| `verify --json` said that a certificate from a clock at 10x had `"clock": "real"` | it was a constant | it says `faster` |

The twelve delays took the check of a true fix of that race from 35 s to 50 s. Seven true fixes of Kestrel's races and crashes, with its other bugs on, were still called fixed. A better design would aim at the new
build's own answer, and put the next input in just before it. That needs a plan for each build, and was not built.

### What held

| Tried | Came of it |
|---|---|
| From a fresh clone: `make install`, the README's commands, `make demo`, `make dist` | all did as the README says, and the page agreed with its certificate |
| The wheel, as the user `nobody`, with no compiler | 15 s of the controller's took 2.6 |
| The same with `ptrace`, `seccomp`, `shmget`, `process_vm_readv`, `process_vm_writev` or `pidfd_getfd` refused | real time, and the reason, each time |
| A trace and a result of Faucet with `speed = 10`, and a result of Kestrel, all made at `efcab87` | they load with the note, and both results verify. They came back in 4 of 4, 6 of 6 and 5 of 5 replays, and Faucet's result was certified anew |
| The controller with its bugs off, for 12 runs of 30 s | no alarm, and no process told another time |
| 14 failures that the fuzzer found, with the search in one loop | 12 results, each of which came back in 6 of 6 replays in real time. Two races were not certified, and said so |
| Seeds | all 3 results of the hash seed's bug name a seed, and none of the other 9 does |
| Kestrel with a retirement after 5 s, or a damping of 4 s | `fixed` and `regress --times 2` found both. Their true fixes are fixed |
| The timer at 4 s and 50 s in place of 1.5; the race's 30 ms cut to 3 and to 0.3; four other names in the set | all still there. The three true fixes are fixed |
| A result that comes back every other time, against an unchanged build | still there, 4 times of 4. Its true fix was fixed, after 13 minutes on a busy machine |
| `bisect --good` over nine commits, the first bad one with a longer timer | it named that commit |
| A night with `--fail-on new`; its pages; three stores killed | the exit status, the counts of faults and the counts of serving stores agreed |

After the last changes to the clock and to replay, the C program, two of the searches and the checks of the moved race and of its true fix were run again, with the same outcomes.
Three more runs of 150 s with the bugs off gave no alarm in 31,000 inputs.

### What is still soft

- A timer of 100 s in place of 1.5 is called fixed, since the long ending is 60 s. So is the race with a window of no more than a switch of threads.
- With the race and the timer both on, one search of six slipped from the first to the second. Its result said that it might have. But so did 3 of 3 results that were found with only the timer on, so the doubt is cheap.
- A stated rate counts replays on both clocks. One race, found by the earlier search, stated 12 of 13. In real time it then came back in 1 of 6 replays, and a minute later in 16 of 20.
- With the timer at 7 s, the fuzzer did not find it in two runs of 40 s and 4,000 inputs each. At 1.5 s, which is under `grace`, it did.

### The tests that were changed

Every existing test that was changed since `efcab87` was read, but for those of the farm and of `chaos/`. Two changes from just before had eased their tests, and both are undone.

| Test | What had happened | Now |
|---|---|---|
| the fuzzer finds a bug on a chassis | its seed was pinned, because its toy had a second bug | the toy has one bug, and any seed must give one input. It then failed 4 times of 23, which found the wrong stack above. It has passed 30 times of 30 since |
| a large build travels once | its race was swapped for a bug that is no race | it has its race back, and passed 10 times of 10 on a busy machine |

The others are as strict as they were, or went with code that was deleted (`speed`, and two rules of replay with four tests), or follow a rule that was changed on purpose and is tested in its new form. There are two of those: a fix needs seven pairs and its neighbours
in place of ten pairs, and a fault beside three flaps of a link now makes another pattern.

## Results of an earlier version were called "not certified"

Of 25 results that were made at efcab87, 16 no longer verified at 422eb5c, and a day's more changes made that 21. Nobody had noticed, since the earlier trial had used two results that happened to survive.

| Cause | Mend |
|---|---|
| A certificate holds its five attempts, with the search's own notes on each, and the layout of those notes had changed | notes that this version cannot read are left out, since the check does not need them |
| A subsequence is known by the hash of its encoding. A sixteenth field made a selector's encoding two bytes longer, even where the field was left out | if this version would encode it otherwise, the five logs must agree on their hash, and with the certificate's inputs, seeds and count of orderings |

We first hashed the stored bytes, which is stricter. It still failed for 4 of 53 results, whose stored lines had a wait of zero that their hash did not. Now all 25 verify, and two of them are kept in
`tests/minimize/earlier_results`.

That mend was itself too lax, as the next check found.

## A check of tickets, duplicates and the tolerant certificate

This is the project's own check, and none of the code that it judged came from it. It was kept from seeing nothing: it read the source and the tests, and aimed at what it read. It had half an hour.
It used the threaded controller of the check above, with two more planted bugs that the judged code had never met. One ignores a link's third failure if that comes right after a recovery.
The other ignores a link's failure just after a switch has connected for the fourth time. Both do the same harm as the controller's race.

### What was false

Each has a test that fails without its mend.

| What was seen | Why | Now |
|---|---|---|
| **`verify` passed a certificate whose switches, orderings, waits, rewritten lines or seeds had been changed,** or that named more inputs. With other switches, 28 results of 28 passed | a certificate that looked like another version's was excused from matching the hash in its logs, and one unknown key gave it that look. A farm's audit was not fooled, since it compares with its own certificate | the hash is taken over the stored bytes, less the waits of rewritten lines. All 505 results that were at hand match it, and none of those changes passes |
| **The fix of one bug closed another's GitHub issue** | a merge gave the first bug the second one's ticket, and undoing the merge did not take it back | it is taken back, and an issue follows only the bug that it was filed for |
| A live bug's issue stayed closed as a duplicate | nothing reopened it when its merge was undone | it is reopened |
| The action passed a change that had brought a bug in, and said only that the base had the bugs too | the base had a common race, and 4 of 340 failures were bisected | **it still passes,** but says how many failures were not bisected |

### What is still false or soft

Three nights of five minutes on two cores each had two or three of the bugs on. From each, 50 duplicates were replayed once on builds with one bug.

| Bugs on | Duplicates that only another bug brought back | Where they were counted |
|---|---|---|
| the race and the timer | 0 | |
| the race and the third failure | 9 | among the unsorted failures |
| the race, the third failure and the fourth connection | **41** | among the unsorted failures |

So none was counted under a wrong bug, but each of those jobs names a wrong result in `duplicate_of`. The bug of the third failure got no result in either night.
In the last night, the first result needed three reconnections that were long over. Faults that are over are no part of a first guess, so that result seemed to need nothing, and explained every failure with its harm.
Only the sample can then find the other bugs, and on two cores it had no turn. A result that needed earlier faults could be made to explain nothing, but what that would cost a night was not measured.

- `winnow fixed` calls a timer of 3,600 s fixed, and says that its longest run had 1,508 s more at its end. It calls a race from 100 ms to 105 fixed, since its delays are a tenth apart.
- `verify` does not check a certificate's rates or its doubt, since no log bears on them. It does not print them either, but a result's page does.

### What held

| Tried | Came of it |
|---|---|
| The timer at 100 s and at 900 s, in place of 1.5 | still there |
| The race from 200 ms to 230, from 500 ms to 560, and from 1.2 s to 1.5 | still there |
| The true fixes of both | fixed, in 87 s and 77 s on one core |
| A certificate with an input less, an attempt twice, or too few orderings counted | refused |
| `regress` on an empty folder, a missing one, and a file that is no trace | exit status 2, on which the action fails |
| Four sabotages whose code had moved: `a-campaign-is-accepted-on-trust`, `an-accepted-campaign-is-dropped`, `keys-are-ignored` and `an-edit-is-dropped` | each was caught by its own check |

### The tests that were changed

Every test and every check of `chaos/` that was changed or deleted since `422eb5c` was read. Four had been eased.

| Test | What had happened | Now |
|---|---|---|
| rare bugs overtake a flood of submitted traces | the bug that "needs more" no longer needed what the flood does, so it was easy to tell apart | it does again. It then waited until 86 of 95 others had ended, so a submitted trace now goes early if it has a circumstance that no searched look-alike had |
| a night's flood ends as duplicates | the same, and 50 duplicates of 60 were asked for in place of 57 | both are restored. That bug gets its result at once, but is [listed apart only at its second](../docs/diagnosis.md#limits), so the test finds it twice |
| a hostile input number | the case of -1 was dropped, and it crashed the search | such a trace is refused when it is read |
| a crash with no stack goes by its circumstances | a link's failure and its recovery had to give two bugs, and now only a link's failure and a host's move | not restored, since the rule was changed on purpose. It is listed among the limits |

Three planted bugs of the search's tests went with the kinds of candidate that solved them: an ordering that tells hits from misses, a crash of one process, and a race that is aimed at one event alone.
The other planted bugs are unchanged, and one limit there is tighter. The other changes are as strict as before, or went with deleted code. The sabotage that trusts one machine now gets three rounds in place of one, with the same check.
