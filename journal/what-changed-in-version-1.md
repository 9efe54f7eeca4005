# What changed in version 1.0, and what each fix cost

These notes were the changelog of 1.0.0. A user needs few of them to upgrade, but they record the price of each fix, in time, room or compatibility.
They describe that release, and not today's design. Each bug has [a file of its own](README.md#bugs).

## The ledger and the bus

- A store that lacks a NATS route to another is not whole, and one of the two restarts its server after 8 s, which keeps it from voting until it has returned. With only three stores left, the third passes their messages on.
- A garbled greeting from a store, or a message that is too large for the bus, no longer ends a node. The message is dropped and logged.
- A store that is checking, fetching or setting aside a large ledger is no longer killed or given up, however long that takes. A whole ledger is fetched into `ledger/incoming.sqlite`, and renamed when it is complete.
- A store whose machine stands still for over 3 s now rejoins as after a restart, since it may have been reverted. So does one that meets only two stores, if one of them has restarted or been out of touch for 100 s. **This costs availability when there are three faults at once:** a pause of one store while two are down, or of two while one is down, makes the farm wait for all five. A pause of three or more costs a cold start.
- A store whose disk is full or read-only, or whose ledger cannot be opened, no longer holds up a cold start, `winnow stores --go-on` or a restore. It is left out, and says why.
- Three stores that are in touch and commit nothing for 15 s start a new epoch among themselves. Losing a fourth and a fifth store just as an epoch starts no longer stops the farm.
- A store that was replaced on another host stays out of the ledger when its old machine comes back. For that each store keeps the file `addresses.json`, and asks the other four for their reports twice a second. Reports, heartbeats and the first step of a cold start have new fields, which earlier releases ignore. A new store now waits until most of the others list it if the old one is still at work. One that moves back to a host that it had before waits until their `store.json` lists it, which they read again while they run. A store that stays out runs no blob server, so the blob server starts only once the others have been asked, which takes up to 3 s if machines are silent.
- A store takes uploads only for 10 s after it has heard from two others, or from one that is confirming writes, since it may have been replaced meanwhile. It gives out its blobs all the while. A store that holds only blobs now keeps `addresses.json` and asks the first five too.
- A copy of a blob on a replaced store's old machine no longer counts as one of three, whatever release that machine and the caller run. An upload has a new header with the addresses at which its caller lists the stores. If it is missing or they differ, a store answers only once two others have confirmed their copies, and refuses after 12 s and one more for each 5 MB. **So coordinators and workers of an earlier release save blobs at half the rate or less** from when the stores are upgraded until they are.
- An old machine confirms no write even if its store was replaced before the upgrade. So a store that moves with a disk of an earlier release waits until most of the others list it, and one that moves while it runs such a release is heard only by the upgraded stores that list it.
- `winnow stores --go-on` and `winnow restore` refuse, before they stop any store, if one that answers says that another machine has its place. `winnow stores` names the stores that list another at an old address, and the playbook restarts those once all serve.
- A blob that was given up is looked for again once a restore has put it back. A damaged copy on the farm does not count as that.
- An added store that takes no uploads, since it hears too few of the first five, is not whole and says why.
- A command or a store that was itself paused or starved while it asked the stores for their reports asks again, up to twice. `winnow stores` used to call them unreachable, and `--go-on` gave up their writes. On an overloaded machine, it may take three times as long to find that a store is silent.

## Blobs, backups and configuration

- A store is not whole while it has a file or a folder that it cannot read, or a blob of which every copy is damaged. `winnow stores` then exits with 3, so a rolling upgrade waits until you have [seen to it](../docs/farm-design.md#blobs).
- A store notices within a second that files have vanished from its folders, however many it has. Any other outside change to them also costs it one comparison with the other stores, during which it is not whole.
- While a store is being added, one that restarts with the old `store.json` is not whole until it has the new one. The other stores make up for the copies that it cannot see.
- To revoke an unlisted name that looks like an identity also revokes every key of a host with that name, later ones too.
- A running store says `LOST` if every copy of one of its blobs has vanished. For that it keeps their names in memory, at about 70 bytes each.
- Once every store is whole, `winnow stores` holds every blob that the ledger names against the stores' listings, which takes longer the larger the ledger is. It exits with 3 if one has no copy, and names up to 100 of those, with `--json` under the new key `lost`. Its new option `--give-up` ends that alarm, through a new log of the ledger, `given-up`. It keeps a file in `~/.cache/winnow/`. Backups and restores do not report what has been given up.
- The farm says that it has a bundle only if a store still has a copy, so a client sends a lost one again. That costs a call to a store for each request that names a bundle. While a bundle is on no store within reach, and some store is away, such requests are refused.
- A tombstone now holds the date of its deletion, which takes a block of the disk and one more sync. Blob servers have a new call, which gives those dates. A copy is kept unless it is older than its tombstone by both stores' clocks. So if a store missed a deletion, the blob comes back and wastes room where the clocks are in doubt, or where a tombstone has no date (an earlier release wrote it, or the disk was full). During an upgrade, a surplus copy of a deleted blob stays until the stores with its tombstones have been upgraded.
- The retention also frees a trace that was saved past a tombstone, as by `winnow restore --replace`. For that it lists one of each store's 256 folders for every trace that it deletes.
- With a bucket, each store writes an empty file `written-by-STORE` to it every 15 s, and is not whole while that is refused, or a file as large as the last blob that was refused. So `winnow stores` exits with 3 then.
- A worker that doubts whether the stores are in reach sends 16 KiB to three of them and back, each second, through the new call `echo`. So it also stands back on a path that loses only large packets. After a transfer that got no answer, it also stands back until as many bytes get through, by the new call `rehearsal`.
- `winnow status --wait` waits 30 s for the farm's first answer, so a mistyped address takes that long to fail.
- `winnow backup` and `winnow restore` exit with 3, and list the blobs under `missing`, if the ledger names blobs of which they found no copy. For that they read the whole ledger and every archived history once more.
- `winnow backup` refuses a folder whose ledger has writes that the farm lacks. So after `--go-on` has lost writes, or after an older backup was restored, a scheduled backup needs a new folder. It also refuses while another backup to the folder runs, and `winnow restore` refuses a backup of a newer format.
- `winnow restore` leaves out the traces that the retention had deleted.
- Coordinators and `winnow backup` revoke in the ledger the tokens that a rotation has voided, so they stay void in a backup. `store.json` has the new key `rotation` for that. A farm that has never had a rotation accepts a restored ledger's other tokens.
- `winnow up` waits a second longer for each megabyte of the ledger before it gives a farm up.
- The clean runs of a night of 422eb5c are counted again.
- Without `--replace`, `winnow restore` refuses unless each of the five stores shows an empty ledger. It and `winnow stores --go-on` refuse stores of a release that cannot work with this one.
- A workers' machine may pass its quota by one blob, of at most a trace's size, and is charged nothing for an upload that fails or that the store has already. Each store keeps the charges in a new file, `quotas`. With a bucket, a machine may now send only 100 GiB a day through each store.
- The identity of a candidate no longer depends on how many fields a selector could have, so searches that 422eb5c left open go on. The totals of its nights are read too. New failures of its bugs may get entries of their own, since diagnoses have changed: `winnow merge` joins them.
- To start a job of replays makes its trace young again for the retention, at the cost of one more write to the ledger. The retention keeps its place in a new log of the ledger, `retention`.
- `winnow configure` refuses a second store on one machine, in a farm whose first five are on five. `winnow stores` exits with 3 for a farm that has one already.
- `winnow configure` refuses `--tls`, `--stores`, `--coordinators`, `--listen`, `--port` and `--bucket` if they would change a farm that exists. It used to pass over them.
- `--rotate-secrets` replaces the tokens of `coordinator.json` too, and voids all that were made by command, so every user needs a new one. `coordinator.json` has a new key, `rotation`, which an earlier release refuses.
- A new store is now started before the other nodes are restarted, as the playbook does. The playbook stops if its inventory lacks a store, or if a worker's machine denies user namespaces.
- `winnow fuzz --keep-going` syncs each write to its list of jobs, which costs one `fsync` for each.
- `winnow configure --store-certificate` is refused while the coordinators have a certificate from the farm's own authority, unless `--certificate` is given too.
- A restore saves every blob under a random generation of 18 digits, and records that in the ledger, in a new log `restore.N`. Traces that are submitted later count from it. Stores of an earlier release neither take nor see such files, so finish an upgrade before a restore, and do not go back after one. Each blob that the farm had already costs one more call and a tombstone, and a restored blob is read after a listing of its folder.
- After a restore or `winnow stores --go-on`, every trace counts as submitted at that time. So the retention frees nothing for one period, and traces may take up to twice their usual room.
- A restore's record also lists the bases of the farm's copies that it relies on, so that the retention can free those.
- `--rotate-secrets` replaces the farm's own authority even if `authority.key` is missing.
- A rotation that broke off can be made again: it replaces a coordinators' certificate from any authority that Winnow has made.
- `winnow stores` refuses `--go-on` together with `--wait` or `--give-up`. It used to pass over those.
- Where a blob's object in a bucket is damaged, a store goes on with any other generation of that blob.
- A restore's tombstones name the generation that replaces them, so that a store which was away adds its copies to that one.
- `winnow restore` keeps the revocations of machines that the farm's own ledger has, for which it downloads that ledger once. The playbook restarts the stores of a farm that is full, or on which a store needs its new configuration, once `winnow stores` says that this is safe.
- The playbook notes in `/etc/winnow/marked-for` what it has installed, so that a run which was interrupted is finished by the next. Its first run restarts every node once.
- A bug that a fix has set apart by its result, since the retention had deleted its original, is checked without that original.
- A worker reads its unpacked bundles back in up to 2% of its time, mends them, and hands in no failure of a damaged one. It fetches once more each bundle that an earlier release has unpacked.
- In a restored farm, a store of a release that cannot see the restored blobs is passed over for them. With three such stores, the farm is not whole.
- A machine whose host's name has 50 characters or more is revoked only by its identity. `winnow configure` refuses hosts whose names differ only as `w.7` and `w-7` do.
- `winnow backup` refuses a folder that holds the journal of a store's own ledger.
- A `retention_days` of 0 or less is refused, where it used to delete every trace after an hour.
- `winnow up`, `down`, `stores`, `backup` and `restore` refuse the `--dir` of a copy of a farm while the farm itself is running on the same ports.
- `winnow configure` makes no new farm in a folder that holds another's `coordinator.json`, `worker.json` or `authority.key`.

## Jobs, coordinators and workers

- Two machines read each trace before its search starts, so a farm with one machine and no `trust_one_machine` makes no replay. A job's history has both surveys. They run side by side, and cost a second worker's time.
- The check of a log works out the replay's plan anew, so its worker loads the trace. Every log that may reach a user is checked before it counts, and the log of an inconclusive replay is no longer kept.
- A worker sends a refused finding again, after a minute and then ever more seldom, and after a restart.
- A worker checks before each replay that the job's bundle is still unpacked.
- The check of a result builds it and its page again, which doubles that work. A rejected file is checked by a third machine, and waits until there is one.
- If somebody kills a worker's child process while it checks a file, that is no objection to the file. The check is made again.
- A revoked machine's replays are made again if their batch has no verdict yet. `Outlined` and `Discredited` in a job's log have new fields, with defaults.
- A worker or machine on which three of a job's tasks in a row come to nothing is tried only every 15 s, and its further attempts are `lost`. A job whose workers cannot reach the stores pauses for 5 s between tries.
- A job that waits for another machine or for the stores says so in its `reason`. Workers that no job may use count as idle, and `winnow_short_of_machines` has an alert.
- A task is taken from its worker after twice its limit and 20 minutes. A worker whose disk hangs for 8 s falls silent. A coordinator that cannot keep a night going passes it on.
- On a farm of several machines, a bug is `still-there` or back only once two have reproduced it, which costs 3 more replays, or 33 for a rare bug. If only one ever does, the check is `inconclusive`.
- Unless one machine is trusted, a failure that fuzzing found ends as a duplicate only once a second machine has diagnosed it too. That costs one reading of its trace and two more writes to the ledger, and such a job shows `lane` as `probing`. Jobs have a new field, `guessed_by`.
- For up to a minute after a loss, a crowded farm gives every job a replay before it makes up any job's share.
- In a worker's `replays.jsonl`, `in_batch` is true only for the five replays of a certificate. It used to be true for every replay whose log was kept.
- A key is refused for a campaign of another `count`, a trace with another `build` or `may_be_duplicate`, and a request of another kind. The key of a trace that is only saved is now recorded too, which costs such an upload two reads of the ledger and one more write. A campaign's record has its `count`.
- Unless one machine is trusted, a worker's failing trace is refused if it is not of the build of a campaign that the farm has. It then stays in the worker's outbox as a `.refused` file. A fuzzer's trace with a command that its target does not offer is not minimized.
- A job whose log cannot be decoded fails, where it used to be taken up again for ever. A repeated request for replays or for a night answers with the job as it is now.
- A worker says which protocol it speaks, and gets no task from a coordinator of another. So after an upgrade across such a change, jobs wait for three upgraded machines. The number is now 3, since crashes are compared otherwise, and runs that give no verdict are judged otherwise.
- Unless one machine is trusted, a coordinator takes a worker's finding only if it has its campaign's build, commands and topology, and no plan attached. For that it reads the campaign's plan once for each finding.
- A worker that cannot reach three blob servers rests, and drops its task after about 10 s, where an upload used to be tried for 20 s or more. So an outage of three blob servers that lasts between the two now costs the replays that end in it. A worker's call has a new field, with a default.
- A minute after a loss, what the jobs are owed is forgotten. A job with a large share is no longer made up for the time that it gave to others in that minute.
- No job fails for what happens on only two machines while there is a third, and answers are held on up to two. So a controller that keeps its switches nowhere takes nine runs to fail its campaign.
- Held answers outlast their coordinator: `Probed` in a job's log has a new field, and campaigns have the new keys `held_runs` and `fuzzed_on`. A campaign waits for up to an hour to retry a machine that has other work.
- A timed night does not hold it against the controller if it keeps failing to start on only one or two machines. `coverage` has the new key `sick_machines`, and each of its topologies has `excused`.
- A worker whose task has hung gets no task of that job for as long as the hang lasted, if the job can do without it. Once such a task has succeeded elsewhere, that coordinator's other jobs avoid it too, for up to a day after repeated hangs.
- While workers are missing, for up to an hour, a job that has started no replay for 18 s goes first, unless the farm is crowded. **Shares are then less equal.**
- A worker waits only a minute for the receipt of a failing trace. Its campaign then waits without a worker, and says so in its `reason`, as it does when it needs another machine. A worker's answer has a new field, with a default.
- A worker tells a coordinator of a failing trace whose upload fails or takes over 2 s, with the new field `is_uploaded` of `Found`, which costs one write to the ledger. Its campaign then waits for the trace, and its night exits with 3 without it.
- A sandbox hides the `machines` beside a worker's configuration, and shows the folder of a hidden file as it was when the sandbox started.
- Every request for a trace, a campaign, a night or replays claims its key with one more write to the ledger, so that of two which overlap only one is accepted.
- The trace of a clean campaign goes with the retention. For that a coordinator reads it once and writes one entry to the ledger.
- A fuzzing run whose controller does not start has no verdict, if the same worker starts it in one of three further tries. So a worker that is sick for fewer than four starts can cost a campaign its verdict, and a controller that never starts takes three more tries on each worker to fail.
- An install keeps a compressed copy of its files, which takes time and room. A worker with a sandbox puts back any installed file that has changed, even by hand, and keeps the changed one in `NAME.damaged/`. It may spend a minute more on reading installs and bundles back before it hands in failures.
- A held fuzzing run is retried on its own worker, which `held_runs` now names, and a retry that the worker could not make excuses nothing. A shift with an unfinished run reports it even if its worker's disk fills up. A worker that has been idle opens a new sandbox before it fuzzes, which takes 0.3 s.
- A fuzzing run that passes a worker's limit, is killed for lack of memory or floods is no longer made again until it passes. It has no verdict, unless its machine is shown to be sick. So another program that uses up a worker's memory can cost a campaign its verdict.

## Hostile input and the sandbox

- A controller that fills its worker's disk by itself counts as one that has passed a limit, so its run is not made again until it passes. To tell that, a worker fuzzes only with an eighth of `disk_bytes` free (256 MiB at most), or a quarter of its disk if that is less.
- A worker that starts kills the half-started sandboxes that were left in its folder.
- A record is read back before it is written to the ledger, which costs one more decoding for each write. A job whose record in the ledger cannot be read ends as `failed` and says so, where it stopped every coordinator.
- A target's times are at most 1e100 s. A trace, build or campaign whose check takes more than 5 s of CPU is refused.
- A coordinator hangs up on a chunked body whose chunks, after the first 200, are under 1 KiB on average.
- A token is checked again after a request's body. A coordinator that has not read the ledger for 30 s hands out no traces, so an outage of the ledger now stops downloads too.
- The locks of installs have moved to `locks/` in the folder of installs. Upgrade all workers of one machine together.
- The webhook keeps no cookies, and its receiver has 10 s to answer, where it had 5.
- A clean check no longer fixes a bug if a check has reproduced it in that build, or if the build is older than every build that has shown it and is not that of the latest night. `winnow fixed` says when that happens. A merge of fixed bugs stays fixed, and undoing a merge restores the earlier checks.
- The webhook is told again that a bug is back if it still is, or is again, after a split. A split's record names the bug that it was made from.

## Nights and the list of bugs

- A night complains if an input's command could never be run, and a campaign's run is then made again, or fails. A trace's summary has the new field `commands`, and `coverage` has `unrunnable_inputs` and `failing_inputs`.
- The trial run with which `winnow fuzz --keep-going` begins now counts if it fails or hangs. It is recorded, and waits out `grace` as the other runs do.
- A night exits with 3 if the stores had no room for one of its failing traces. The record of that shift says so in the new field `has_turned_away`.
- A result that is in doubt has an entry of its own in the list of bugs, and every list says so. So has a result that is alone with its pattern, and a crash with no stack that needs other inputs. A bug is listed twice more often than before.
  Entries that are already listed keep their ids. Bugs have the new keys `doubt` and `listed_unix_s`.
- Each complaint of an invariant of your own has its own group of failures.
- Failures that look alike get the second search that counts them under their bug, even if the first took over a minute or the second is slow. A night with `--count` lasts longer by those searches.
- When a bug is found fixed, the original traces of all its failures are replayed, twice each, and those that still fail become a bug of their own. Before, only those of duplicates were.
- A night that has ended no longer takes a share of the workers from later ones.
- `winnow night` exits with 1 for any unmuted bug that its build is known to have, also if only the replays showed it, or if a branch has fixed it meanwhile. Under `--fail-on new`, a bug whose first result came after its night is new in the next, and a failure with no result fails the night if no result ever had its first guess.
- A night exits with 3, and `fuzz --keep-going` with 4, [unless its work was done and could have failed](../docs/nights.md#what-a-clean-night-means). So nights fail that used to pass: one run that hangs is enough, and so is one known bug that cannot be judged.
  `unfinished` now counts runs, and not campaigns. Campaigns have the new keys `unjudged_runs` and `lost_reports`, and `coverage` has `unfinished`, `why_unfinished`, `idle_invariants` and `is_full`.
- Every run of a night, and `winnow check`, watches the network until `grace` is over, and a night's run gets at least one burst of inputs. In real time that costs up to `grace` for each run.
- `--hours` is part of a night's key, so its seeds differ from those of earlier versions. `POST /v1/nights` answers 409 to a key that was used for another night, and refuses a target whose bundle the farm lacks.
- A night's smaller topologies keep the options of the one that was asked for.
- A night whose first shifts all fail waits for those that are under way before it gives up.
- A command that waits exits with 3 once its token is revoked.
- `fuzz --keep-going` blames a build only for its own failures, syncs each write of its ledger, and exits with 2 when its disk is full.
- `winnow tickets` notes its latest closing or reopening in the issue's text, and does not know of those of an earlier version. It makes two more calls for each bug. It goes on past a bug whose result is gone, and then exits with 3. Bugs have the new key `fixed_unix_s`.
- A merged bug keeps the fix of any of its parts, so `regress` goes on replaying it. It is `came-back` if a failure of any part undoes that fix.
- A bug that is split off, or set free by undoing a merge, keeps a fix that one of its results has passed. It is open until its own check, but `regress` replays it, and it can come back. That holds for earlier splits too.
- `winnow fixed` records its verdict only once the bug's other failures have been replayed, and says "still there" if one fails that cannot be split off.
  It records no fix of a bug with several failures while the farm has no workers. The webhook announces a bug that a fix has split off, for which a split has the new key `is_news`: upgrade the coordinators before the clients.
- A night waits up to 15 s past its end for a failing trace that is on its way, and `fuzz --keep-going` up to two minutes, where it used to lose the trace.
- A campaign whose trace has no room for all of its events fails at once, and says how many there was room for.
- The GitHub Action replays every failure on the base before it passes a change, which can take as long again as the fuzzing.
- A failure that was recorded while its machine stood still, and that no replay brings back, no longer fails a night. Until its search has shown that, the night exits with 3. So it does if the machine was only short of CPU. Jobs have the new keys `recording_doubt`, `was_frozen` and `other_violations`, and bugs and failures have `freeze`.
- A campaign whose failing trace is in doubt waits up to an hour for a replay that fails, and is made again if a pause is blamed. So is a single run that a busy machine kept from a verdict.
- A controller that exits while it starts is no longer excused by a machine that is merely busy.
- A worker does not start if a secret lies directly in a `writable` folder, or in a shown one that cannot be listed or has over 500 entries.
- Coordinators tell each other which workers hang, and jobs that have waited long also go first while a worker is sick but keeps calling.
- A shift that its worker ends early, as on SIGTERM, is made again and counts as a lost report. Three of those used to fail its campaign.
- A night under a name that has no bug yet replays the fixed and the open bugs that the same controller has had under other names. Later nights go on replaying those of a name that has had no night since. It exits with 1 if its build has one, and with 3 if one cannot be judged.
- A single run is made again only if it was starved of CPU, and other programs crowded Winnow out. A trace's summary has the new field `was_held_up` for that. A loop that only a restart ended counts against the controller.
- A loop or a deadlock fails a timed night even if its machine had trouble in that run. To tell, a fuzzing run with no verdict waits until each replica has slept, or has had four times `grace` of CPU or of sleep. On a crowded machine that can take two minutes.
- No clean run undoes a failure whose trace the farm has refused or had no room for. A night exits with 3. A campaign waits up to an hour for the trace, also after a takeover, and then fails with no verdict. Jobs have the new key `turned_away`.
- A night under a new name also replays the other failures of a former name's open bug before it calls that gone. `regress` exits with 4 if it has no time left for a bug that may be a renamed controller's.
- A split is refused if the bug would keep only duplicates, or results of the roads that go. Those followed the others, and the bug vanished with its fix and its ticket.
- `winnow tickets` goes on keeping the issues of a repository that was renamed or moved. That costs one more call for each bug that is linked to another repository's issue.
- An issue that a person wrote is closed when its bug is merged, and so is the issue of a bug that is merged into one in another tracker. For that a bug has the field `merged_tickets`.
- `winnow tickets` keeps what people wrote after its section though they deleted its closing marker, and keeps a title that a person gave until the bug is renamed again. For that the section has one more hidden marker, so the issue of each renamed bug is updated once.

## Verdicts on builds

- `fixed` has the confidence that it states. The original, the result with fresh seeds and a bug's other results get 7 pairs of replays where they got 2, and up to 26 if the old build seldom fails in them. `--times` applies to them too.
- `bisect --good` no longer harms the user's work when git starts it, and blames a commit only if its own parent is good. It builds each commit from nothing, which is slower.
- An invariant is idle unless it was itself checked after an input. Under pytest a scenario fails if its faults rule out every invariant but `crash`, and warns if they rule out some.
- An absolute link within a bundle is packed as a relative one, which changes that bundle's hash. A target whose bundle has an absolute link to the rest of its working tree is refused.
- `fixed`, `regress` and `bisect` are inconclusive for a build that spoils replays as the old one does not, delivers far fewer frames, or hides from an invariant or from a `drop`. A replay that another bug ended is no longer shown as clean. A replay's record has new fields for this.
- The check of a fix tries endings of over an hour, and delays every 4 ms for a narrow race, which takes about 230 more replays. Its verdict says which rates, delays and timers it covers.
- A replay whose recorded invariant judged nothing, or was not checked after the inputs that broke it, is inconclusive, and the pytest plugin fails a scenario in which any invariant judged nothing. `api.replay` raises `BadInputError` if no replay ran, and so does its `reproduced` if none was judged.
- `regress` follows links in a folder, and fetches the bundles that it needs. A bug whose trace is gone is inconclusive, and no longer stops it.
- The retention keeps the original trace of each listed bug, of each bug that was merged into another, and of each road. A check that lacks one is inconclusive.
- The check of a fix is inconclusive if one of the bug's other failures gets no verdict, as when a night's time ends first. Another build's result with other replicas or inputs no longer makes `fixed` refuse the build.
- A check that finds a bug names the jobs that it reproduced (`jobs`, in the API and the log), and goes with them in a split or when a merge is undone.
- A check always replays the first result of each of a bug's returns. A bug that a check has split off is new in the next night. Bugs have the new keys `returns` and `split_unix_s`.
- A check always replays the best result of each merged bug, which bugs list under the new key `merged_jobs`.
- The check of a fix is inconclusive if another of the bug's failures now ends in another violation at the same inputs, or if the farm is out of reach before those were replayed. It counts those that another bug cuts short earlier.
- The pytest plugin fails a scenario whose `run` command failed. `winnow tickets` reopens an issue that it closed as fixed, if a merge has made its bug open again. The Action passes an old bug in a change that has merged its base.
- A campaign whose run has no verdict before its first input is tried three more times on that machine. It goes to another only if all end so, and otherwise fails. That holds for `night --count` too.
- On another build, a recorded invariant's command and `members` get the recorded files, bundle, installed software, variables and lists, for which a target has the new key `recorded`. If the new build changes a variable, the invariant must hold with the new value too, so its command runs twice. A standalone file holds every bundle that its trace needs.
- Such a command is run again in the controller's own folder if a file came or went meanwhile, and keeps the variables that the new build has dropped. During that run the recorded files stand in for those that the controller has not read. If `prepare` builds its program, or one that its scripts run, the recorded `prepare` is run too. The log of such a replay has the recorded files in its block of files, and an earlier version refuses it. A target holds at most 16 earlier builds.
- With no `build-command`, the Action does not put a bug down to the base if the base may have run the change's installed program, even if the target has an `install` that does not lead to it. Give `build-command: "true"` for a program that is not built from the repository. `bisect --json` has the new key `doubt`.
- `regress` replays the smallest results of another compiled controller's fixed bugs five times each, on its own machine, if it may be that controller renamed. If its arguments or `[check]` differ, a violation is also replayed on its own oldest failing build, and counts if that is free of it.
- If such a bug shows only with the recorded `ready` or commands of its inputs, `regress` exits with 4, where it used to pass. So it can for a second controller with the first one's arguments and `[check]`.
- With no `build-command`, the Action also doubts the base if its bundle lies outside the repository, or if the change touches compiled source that nothing in the target builds.
- What an invariant in Python prints goes to standard error.
- A target is refused if its bundle has an editable install of the working tree.
- `fixed` is inconclusive for a bug with several failures while the farm has no workers, and replays a failure's result if its original was deleted.
- The pytest plugin fails a scenario in which no input was ever judged, and a broken link unless its name ends as a file's does.
- A folder under `files` brings its linked folders along, which changes the digest of such a build. A trace in which a settle holds another line is refused.
- A night's build is no longer the current one once another build has been fuzzed under a kindred name, so a clean check of it does not close a later build's bug.
- A job of replays tries a machine twice more before it holds that machine's failure to run the controller against the build. The pytest plugin fails for a broken link that may have led to a folder.
- The check of a fix keeps one copy of the controller's files in memory, where it kept three for each variant of the trace.
- A replay that the new build keeps from a verdict is excused only if the old build does that for the same reason.
- A night and `regress` replay the original trace of each fixed bug twice, so they notice that half of a fix was taken out. That takes as long as those traces do, within the same limits of time.
- `fixed`, `regress` and a night also replay a bug's latest result from each of up to eight other builds, and its failure in the checked build. That is 7 more pairs of replays for each.
- `bisect --good` makes a fresh clone for each commit, so a build command fetches submodules each time. The pytest plugin fails a result or a scenario that is a link to nowhere.
- `bisect --good` and the Action use the target file that each commit's own build makes, or that its own links lead to. A commit that has none and makes none is built twice. They doubt the oldest commit if its bundle lies in today's working tree and the build command leaves it untouched.
- `bisect BUG` takes each stored build once, and exits with 4 if the oldest has the bug.
- `regress` exits with 4, and not with 0, for a target whose name the farm has never met, if it may be a compiled controller that was renamed. So does a second compiled controller, until the farm has a failure of it.
- A replay on a farm whose process somebody has killed is not held against the build that is being checked.
- `regress` replays the originals before the bugs of other controllers. If that leaves those no time, it exits with 4.
- A recorded invariant in Python sees the files that the run has written, even those that it opens as it is imported. On another build, each of its calls lists the controller's working folder, and is made again there if a file came or went meanwhile.
- What a program prints that an invariant in Python has started goes to standard error.
- If `prepare` edits a file that an invariant names, and that the new build has changed, the recorded `prepare` is run too, and the invariant gets the recorded file.
- The GitHub Action keeps each trace together with the controller's bundle, so its artifact is larger by one bundle for each trace.
- `**` in `files` goes into linked folders that are neither hidden nor virtual environments, and a bundle with a relative link to the rest of the working tree is refused.
- A file that a command names as `{here}/...` is carried even if it is hidden, or has a space or a sign in its name. **So traces now carry a `.env` that a command names.** The digest of such a build changes.
- If a new target file changes an input's command, a `[fuzz]` command, `ready`, `needs` or `logs`, each replay on that build is made [both ways](../docs/morning.md#if-the-target-file-has-changed), and takes two to four times as long. A true fix that cannot start without its new `ready` or `needs` is inconclusive. The target in such a replay's log has the new key `own_handling`, which changes no build's digest.
- On your own machine, such a replay has its limit of time for each way. On a farm it still has an hour for all.
- If a new target file adds a `[[state]]` or changes one's pattern, each replay on that build is also made with the recorded states, and takes two or three times as long.
- A command that failed in the recording, and on the new build fails in other words and never works, makes the check inconclusive. So does a true fix that now refuses a result's only such input in new words.
- `regress` makes five replays of each fixed bug of a controller in source that has another name, if the two share a fifth of their lines.
- Without a `build-command`, the Action does not excuse a bug as the base's if the change touches a list of Python's dependencies, and the target imports an installed package.
- If a new target file adds an invariant that runs code, each replay of that build is also made without it, since its time could hide a bug. Such a check takes twice as long.

## The search and its results

- Every output file is synced and replaced in one step, and a command refuses (status 2) to write over a file that it has read, a read-only file, or a special file other than
  a pipe or a device like /dev/null. That costs two syncs a file, and an output's folder must now be writable. `minimize` keeps a smaller result that it finds at `-o`, and keeps
  its replays' logs in the subfolder `search-logs` of its work folder. A work folder of an earlier version still carries on.
- `winnow verify` also holds each log's inputs against its plan and against the other four logs, and refuses a replaced miss or an impossible rate. Earlier results still verify.
- If a target's files exceed 1 MiB, a result holds them once, and not in each attached log. `winnow verify --logs` puts them back. An earlier version cannot verify such a result.
- A replay that the controller itself keeps from a verdict is now a miss in a batch and in a result's rate. So fewer shaky bugs are certified. `Attempt` has `has_flooded`.
- Replays that were lost, were spoilt by the machine, or whose controller did not start count against no input and no batch, nor towards a farm's budget of replays. A farm's search waits, and
  `winnow minimize` stops after 40 in a row and keeps its log. A certificate lists 15 replaced replays at most, and counts the rest in `more_replaced`.
- On one machine, the first two replays of a batch run alone. That adds two replays' length in real time to each batch: about 6 s for Kestrel.
- A trace with waits has each input left out with just those waits too, which costs two replays for each input.
- `winnow minimize` no longer ignores a Ctrl-C or SIGTERM that comes while it starts a replay.
- `--max-seconds` sets more than half of the budget aside if a first result needs that.
- A story says "No ordering of messages is needed" in place of "Order and timing do not matter". A trace's header has `opening`, the first line of a scenario that named switches, ports or seeds.
- A result's rates leave out starved hits, a story marks an ordering whose awaited message never came, and a result states its doubt whenever a replay of the recording's last changes contradicts it.
- After a stack, a crash's unmarked last line may differ only in the random part of a temporary file's name, and no longer in any one word. A silent exit no longer reproduces a crash that was recorded with a plain complaint. Every exit or abort now has `said` in its `last_words` for that.
- Crashes are told apart by a stack that a line of JSON quotes, by more keys for its message, and by padded lines. Those that the earlier rules told apart still are. `last_words` have `is_unfolded` and `folded`. A farm may list a known crash of such a controller a second time.
- A search leaves out half as many inputs at a time after every two dozen misses that have led to nothing, so a bug that needs dozens of inputs is minimized again.
- An exit with no report is compared by as many of its last different lines as fill a buffer of 8 KiB, from 64 to about 500, and no longer by twelve. Its `last_words` can take some 20 kB. A log file's last line is read at a crash though it has no newline.
- A search that certifies nothing hands over a hit's log that it had not asked for, if it has no other.
- Two interrupts in quick succession no longer hang `minimize`, `fixed`, `regress` or `bisect`, which now give their replays up to 3 s to end in any case. `fixed` and `regress` take SIGTERM as Ctrl-C, and exit with 130.

## Runs, replays and the clock

- A run's summary and a replay's outcome say whether the lack of a verdict is the controller's doing (`is_controllers_doing`), and name the invariants that judged nothing (`idle_invariants`). A run whose temporary folder is on a full disk proves nothing.
- A run has no verdict if a replica is deadlocked at its end, or if a restarted process never comes back. To find the first, each switch sends one ECHO_REQUEST at the end of a run that would be clean. A deadlocked run takes four times `grace` longer.
- Patterns and the reading of a crash see 64 KiB of a log line, where they saw 4 KiB. Record a trace again if it holds a state that was cut short.
- A violation that keeps changing while other programs take most of the machine is no longer blamed on the controller. The settle waits for half of `grace` without such a spell, or for the violation to stand still that long, and otherwise has no verdict. So an overloaded machine may miss a true bug of that kind.
- An invariant's command that loops for ever is reported on a crowded core too. A settle whose command is starved may last four times as long.
- A run has no verdict if an invariant's state may have been in the unsearched end of a log line of over 64 KiB. That holds for any line of over 1 MiB.
- A crash is in doubt, and its replay inconclusive, if the kernel has killed any process for lack of memory during the run.
- A target runs in real time if one of its programs asks for the times of packets, as `ping` does. A run that had skipped time by then is begun again.
- The invariants are checked again when a flow entry times out during a settle, even if no message tells of it.
- The proxy passes a reset on, and fails a write to a peer that has hung up. It makes a sender wait once that is 16 MiB ahead of its reader, where it cut the connection. After the start-up, a closed port of a ready process refuses calls, and a violation gives no verdict while an earlier call waits at one. A call to a closed port during the start-up makes that last twice `grace` longer. With the framing `json`, a newline that is written after its message is no longer kept back. Record again a failure that rested on any of these.
- The peers of a killed process see a reset if its socket gave one, as when it had unread input. They are told once it has died, or after a quarter of `grace`, and the run goes on meanwhile.
- Over TLS, a stream ends with `close_notify` only if its sender sent that, and Winnow sends no session tickets.
- A partition stops the UDP datagrams between the processes too, so record again a failure that needed them to get through. Where connections cannot be diverted, the run warns instead, and a replay on another build that uses UDP has no verdict unless the recording's partition had failed too.
- The switches send that request, 16 at a time, before a crash, wipe, pause or partition too, which waits until the replicas have read it. That takes 0.1 s with 400 switches. Replays do so only if the trace's header has the new `probes_before_faults`. A standby that has read nothing from the start is not taken for deadlocked.
- A restarted process gets the rest of `startup` to read that request. A replica counts as a standby only if the controller had one from the start, and some replica must always read.
- A crash is known by its error and function in Python, Java, Go, Node.js, Rust and under sanitizers, however deep its stack, and no longer by a date, a list or an earlier harmless line. Older traces are read anew from their logs. A farm may list a crash once more, if its name has changed.
- Two exits or aborts are two crashes if each log ends with a new line that the other never said, whatever harmless report comes before it or farewell after it. A crash's `last_words` have `new_lines`, `loose_lines` and `said` for this. A line that is marked as harmless may differ in one word. Two plain last lines that are new and differ always make two crashes, so a replay is missed if unmarked noise follows its complaint. The word "fault" alone no longer makes a line the name of a crash, unless it is the last.
- Heartbeats keep passing while the invariants are checked, however long that takes, and a settle with slow checks ends. A clean run in which Winnow was frozen says so. Each run has a second thread, which wakes every 30 ms.
- `record` and `fuzz` tell their verdict even if the trace cannot be saved, and a full disk, an over-long name or a number beyond 64 bits gives status 2. `fuzz` ends in good order when its trace is three quarters full. SIGTERM ends `record`, `check`, `replay` and `minimize` as Ctrl-C does, with 130.
- The skipping clock no longer breaks a `select` with a large count, a controller with a seccomp filter of its own, or a periodic timer whose signal is blocked. It sees an outside connection that was copied, inherited or made to a daemon, and such a controller now runs in real time.
- The times of files follow the clock that skips idle time. Each `stat` then stops its process, which adds a few percent to the CPU of a short run. Run `make install` again in a checkout.
- A replay that chooses the winner of an election no longer lets it take over while the old leader's lease lasts, nor while that leader is in service. In the second case the winner has only its random timer to win by.
- The lease of a leader that is cut off may also be timed by the time of day. For that, an ordered election after a pause or a partition takes up to twice as long, and its winner is favoured for all of `grace`.
- A chosen winner no longer makes up for time that it lost while it could still hear from the leader, which broke the lease of one that was cut off in two steps. An ordered election after a partition between only two replicas may come a third later.
- `/proc/uptime` follows the clock that skips idle time. Each `open` then stops its process once.
- A run has no verdict if a replica has read nothing from a switch for all of `grace` when it is restarted.
- A trace's summary has `follows_probe`, which says that its violation came after the closing ECHO_REQUEST, or after one before a fault that never went in. Every replay of such a trace ends with one.
- `winnow minimize` no longer keeps an earlier version's result that is of another crash by today's rules. With `--max-seconds` it sets less time aside for a certificate whose replays mostly sleep.
- `winnow fuzz --keep-going` lists every failure of its build that no command has reported yet, whatever the build's label. Its folder has the new file `reported`, and one that lacks it lists its failures once more.
- If its folder cannot be written, `winnow fuzz --keep-going` keeps the failing traces that are not yet in it among the system's temporary files, and names them.
- `winnow replay`, `minimize` and `export --format standalone` download the bundle of a trace that they are given by its id.
- A run has no verdict if the target's `members` command fails, where it was clean with a warning.
- A fuzzing run makes one group of faults even if its start-up has used up `--events` or `--seconds`, unless that is 0. `record` and `fuzz` exit with 4 if an input's command exited with 126 or 127 and never worked, and so does `fuzz` if it had no input. `winnow.api` gives a run with such a command no verdict, so pytest fails its scenario.
- A flood that decrements the TTL is followed through each port about once, so its check is complete, and needs a quarter of the memory.
- A host's move that is lost in an election which no input caused no longer counts as the recorded violation.
- A night whose failures came back only while idle time was skipped, and never in real time, exits with 3 (`fuzz --keep-going`: 4) and not with 1. Jobs and bugs have the new key `is_by_skipping`.
- A chosen winner makes up for no time that it lost while anyone could hear the leader, even if it was itself paused or down. An ordered election after a partition of only one channel, or of only what the leader receives, may come a third later.
- The last replica to have served the switches must read the probe for a deadlock until another serves them. A standby that reads but never speaks no longer excuses it.
- `grace` does not run while a restarted replica listens but has not spoken to a switch, for `startup` at most. The violation of one that hangs there is reported that much later.
- A trace's summary has `probed_before`, so that a replay repeats the probe before a group of inputs whose fault never went in. The exported scenario of such a trace ends with a pause and a resume, which bring that probe about.
- Each run of an invariant's command gets all of `grace`, and the time in which it waits for a core does not count. One that hangs is reported up to half of `grace` later.
- A log file that is emptied is read from its start, however soon it is filled again. Of one that is overwritten in place, the changed lines in the first 64 KiB are read.
- A run has no verdict if a restarted controller reads from its switches, but never speaks to them again.
- A thread that the timekeeper has stopped at a system call no longer counts as idle.
- If a process or a command of the target is killed in a run during which the machine's memory ran out, the run ends with status 2, and is not called a failure. That holds for a controller that used the memory up itself, too.
- If a program outside the run holds a port of a process that is to start, the run ends with status 2, and is not called a crash.
- A process that is starting is not taken to spin, so a restart may use the CPU for all of `startup`. The ordering of the first election lasts until the processes are up, however long they are busy.
- Winnow looks for unread messages between settles too, so a replica that is killed after it has read nothing for all of `grace` has no verdict even within one group of inputs.
- If partitions between pairs split the replicas in two, the target's own invariants are checked on the majority's side. One with nobody to look at no longer counts as checked.
- A run in which an invariant raises an exception, or its command exits with 126 or 127, is no longer made again until it passes. Nor is a fuzzing run that reaches its time limit. Its campaign, or the check of its build, has no verdict.
- A replay favours the winner of a slow election up to a quarter sooner, so that a rival's timer does not fire first.
- What a file under `logs` holds before a run begins is not read. A run has no verdict if an invariant's command failed and could not be tried again.
- A restarted process that is not ready costs a run no verdict while a partition of one channel or one process cuts some traffic, and the run warns of it. It must get ready after the heal. On another build it is excused only if it was in the recording.
- A UDP socket counts as such traffic for a partition of one channel only if it is on that channel's port.

## For a team

- `winnow tickets` files each bug as a GitHub issue, keeps it up to date, and closes it when the bug is fixed. `winnow assign` gives a bug an owner.
- A bug's page links each line of the controller's log, and each frame of a crash, to the source that the trace carries.
- The repository is a GitHub Action, which replays the fixed bugs on a pull request and fuzzes it.

## Redesigned

- **Idle time is skipped**, for any controller and with nothing in its target file. Certificates and the checks of a fix are in real time, and `--real-time` does the same for the rest.
- **Replay** is one causal graph, played by the same gate as a scenario. Every ordering is counted, named in words, and can be exported. Scenarios have `order`, `within`, `only`, `starts` and `quiet` for that.
  A long replay carries on past other violations.
  It learns the kinds of message in JSON and in binary protocols, does not count on which member of a store leads or is called, and takes no longer over a wait or a command than the recording did.
  Selectors have `from_process` and `to_process`. A state with `role = true` says who leads a store, and faults follow that leader.
  An ordering can say whose timer fires first, and a replay has each election won as it was in the recording, and no restart slower by the controller's clocks.
  Rules that measurement did not bear out are gone: a replay no longer holds a message that was only expected and never sent, nor narrows a `hold` to the message that it caught,
  and the search no longer proposes orderings from the differences between hits and misses.
  A pause now takes hold of every thread of a replica before the next input goes in.
  With `members` under `[check]`, a majority is counted among the members of a cluster that have a vote.
- **The search** is one loop over short passes. It tries first what earlier results of the controller needed (`--learn-from`), and measures a rate under varied CPU. A job shows its best candidate before it has a result, marked as not certified. The search makes a failure dependable, states its measured rate, and rewrites it towards one simplest form, on few switches. It keeps to `--max-seconds`, and hands
  over its best trace if it can certify none.
- **A diagnosis** says in one sentence what the controller did wrong. It guards a search against slipping to another bug with the same witness, and a failure against being filed as that bug's duplicate. A result that is in doubt says so.
  The list of bugs has one entry for each mistake, with that sentence as its title, and its roads beneath it, and lists the most unlike bugs first.
  A failing trace carries its diagnosis, so the farm minimizes a new one at once, samples the known ones, and ends the rest as duplicates that say that they were never examined.
  Probes are gone, and with them a job's `cause` and `ranking`, and an attempt's `is_probe`: no duplicate is confirmed by replay any more. A trace of an earlier version is always minimized.
- **The fuzzer** aims its faults by what the controller does, and steers round known mistakes by their diagnosis. **Nights** give most of their hours to fuzzing, go on past each failure, and say what they never tried.
  Feedback, which favoured inputs that had reached rare situations, brought no gain and is gone. So a night no longer starts from the last night's knowledge, nor lists the controller's log lines or what only an earlier night saw.
  `--runs-per-core` is gone too: with idle time skipped, one run fills a core. A controller that must run in real time now gets up to four times fewer faults from a worker.
  `winnow fuzz --keep-going` is a night on one machine, with the farm's own coordinator and workers in one process.
- **Storage.** Traces are plain files on three stores, or in an S3 bucket. Only the ledger needs consensus. It is compacted, and checked by its content. Stores can be added to a running farm.
  A store that is stuck is replaced by its own watchdog. One whose VM was reverted finds that out before it votes, and a ledger with writes that the others lack is never overwritten.

## New

- **Seeds.** Winnow draws and records `PYTHONHASHSEED`, and any seed that a target declares. A result names one only if its bug needs it.
- **Limits for a job.** A worker stops a controller that takes too much memory, disk or threads, fails that job, and goes on.
- **`winnow bisect RESULT --good REV`** walks a git repository, and names the commit.
- **No one machine is trusted.** The farm's time is the median of its stores' clocks. A workers' machine has an identity, a quota on each store, and can be shut out with `winnow workers --revoke`.
- **Targets** can have several processes, TLS, and HTTP, gRPC or JSON between them; bring their own switches; declare their own inputs and invariants; and name a large build by its hash.
- **Policies:** who must and must not reach whom, with tagged, routed and broadcast frames. The switch has meters.
- **Faults:** partitions of any shape, resets, slow channels, wiped state, edge ports, and faults of one process.
- **`winnow check`** suggests a framing, finds connections that go past Winnow, and says what the target file left out.
- **The morning:** builds, nightly replays of known bugs, `winnow regress`, `rename`, `link` and `mute`, and a page that says why a bug happens. A farm's id will do wherever a trace is read.
- **A Python API** and a pytest plugin.
- **Operating:** a wheel with `winnow demo`, `deploy/`, `winnow token`, `winnow workers`, `winnow worker --each-core`, your own certificates, and new secrets.
  `winnow stores` tells of a blob that is damaged in every copy.
- **Controllers to try:** OVN, whose databases the fuzzer operates as their manual allows; Osprey, which runs on os-ken and etcd; and Gannet, in Java, which runs on ZooKeeper with production's timers.
- **The documents** are a site (`make site`), with a tutorial, the method on one bug, a glossary and a guide to changing Winnow. `make quick` runs the fast tests.
- **OVN's Raft database has a target of its own**, `targets/ovn/database.toml`, with [a case study](../targets/ovn/raft-case-study.md). Beside a store, a replay now holds a message between members if the recording kept it waiting,
  and a message that waits for a command stays held until the command has ended. It no longer orders every replica's writes to every switch, which brought no failure back.

## Wrong answers that were mended

- A worker no longer lives on with a dead connection to the stores: a node exits when any of its long-lived tasks ends. The farm's count of its workers no longer flickers.
- A coordinator that is cut off from the ledger alone gives up its jobs and its workers. Jobs recover as fast from a machine that half works as from one that is lost. A wiped store refills about four times as fast, and a busy one finds damage sooner.
- A night's clean runs are no longer too few after a crash, and a campaign that failed and then ran clean counts as failing.
- A mistake in a target file is reported at its own line, also under a dotted key or in the `env` of a second `[[process]]`.
- A run no longer passes while the controller is still at work, has died, keeps throwing its switches off, or has a timer yet to fire within `grace`.
- `fixed` judges by the recorded invariants and settings, and refuses another controller.
- A longer timer or a moved race is no longer a fix, and `regress` no longer passes a flaky bug. `fixed`, `regress`, `bisect`, the pytest plugin and a night make one check:
  the build must survive the result's neighbours, beside the old build, to a stated `--confidence`. `--times` can only add replays, and a check whose time ran out is inconclusive.
- A result's story has every input of its certificate, a violation before the first input is no hit, and only its own misses make a result "random".
- A night's first line names whatever failed it, and its pages agree on its faults. A run that a crash made the farm repeat fails once. A store with no quorum is `waiting`. A result of 0.1 is called old, and can be shown and exported.
- A replay follows one cause of a violation, and no longer takes another for it.
- One faulty worker can no longer certify a result, nor make a bug look fixed or a campaign clean: another machine checks its logs.
- A result no longer owes its violation to a host's move that Winnow's own faults hid from the controller.
- A sandboxed controller sees only the system's files.
- A store's old or damaged disk can no longer take back what was acknowledged, and a worker's password can no longer hide a trace.
- `winnow stores` says when every copy of a trace is damaged. `winnow up` waits until its stores are whole.
