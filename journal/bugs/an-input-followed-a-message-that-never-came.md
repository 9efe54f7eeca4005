# A story said that an input followed a message which never came

**How it showed.** A move that the search had rewritten to another switch kept the `after` of the recorded one, which may name the switch that it now avoids. By reading, a later input could be aimed at such a message too.
The replay waits in vain and goes on, and the story stated the order as a fact.

**Found by.** The project's own earlier notes.

**Cause.** The rewrite copied the whole line. And the story remarked on an ordering only if both of its events had come, in the wrong order.

**Fix.** A rewritten move has no `after` of its own. A replay still derives its waits from the recording, so it may wait for such a message, for a bounded time, until the search leaves that ordering out.
A story marks an ordering whose first event never came as "not so in the run that is shown".

**Test.** The last tests of `tests/minimize/test_moves.py` and `tests/report/test_orderings.py`.
