# What the documents admitted at 8c64a323: replays and the search

Each row is a failure, a weakened promise or a loosened test that the documents or the journal owned to, and what has become of it. "The model" is `python -m bench.searching.random_bugs --seed 89001`, with 300 planted bugs.

## Failures

| What | End | See |
|---|---|---|
| A result of Heron also failed on the correct build | Two causes are fixed: neither a move that a handover loses nor one that races with the one before counts as a hit, and no result holds such a race beside its true bug | [Handover](bugs/a-move-lost-in-a-handover.md), [race](bugs/two-moves-raced-in-a-result.md) |
| A result can be of another bug, in silence | Impossible to rule out where all replays of two bugs end alike, and every result says so. Open for stronger faults. None in a new audit | [Audit](an-audit-of-110-results.md), `test_a_result_claims_no_more_than_its_violation_since_two_bugs_can_look_like_one` |
| Two crashes are one if only one has the complaint before a common last line, or if 8 KiB follow it | Fixed: every last line must come back, unless the controller is seen to live on after it. Open after a stack, if an input came during the shutdown, and for complaints that are marked INFO | [Journal](bugs/a-complaint-was-known-by-its-sound.md) |
| A result is certified though a recorded word never came back | Fixed if that word has another length, or is in the build's files. Otherwise the bytes are those of one bug with a random word, and to refuse would leave every such bug uncertified, against promise V32. The result says what it assumed | `test_a_verdict_says_that_the_recorded_word_never_came_back_if_it_was_taken_for_random` |
| `verify` passes an old result that took two crashes for one | Fixed if the old name lacks the error that the replays show. Not if the two differ only in a plain line, which that version did not keep | [Journal](bugs/an-earlier-versions-false-result-was-kept.md) |
| A result keeps a needless input, and calls it needed | Two causes of the false claim are fixed, and no result of the model makes it now. Chance still can, within the stated one in a hundred. Keeping one is open: 13 of its 300 searches do, and say that they may have | [Journal](bugs/a-flaky-bugs-input-was-called-needed-too-soon.md), `test_the_result_of_a_rare_bug_has_no_needless_input` |
| Results on a large farm, or of a bug that comes every other time, can be far from minimal | Of 200 planted bugs that come every other time, 192 now get an exact result, and 6 a longer one. A trace whose batch has failed gets no second, so a longer one must stand in. Open for large farms, which were not tried | `test_a_flaky_bug_is_nearly_always_exact_and_its_rate_is_stated` |
| At its time limit, a search certifies a trace of unknown rate | Not a wrong answer. A certificate promises three of five, which a finished search also gives to a bug that comes every other time. The result says how low its rate may be | `test_an_early_result_says_how_little_its_few_replays_show_of_its_rate` |
| The rounds of a result that repeats are no independent tries | True, as Faucet showed again. No stated rate assumes it: a result counts whole replays, and first rounds apart. A page no longer says of such a result that timing does not matter | [Faucet](bugs/a-result-that-repeats-can-take-very-long-to-certify.md), `test_a_page_does_not_rule_timing_out_for_a_result_that_repeats` |
| A result repeats, or is called random, though it could be made dependable | Open. In the model, 6 of 92 dependable bugs get a result that repeats. A far longer search for a cure made that 5, for 17% more replays, and was not kept | `test_a_result_does_not_repeat_if_two_slight_cures_would_make_it_dependable` |
| A race's rate depends on the machine's load | No fix is possible, since the user's machine is unknown. A result states counts, and under what load | `docs/guarantees.md` |
| Bugs that hang on timers seldom come back | Open after earlier attempts. The answer is no result | [Journal](bugs/races-between-timers-seldom-replay.md) |
| A replayed election goes to the wrong replica | Open after earlier attempts. It only lowers a rate. Its two expected failures are now strict, and try ten times to rule luck out | [Journal](bugs/a-rival-won-a-slow-election.md) |
| A crash with a random word may get no result | Open, with no new attempt. A `crash_name` avoids it | `test_a_random_word_is_found_in_a_crash_that_seldom_comes_back` |
| Judging by the diagnosis refuses true hits of stronger faults | Left on purpose: where two violations may differ, no hit is counted | [Journal](sameness-by-the-mistake.md) |
| Steered clocks can break a controller that compares monotonic times, or times a lease by both clocks | A lease by both clocks is open, after an attempt that cost true bugs. To compare monotonic times is wrong on real machines too | [Journal](bugs/slowing-all-timers-stretched-a-lease.md) |
| One replay on one core is voided as frozen if the same login is busy elsewhere | Not a bug. Winnow really was kept from passing heartbeats on, and answers "inconclusive". `setsid` avoids it | [Journal](a-session-shares-one-core.md) |

## Weaker promises

| What | End | See |
|---|---|---|
| A harm may lie elsewhere if its diagnosis is the same, and random words are ignored | Restored for missed news. A harm of the same disagreement may still lie elsewhere, which is as safe. Random words are as above | [Journal](bugs/another-harm-counted-after-the-same-news.md) |
| After one lone miss, two lone hits were enough | Restored in strength. A result on one machine has hit alone in two of two, three of four or three of five replays | `test_a_trace_that_has_missed_alone_must_hit_alone_as_often_as_a_batch_must` |
| A trace could have a batch though under 35% of the replays with its inputs had hit | Restored as a plain count over the forms that have hit. One that was shown to do better is exempt. The code of 2683dbf was like that in both ways, but the promise is not, and so stays open | [Journal](bugs/a-rare-bug-was-certified-by-luck.md) |
| Two weaker reasons than "no input can go" | The promise holds as it was worded, since each is another reason, and says what was shown | `docs/minimization.md` |
| The sentence that a long replay strays no further than a short one was dropped | It stands in `docs/promises.md`, and the rule behind it in `docs/replay.md`. It was not measured again | [Figures](gated-replay.md) |

## Loosened tests

| What | End |
|---|---|
| A search does not slip in silence to a bug with the same diagnosis | Put back unchanged, as the expected failure that it was |
| A complaint that looks like noise still makes another crash | Put back under its name, and passes. So does the case of 500 lines, in `test_a_crash_that_lacks_the_recorded_complaint_is_another` |
| A buried complaint counts in an earlier version's trace | It cannot pass: `test_an_older_trace_whose_tail_lacks_the_complaint_is_the_same_for_any_complaint` shows that what was stored is equal. `test_the_result_of_an_older_trace_that_names_no_crash_states_its_doubt` now demands the safe answer |
| A trace that mostly floods is not certified | Kept. The verdicts that it now allows are of traces that never hit. It still requires `flaky` of all others, and now that there is no result |
| OVN's search ends in 600 s | Not put back. It took 573 s, so that limit failed by chance. The test still holds the search to 250 replays and 6 inputs, which do not depend on the machine's speed |
