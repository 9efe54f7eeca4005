# A clean run hid a failure whose trace the farm had not taken

**How it showed.** The stores were below their reserve, and a campaign's failing trace waited on its worker. The coordinators were restarted, the run was made again, and the campaign ended with "no violation". Once there was room, `winnow bugs` listed the crash.
Likewise a night or a campaign passed if the farm had refused its failing trace, as it does when the stores have lost the upload.

**Found by.** An independent check of a fix. The refusal: its author, while reading the code for other cases.

**Cause.** Only a night read `has_turned_away`, and a campaign's wait for its trace was in its coordinator's memory. A refusal was not noted at all, and its task was simply given out again.

**Fix.** The job's record names each trace that a coordinator has not taken, for whatever reason. One rule, `Catalog.lacks_a_finding`, says whether such a trace still has no job. A night then exits with 3. A campaign that has made a clean run since waits up to an hour for the trace, and otherwise ends with no verdict.

Another independent check cut a worker off from the blobs alone, just as it found a crash. It named a trace to a coordinator only after the upload, and had dropped its task by then. So the run was made again elsewhere, and campaigns and nights passed. A worker now tells a coordinator of a trace as soon as an upload has failed, and every 2 s while one is slow.

**Still open.** A worker that is dead, or cut off from the bus too, [can tell nobody](a-campaign-passes-while-its-worker-is-cut-off.md).

**Test.** `tests/farm/simulation/test_cut_off_findings.py`, `test_a_campaign_waits_without_a_worker_for_a_trace_that_the_farm_has_no_room_for`, which used to accept "no violation" for a trace that never arrives, and `test_nor_if_the_farm_has_refused_its_failure`.

**Cost.** A job's record has the new field `turned_away`, and a worker's message `Found` has `is_uploaded`. A slow upload takes one more write to the ledger. A campaign ends as `failed` if its trace stays away for an hour and its failure does not come again, though the farm is to blame. A worker whose traces are refused keeps its night from passing.
