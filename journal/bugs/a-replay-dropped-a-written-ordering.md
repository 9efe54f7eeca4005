# A replay did not keep an order that its scenario had forced

**How it showed.** A scenario with `then` or `nth` failed in every recording and in no replay.

**Found by.** An independent check of the search at 8c64a323.

**Cause.** Only races between two messages were copied from the scenario. The derived hold was brief, and the derived aim lost its `nth`.

**Fix.** The replay of a written scenario keeps its orderings and its `nth`, beside the derived ones.

**Test.** `test_a_replay_holds_a_message_for_as_long_as_the_scenario_did`, `test_a_replay_waits_for_the_nth_message_as_the_scenario_did`.
