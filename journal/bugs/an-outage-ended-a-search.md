# Replays that could not run were taken for misses, and used a search up

**How it showed.** A controller stopped starting in mid-search. The command said "no input can go" of 12 inputs where 4 were enough, and deleted its log. With `--work` it failed at once for ever after.
On a farm, lost replays used up the budget of 5,000 during an outage of storage, and 15 replays that a mild load had spoilt ended a job as not certified.

**Found by.** An independent review of `422eb5c`.

**Cause.** Three inconclusive replays counted as a miss whoever was to blame, a batch had a limit on them, and every start counted towards the budget.

**Fix.** A *spoilt* replay, which the machine or Winnow kept from a verdict or whose controller did not start, counts towards none of those. Some shortened traces spoil every replay by themselves, and must not hold a search up.
So after two spoilt replays the search tries one with no inputs, and charges a trace only while other replays are judged. If that is why an input stays, the reason says so. After 40 spoilt replays in a row `winnow minimize` stops
without ending its log, and the next run forgets them. A farm waits. `--max-replays` still counts every start, as it promises.

**Test.** The first two tests of `tests/minimize/test_search_endings.py`, and `test_outages.py`, which puts an outage of 500 replays at every point of a simulated search.
`test_a_controller_that_never_starts_gets_no_verdict` used replays that were "starved of CPU" for its controller that never starts. It now uses failed starts, and demands the same.

**Cost.** A farm's job whose every replay is spoilt stays open until it is cancelled.
