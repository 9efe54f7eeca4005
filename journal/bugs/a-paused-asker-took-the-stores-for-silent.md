# A command that was paused took the stores for silent

**How it showed.** `winnow stores` was paused for 2 s while it asked, and called sound stores unreachable. With three empty disks, `winnow stores --go-on` was paused between their answers and those of the two sound stores. It gave up all that those two held, and started from an empty ledger.

**Found by.** The test suite. On a crowded machine, `test_the_stores_stay_whole_for_half_a_minute_beside_a_machine_that_none_lists` once counted no whole store, though none had logged a change. A pause of the test's own process fails it in the same way. That this is what happened then is likely, but was not recorded, so the test now shows what the stores said.

**Cause.** A store had 1.5 s to answer, by the clock. That time also ran out while the asker could neither send its question nor read the answer.

**Fix.** While it waits for reports, the asker measures how late it wakes up. If a report is missing and the asker has lost half a second in all, it asks every store again. To wait longer for the first answers would not do, since they may be as old as the pause.

**Test.** `tests/farm/storage/ledger/test_epochs.py::test_the_word_gives_up_no_store_because_the_operators_own_machine_stood_still`, and `test_a_store_is_not_taken_for_silent_because_its_asker_was_held_up` in `tests/farm/storage/access/test_calls.py`.

**Cost.** An overloaded machine may take three times as long to find that a store is silent. It asks three times at most, since a store must not wait for a silent one for ever, so an asker that is held up all three times can still miss an answer.
