# Two moves that raced made a result fail on the correct build

**How it showed.** A result of Heron (seed 88018) ended in a blackhole in 4 of 16 replays on the correct build. Frames went to a port that the host had left.

**Found by.** An audit of results on fresh seeds.

**Cause.** The recording moved a host twice within a millisecond, both times on one switch. On the result's smaller network, the second move had been sent to another switch. Two replicas then got one announcement each, and whichever read last won. No controller can order those. The fuzzer knows that, and waits for an answer in between. A search can lose that wait, and nothing marked the run. The symptom is that of every bug that forgets a move, so this may also be how [an earlier result](a-move-lost-in-a-handover.md) came to fail on the correct build.

**Fix.** A move is marked as unheard if the host's previous announcement came from another switch, and no replica that had to act on it has both read it and spoken since. A stale route after such a move is neither a hit nor a finding, unless the recording was marked too.

**A second fix.** That kept a search from following the race. But this result hit by its true bug, and still had the two moves because its time had run out. Now any replay with a race certifies nothing, if the recording had waited there for an answer or a settle. A mere pause does not count, since a busy controller may not have read the first move by then. With up to 32 inputs it is a miss, and a longer one only guides the cuts.

**Cost.** A long trace with such a race cannot be an early result.

**Test.** `test_a_move_that_overtakes_the_announcement_of_the_one_before_is_marked` and `test_a_shortened_trace_with_racing_moves_is_no_hit_though_it_has_the_bug` in `tests/testbed/test_unheard.py`.
