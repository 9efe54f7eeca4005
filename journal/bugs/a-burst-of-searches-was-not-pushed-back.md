# A burst of searches kept out urgent jobs and other uploads

**How it showed.** During [bursts of searches](../scheduling-by-machine.md), an urgent job started after up to 19 s, and uploads took up to 23 s.

**Found by.** `python -m bench.farm.burst`.

**Cause.** An urgent job waited behind the burst in three queues. Searches could take all of a coordinator's room for uploads, which holds up to 160. A coordinator claimed the jobs of new failures before urgent ones, 50 at a time. And when planning had used up its time, the jobs that waited to plan were served in order of arrival.

**Fix.** Ordinary searches get 32 uploads at a time, and all but 32 MiB of the room. More get 429 after a second, and clients try again. Urgent jobs are claimed first, and get every other turn to plan.

**What is left.** All jobs still share the coordinator's one interpreter, and its one queue to the ledger. So promise J44, an urgent job's share within 2 s "however busy the coordinators are", stands and is broken. No order of queues can keep it under every load: a replay may start only after the ledger has its job, its claim and its permit, and each of those writes waits for the batch that a quorum is syncing. To start without the permit could rerun a subsequence that has a verdict. `test_an_urgent_job_starts_within_2_s_though_a_burst_has_filled_the_ledgers_queue` is expected to fail.

We later had a coordinator's ordinary jobs write nothing for 2 s after it takes an urgent one. In that test the urgent job then starts within the 2 s, where it takes 2.9 s. But with an urgent job every 3 s, another team had 8.3 of 32 workers in place of 17.8, which breaks the other half of J44. It is in `bench/alternatives/less-patient-scheduling.patch`, and was not kept.

The limit of 32 [was later changed](forty-searches-at-once-were-pushed-back.md).

**Tests.** `test_a_burst_of_searches_is_pushed_back_and_keeps_out_no_urgent_job_or_other_upload`, `test_an_urgent_search_is_the_next_to_plan_however_many_were_waiting`.
